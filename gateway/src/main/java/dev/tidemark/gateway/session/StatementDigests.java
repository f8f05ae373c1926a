package dev.tidemark.gateway.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.gateway.auth.Submitter;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.TransactionStart;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.value.EnumValues;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes what identifies a write in the outcome of its request id: 64 bits of the SHA-256 hash of its user, its text and its
 * parameter values. No part depends on the catalog, so a resubmission is recognized even if it can no longer be planned.
 */
final class StatementDigests {
    private static final byte NULL_TAG = 0;
    private static final byte TEXT_TAG = 1;
    private static final byte ENCODED_TAG = 2;

    private StatementDigests() {}

    static Hasher createHasher() {
        return Hashing.sha256().newHasher();
    }

    static HashCode hashText(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8);
    }

    /** Counts the query of {@code portal} in its request. Returns null if the session has no request id. */
    static RequestQueries.@Nullable Execution beginQuery(
            SessionResources resources, Portal portal, boolean isInBlock, boolean isLastInPipeline) {
        if (!(resources.settings().getRequestScope().findQueries() instanceof RequestQueries queries)) {
            return null;
        }
        return queries.beginQuery(
                computeDigest(resources.getSubmitter(), portal, null), isInBlock, isInBlock || !isLastInPipeline);
    }

    /** Returns the digests of the statement of {@code portal}, with the data {@code input} if it is a COPY. */
    static Statement.Digest createDigest(
            SessionResources resources,
            TransactionStart start,
            Portal portal,
            @Nullable CopyInput input,
            RequestQueries.@Nullable Execution execution) {
        return new PortalDigest(resources, start, portal, input, execution);
    }

    private static final class PortalDigest implements Statement.Digest {
        private final Submitter submitter;
        private final Set<Integer> querySubmitterHashes;
        private final TransactionStart start;
        private final Portal portal;
        private final @Nullable CopyInput input;
        private final RequestQueries.@Nullable Execution execution;

        PortalDigest(
                SessionResources resources,
                TransactionStart start,
                Portal portal,
                @Nullable CopyInput input,
                RequestQueries.@Nullable Execution execution) {
            submitter = resources.getSubmitter();
            querySubmitterHashes = resources.settings().getRequestScope().getQuerySubmitterHashes();
            this.start = start;
            this.portal = portal;
            this.input = input;
            this.execution = execution;
        }

        @Override
        public long getAsLong() {
            return computeDigest(submitter, portal, input == null ? null : input.getDataHash());
        }

        @Override
        public long hashText() {
            return computeTextDigest(submitter, portal.getStatement().getTextHash());
        }

        @Override
        public int hashSubmitter() {
            return submitter.computeHash();
        }

        @Override
        public Set<Integer> getQuerySubmitterHashes() {
            return querySubmitterHashes;
        }

        @Override
        public RequestQueries.@Nullable Execution findExecution() {
            return execution;
        }

        @Override
        public long getRoleMask() {
            return submitter.computeRoleMask();
        }

        @Override
        public TransactionStart getTransactionStart() {
            return start;
        }

        @Override
        public String getText() {
            return portal.getStatement().getVisibleText();
        }

        @Override
        public long getRetainedBytes() {
            return portal.getStatement().getRetainedBytes();
        }

        @Override
        public long getInputBytes() {
            return Math.max(getText().length(), input == null ? portal.getInputBytes() : input.getPrefetchedBytes());
        }

        @Override
        public boolean isQuery() {
            return portal.getPlan().getKind() == StatementKind.QUERY;
        }

        @Override
        public boolean callsSystemFunction() {
            return portal.getPlan().planned().callsSystemFunction()
                    && portal.getPlan().executables().stream().noneMatch(ExecutablePlan::readsTables);
        }

        @Override
        public boolean looksUpNames() {
            return portal.getPlan().planned().looksUpNames();
        }

        @Override
        public List<Integer> listInferredOids() {
            return portal.getStatement().listInferredOids();
        }

        @Override
        public boolean mayExpandColumns() {
            return isQuery() || portal.getStatement().getVisibleText().contains("*");
        }

        @Override
        public boolean hasResultColumns() {
            return StatementDigests.hasResultColumns(portal.getPlan());
        }

        @Override
        public long hashColumnNames() {
            return hashNames(portal.getPlan());
        }
    }

    static long computeTextDigest(Submitter submitter, HashCode textHash) {
        return hashBytes(writeUserAndText(submitter, textHash)) ^ submitter.computeRoleMask();
    }

    /** {@code dataHash} is that of the data of a COPY. */
    static long computeDigest(Submitter submitter, Portal portal, @Nullable HashCode dataHash) {
        ByteWriter writer = writeUserAndText(submitter, portal.getStatement().getTextHash());
        for (int index = 0; index < portal.getStatement().getParameterTypes().size(); index++) {
            Object value = portal.getParameters().get(index);
            // A resubmission that can no longer be planned reads an enum as text.
            boolean isEnum =
                    portal.getStatement().getParameterTypes().get(index).userType() != null;
            writeParameter(
                    writer,
                    portal.findUntypedText(index),
                    isEnum && value instanceof String text ? EnumValues.getLabel(text) : value);
        }
        if (dataHash != null) {
            writer.writeBytes(dataHash.asBytes());
        }
        return hashBytes(writer) ^ submitter.computeRoleMask();
    }

    private static boolean hasResultColumns(CompiledStatement statement) {
        return switch (statement.parsed().node()) {
            case DataStatement.Select _ -> true;
            case DataStatement.Insert insert -> !insert.target().returning().isEmpty();
            case DataStatement.Update update -> !update.target().returning().isEmpty();
            case DataStatement.Delete delete -> !delete.target().returning().isEmpty();
            case DataStatement.Merge merge -> !merge.target().returning().isEmpty();
            default -> hashNames(statement) != 0;
        };
    }

    private static long hashNames(CompiledStatement statement) {
        List<ResultColumn> columns = statement.getAction() instanceof Action.CopyOut copy
                ? copy.columns()
                : statement.planned().columns();
        if (columns == null) {
            return 0;
        }
        ByteWriter writer = new ByteWriter(128);
        columns.forEach(column -> writer.writeString(column.name()));
        return hashBytes(writer);
    }

    private static ByteWriter writeUserAndText(Submitter submitter, HashCode textHash) {
        ByteWriter writer = new ByteWriter(128);
        writer.writeString(submitter.login().userName());
        writer.writeSigned(submitter.login().userId());
        writer.writeBytes(textHash.asBytes());
        return writer;
    }

    private static long hashBytes(ByteWriter writer) {
        return Hashing.sha256()
                .hashBytes(writer.getArray(), 0, writer.getLength())
                .asLong();
    }

    /** Only the plan gives a value to {@code untypedText}. Strings and integers have the same digest with and without a type. */
    private static void writeParameter(ByteWriter writer, byte @Nullable [] untypedText, @Nullable Object value) {
        if (value == null) {
            writer.writeByte(NULL_TAG);
        } else if (untypedText != null || value instanceof String || value instanceof Long) {
            writer.writeByte(TEXT_TAG);
            writer.writeBytes(
                    untypedText != null ? untypedText : value.toString().getBytes(StandardCharsets.UTF_8));
        } else {
            writer.writeByte(ENCODED_TAG);
            ValueCodec.writeValue(writer, value);
        }
    }
}
