package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.ForeignKey.Deferral;
import dev.tidemark.sql.catalog.ForeignKey.ReferentialAction;
import dev.tidemark.sql.syntax.Definition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the REFERENCES clause of a column or of a FOREIGN KEY constraint. */
final class ReferenceBuilder {
    private ReferenceBuilder() {}

    static Definition.Reference buildReference(
            @Nullable String name, List<String> columnNames, SqlParser.ReferenceContext context, boolean validated) {
        if (context.FULL() != null) {
            throw SqlException.createUnsupported("MATCH FULL");
        }
        return new Definition.Reference(
                name,
                columnNames,
                Tokens.getQualifiedName(context.qualifiedName()),
                Tokens.getNames(context.nameList()),
                findAction(context, SqlLexer.DELETE),
                findAction(context, SqlLexer.UPDATE),
                buildDeferral(context.deferral()),
                validated);
    }

    private static ReferentialAction findAction(SqlParser.ReferenceContext reference, int eventType) {
        List<SqlParser.ReferentialActionContext> actions = reference.referentialAction().stream()
                .filter(action -> action.event.getType() == eventType)
                .toList();
        if (actions.size() > 1) {
            throw Tokens.createSyntaxError("syntax error", actions.getLast().event);
        }
        if (actions.isEmpty() || actions.getFirst().NO() != null) {
            return ReferentialAction.NO_ACTION;
        }
        SqlParser.ReferentialActionContext action = actions.getFirst();
        if (action.DEFAULT() != null || action.nameList() != null) {
            throw SqlException.createUnsupported("SET DEFAULT or a column list as the action of a foreign key");
        }
        if (action.SET() != null) {
            return ReferentialAction.SET_NULL;
        }
        return action.CASCADE() != null ? ReferentialAction.CASCADE : ReferentialAction.RESTRICT;
    }

    private static Deferral buildDeferral(List<SqlParser.DeferralContext> clauses) {
        boolean isDeferred = clauses.stream().anyMatch(clause -> clause.DEFERRED() != null);
        boolean isDeferrable = clauses.stream().anyMatch(clause -> clause.DEFERRABLE() != null && clause.NOT() == null);
        if (((isDeferred || isDeferrable) && clauses.stream().anyMatch(clause -> clause.NOT() != null))
                || (isDeferred && clauses.stream().anyMatch(clause -> clause.IMMEDIATE() != null))) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting constraint properties");
        }
        if (isDeferred) {
            return Deferral.INITIALLY_DEFERRED;
        }
        return isDeferrable ? Deferral.INITIALLY_IMMEDIATE : Deferral.NOT_DEFERRABLE;
    }
}
