package dev.tidemark.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the statements that define what the change feed delivers. */
final class PublicationBuilder {
    private PublicationBuilder() {}

    static Definition buildStatement(SqlParser.PublicationStatementContext context) {
        List<String> names = Tokens.getNames(context.identifier());
        if (context.getStart().getType() == SqlLexer.DROP) {
            return new Definition.DropPublications(names, context.ifExists() != null);
        }
        List<QualifiedName> tables = context.publishedTables() == null
                ? List.of()
                : context.publishedTables().publishedTable().stream()
                        .map(PublicationBuilder::getTableName)
                        .toList();
        Set<Operation> operations = buildOperations(
                context.withOptions() == null
                        ? context.option()
                        : context.withOptions().option());
        if (context.CREATE() != null) {
            return new Definition.CreatePublication(
                    names.getFirst(),
                    context.ALL() != null,
                    tables,
                    Objects.requireNonNullElse(operations, Set.of(Operation.values())));
        }
        Definition.TableListChange change = context.ADD() != null
                ? Definition.TableListChange.ADD
                : context.DROP() != null ? Definition.TableListChange.DROP : Definition.TableListChange.SET;
        return new Definition.AlterPublication(names.getFirst(), tables.isEmpty() ? null : change, tables, operations);
    }

    static Definition.Alteration buildReplicaIdentity(SqlParser.SetReplicaIdentityContext context) {
        if (context.DEFAULT() == null && context.FULL() == null) {
            throw SqlException.createUnsupported("a replica identity other than DEFAULT or FULL");
        }
        return new Definition.SetReplicaIdentity(context.FULL() != null);
    }

    private static QualifiedName getTableName(SqlParser.PublishedTableContext context) {
        if (context.nameList() != null || context.where() != null) {
            throw SqlException.createUnsupported("a column list or row filter in a publication");
        }
        return Tokens.getQualifiedName(context.qualifiedName());
    }

    /** Returns the value of the option {@code publish}, or null without one. */
    private static @Nullable Set<Operation> buildOperations(List<SqlParser.OptionContext> contexts) {
        Map<String, List<String>> options = Options.buildOptions(contexts);
        List<String> publish = options.remove("publish");
        // No table has declared partitions, so both values mean the same.
        Options.removeBoolean(options, "publish_via_partition_root", false);
        Options.checkEmpty(options, "publication");
        if (publish == null) {
            return null;
        }
        List<String> words = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(Ascii.toLowerCase(String.join(",", publish)));
        if (words.contains("truncate") != words.contains("delete")) {
            throw SqlError.of(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "publishing only one of delete and truncate is not supported")
                    .withHint("TRUNCATE is published as the deletion of each row, so name both or neither.")
                    .toException();
        }
        return words.stream()
                .map(word -> switch (word) {
                    case "insert" -> Operation.INSERT;
                    case "update" -> Operation.UPDATE;
                    case "delete", "truncate" -> Operation.DELETE;
                    default ->
                        throw new SqlException(
                                SqlState.SYNTAX_ERROR,
                                "unrecognized value for publication option \"publish\": \"" + word + "\"");
                })
                .collect(Collectors.toUnmodifiableSet());
    }
}
