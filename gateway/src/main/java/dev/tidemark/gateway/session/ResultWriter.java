package dev.tidemark.gateway.session;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.pipeline.SessionResources;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.wire.Formats;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.gateway.wire.MessageWriter.Signal;
import dev.tidemark.gateway.wire.OutputBuffer;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.copy.CopyWriter;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import dev.tidemark.sql.value.OutputExpansion;
import dev.tidemark.sql.value.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Sends the results of portals. Rows stream: the cursor advances only as fast as the client reads. */
final class ResultWriter {
    /** The rows of a result that follow this many are encoded in parallel, unless the client fetches pages. */
    private static final int MAX_SERIAL_ROW_COUNT = 8192;

    private final MessageWriter writer;
    private final OutputBuffer output;
    private final SessionActivity activity;
    private final MemoryContext memory;
    private final MemoryContext resultMemory;
    private final Executor encoders;
    private final StatementLog statementLog;

    ResultWriter(SessionResources resources) {
        this.writer = resources.writer();
        this.memory = resources.work().getMemory();
        this.resultMemory = resources.work().getResultMemory();
        this.encoders = resources.coordinator().getResources().executors().compute();
        this.output = writer.getOutput();
        this.activity = resources.activity();
        this.statementLog = new StatementLog(resources);
    }

    /** Refuses a statement whose rows cannot be sent. Otherwise its transaction could commit before that shows. */
    static void checkEncodable(CompiledStatement statement) {
        listOutputTypes(statement).forEach(ValueFormats::checkOutputSupported);
    }

    private static List<SqlType> listOutputTypes(CompiledStatement statement) {
        List<ResultColumn> columns = statement.getAction() instanceof Action.CopyOut copy
                ? copy.columns()
                : statement.planned().columns();
        return columns == null ? List.of() : Lists.transform(columns, ResultColumn::type);
    }

    /** Ends a statement that has returned or changed {@code rowCount} rows. */
    void sendCompletion(Portal portal, long rowCount) {
        sendCompletion(portal, formatTag(portal, rowCount), rowCount);
    }

    /** An empty {@code tag} is that of the empty statement. */
    void sendCompletion(Portal portal, String tag, long rowCount) {
        sendDescription(portal);
        if (portal.getState() != Portal.State.FINISHED && !tag.isEmpty()) {
            statementLog.recordCompletion(portal, rowCount);
        }
        portal.finish();
        if (tag.isEmpty()) {
            writer.writeSignal(Signal.EMPTY_QUERY);
        } else {
            writer.writeCommandComplete(tag);
        }
    }

    /** Sends rows that the gateway has computed. */
    void sendRows(Portal portal, List<Row> rows, int maxRowCount, ZoneId zone) {
        long sizeBytes = rows.stream().mapToLong(Row::estimateHeapBytes).sum();
        if (sizeBytes > MemoryPool.GUARANTEED_BYTES && !portal.isCommitted()) {
            // No statement has passed the pool with these rows, and the client may never read them.
            try (MemoryContext admitted = memory.createChild()) {
                admitted.reserveBytes(sizeBytes);
            }
        }
        sendResult(
                portal,
                new StatementResult(0, UpdateCursor.of(Lists.transform(rows, row -> new Update(row, 1)))),
                maxRowCount,
                zone);
    }

    /** Sends up to {@code maxRowCount} rows, or all if it is not positive, and takes ownership of the rest. */
    void sendResult(Portal portal, StatementResult result, int maxRowCount, ZoneId zone) {
        if (portal.getPlan().planned().columns() == null) {
            result.rows().close();
            sendCompletion(portal, result.rowCount());
        } else {
            sendDescription(portal);
            sendPage(
                    portal,
                    new Portal.SuspendedResult(new RowStream(result.rows(), resultMemory), result.rowCount()),
                    maxRowCount,
                    zone);
        }
    }

    void sendPage(Portal portal, Portal.SuspendedResult result, int maxRowCount, ZoneId zone) {
        boolean isWrite = portal.getPlan().getAction() instanceof Action.Write;
        long sentCount;
        try {
            sentCount = streamRows(
                    portal, result.rows(), maxRowCount, target -> row -> writeDataRow(target, portal, row, zone));
        } catch (RuntimeException | StackOverflowError e) {
            result.rows().close();
            throw e;
        }
        if (maxRowCount > 0 && sentCount == maxRowCount && !(isWrite && sentCount == result.affectedRowCount())) {
            portal.suspend(result);
            writer.writeSignal(Signal.PORTAL_SUSPENDED);
        } else {
            result.rows().close();
            sendCompletion(portal, isWrite ? result.affectedRowCount() : sentCount);
        }
    }

