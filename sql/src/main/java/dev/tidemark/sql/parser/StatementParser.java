package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.RootContext;
import dev.tidemark.sql.pgcatalog.DriverQueries;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.ParsedStatement;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Parses SQL text. Any thread may call it. */
public final class StatementParser {
    private StatementParser() {}

    /** Returns the statements of {@code text}, without the empty ones. An error in any of them fails the whole text. */
    public static List<ParsedStatement> parse(String text) {
        StatementSplitter splitter = new StatementSplitter(DriverQueries.rewriteQuery(text));
        List<ParsedStatement> statements = new ArrayList<>();
        for (List<Token> tokens = splitter.readStatement(); !tokens.isEmpty(); tokens = splitter.readStatement()) {
            statements.add(buildStatement(parseTokens(tokens)));
        }
        return statements;
    }

    /** Returns the identifiers and keywords of the statement {@code text}, as the names that they would denote. */
    public static Set<String> listNames(String text) {
        return new StatementSplitter(text)
                .readStatement().stream()
                        .filter(Tokens::isName)
                        .map(Tokens::getName)
                        .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the number of SELECT, TABLE and VALUES keywords in the first statement of {@code text}. */
    public static long countQueryBlocks(String text) {
        return new StatementSplitter(text)
                .readStatement().stream()
                        .map(Token::getType)
                        .filter(Set.of(SqlLexer.SELECT, SqlLexer.TABLE, SqlLexer.VALUES)::contains)
                        .count();
    }

    /**
     * Adds the casts with which {@code text} keeps the types of release 0.3.0, in which {@code -(2147483648)} is a {@code bigint} and
     * {@code -(9223372036854775808)} a {@code numeric}.
     */
    public static String castNegatedLiterals(String text) {
        StringBuilder result = new StringBuilder(text);
        boolean isNegated = false;
        boolean isParenthesized = false;
        for (Token token : new StatementSplitter(text).readStatement()) {
            if (isNegated && isParenthesized && token.getType() == SqlLexer.INTEGER) {
                SqlType type = Tokens.parseNumber(token.getText(), true).type();
                if (!type.equals(Tokens.parseNumber("-" + token.getText(), true).type())) {
                    int endIndex = text.offsetByCodePoints(0, token.getStopIndex() + 1);
                    result.insert(
                            endIndex + result.length() - text.length(),
                            type.equals(SqlType.INT8) ? "::bigint" : "::numeric");
                }
            }
            isParenthesized = token.getType() == SqlLexer.OPEN;
            isNegated = token.getType() == SqlLexer.MINUS || (isNegated && isParenthesized);
        }
        return result.toString();
    }

    /** Parses a stored expression that has been printed. */
    public static ExpressionNode parseExpression(String text) {
        return ((QueryNode.SingleColumn)
                        ((QueryNode.Select) parseQuery("SELECT " + text).body())
                                .items()
                                .getFirst())
                .expression();
    }

    /** Parses the definition of a view. */
    public static QueryNode parseQuery(String text) {
        return ((DataStatement.Select) parse(text).getFirst().node()).query();
    }

    private static RootContext parseTokens(List<Token> tokens) {
        SqlParser parser = new SqlParser(new CommonTokenStream(new ListTokenSource(tokens)));
        parser.removeErrorListeners();
        parser.setErrorHandler(new BailErrorStrategy());
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        try {
            return parser.root();
        } catch (ParseCancellationException e) {
            throw UnsupportedSyntax.createError(
                    tokens, ((RecognitionException) Objects.requireNonNull(e.getCause())).getOffendingToken());
        }
    }

    private static ParsedStatement buildStatement(RootContext root) {
        if (root.dataStatement() != null) {
            return new DataStatementBuilder().buildStatement(root.dataStatement());
        }
        return root.definition() != null
                ? new DefinitionBuilder().buildStatement(root.definition())
                : SessionCommandBuilder.buildStatement(root.sessionCommand());
    }
}