    void sendCopyOut(Portal portal, StatementResult result, ZoneId zone) {
        try (RowStream rows = new RowStream(result.rows(), resultMemory)) {
            Action.CopyOut copy = (Action.CopyOut) portal.getPlan().getAction();
            Supplier<CopyWriter> formats = () -> CopyWriter.create(
                    copy.options(),
                    Lists.transform(copy.columns(), ResultColumn::name),
                    Lists.transform(copy.columns(), ResultColumn::type),
                    zone);
            CopyWriter format = formats.get();
            sendDescription(portal);
            writer.writeCopyOutResponse(copy.columns().size(), copy.options().format() == CopyOptions.Format.BINARY);
            // As in PostgreSQL, the binary header shares its message with what follows, and psycopg relies on that.
            Queue<byte[]> unsentHeader = new ConcurrentLinkedQueue<>();
            if (copy.options().format() == CopyOptions.Format.BINARY) {
                unsentHeader.add(format.formatHeader());
            } else {
                writeCopyData(format.formatHeader());
            }
            UnaryOperator<byte[]> prependHeader =
                    data -> unsentHeader.poll() instanceof byte[] header ? Bytes.concat(header, data) : data;
            long rowCount = streamRows(portal, rows, 0, target -> {
                CopyWriter rowFormat = formats.get();
                return row -> target.writeCopyData(prependHeader.apply(rowFormat.formatRow(row)));
            });
            writeCopyData(prependHeader.apply(format.formatTrailer()));
            writer.writeSignal(Signal.COPY_DONE);
            sendCompletion(portal, rowCount);
        }
    }

    /** Sends the description that the client has asked for and not yet received. */
    void sendDescription(Portal portal) {
        Portal.Description description = portal.takeDescription();
        List<ResultColumn> columns = portal.getPlan().planned().columns();
        if (description == Portal.Description.ALWAYS
                || (description == Portal.Description.IF_ROWS && columns != null)) {
            portal.pinColumns();
            writer.writeRowDescription(columns, portal.getResultFormats());
        } else if (description == Portal.Description.NONE && !portal.hasPinnedColumns()) {
            // The client relies on the columns of the first result from now on.
            portal.pinColumns();
        }
    }

    private long streamRows(
            Portal portal, RowStream rows, int maxRowCount, Function<MessageWriter, Consumer<Row>> encoderFactory) {
        // A write may commit while its portal is suspended.
        boolean mayBeCommitted = portal.isCommitted() || portal.getPlan().getAction() instanceof Action.Write;
        Cancellation cancellation = mayBeCommitted ? new Cancellation() : activity.getCancellation();
        boolean isSubscription = portal.getPlan().getKind() == StatementKind.SUBSCRIBE;
        Runnable beforeFetch = () -> {
            activity.checkConnected();
            if (isSubscription) {
                output.flush(cancellation);
            }
        };
        OutputExpansion expansion = new OutputExpansion(listOutputTypes(portal.getPlan()));
        Consumer<Row> encoder = LargeRowEncoder.wrap(
                encoderFactory.apply(writer), portal.getPlan().getAction(), expansion, mayBeCommitted, memory);
        ParallelRowWriter parallelWriter = null;
        long rowCount = 0;
        activity.setPhase(SessionActivity.Phase.SENDING, null);
        for (Row row;
                (maxRowCount <= 0 || rowCount < maxRowCount) && (row = rows.readRow(beforeFetch)) != null;
                rowCount++) {
            if (rowCount == MAX_SERIAL_ROW_COUNT && maxRowCount <= 0 && !isSubscription) {
                parallelWriter =
                        new ParallelRowWriter(writer, encoder, encoderFactory, expansion, encoders, cancellation);
            }
            if (parallelWriter != null) {
                parallelWriter.writeRow(row);
            } else {
                encoder.accept(row);
                output.flushIfFull(cancellation);
            }
        }
        if (parallelWriter != null) {
            parallelWriter.finish();
        }
        activity.setPhase(SessionActivity.Phase.PROCESSING, null);
        return rowCount;
    }

    private static void writeDataRow(MessageWriter target, Portal portal, Row row, ZoneId zone) {
        List<ResultColumn> columns =
                Objects.requireNonNull(portal.getPlan().planned().columns());
        Formats formats = portal.getResultFormats();
        target.writeDataRow(columns.size(), index -> {
            Object value = row.get(index);
            if (value == null) {
                return null;
            }
            SqlType type = columns.get(index).type();
            return formats.isBinary(index)
                    ? ValueFormats.formatBinary(value, type)
                    : ValueFormats.formatText(value, type, zone).getBytes(StandardCharsets.UTF_8);
        });
    }

    private void writeCopyData(byte[] data) {
        if (data.length > 0) {
            writer.writeCopyData(data);
        }
    }

    static String formatTag(Portal portal, long rowCount) {
        String tag = portal.getPlan().parsed().commandTag();
        return switch (portal.getPlan().getAction()) {
            case Action.Write write -> write.plan().timing() == null ? tag + " " + rowCount : tag;
            case Action.Query _, Action.CopyIn _, Action.CopyOut _ -> tag + " " + rowCount;
            case Action.Ddl _ -> tag.equals("SELECT") ? tag + " " + rowCount : tag;
            case Action.Session session ->
                session.command() instanceof SessionCommand.Fetch ? tag + " " + rowCount : tag;
            case Action.Truncate _, Action.Explain _, Action.Subscribe _, Action.Declare _ -> tag;
        };
    }
}
