package dev.tidemark.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.parser.SqlParser.FunctionNameContext;
import dev.tidemark.sql.parser.SqlParser.IdentifierContext;
import dev.tidemark.sql.parser.SqlParser.NameListContext;
import dev.tidemark.sql.parser.SqlParser.QualifiedNameContext;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.ValueFormats;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Decodes names and numbers from tokens. */
final class Tokens {

    private static final int MAX_SAFE_LONG_DIGITS = 18;
    private static final int MAX_QUOTED_LENGTH = 100;

    private Tokens() {}

    /** The lexer grammar declares all keywords in one run. */
    static boolean isKeyword(Token token) {
        return token.getType() >= SqlLexer.ABORT && token.getType() < SqlLexer.OPEN;
    }

    static int getPosition(Token token) {
        return token.getStartIndex() + 1;
    }

    /** Returns the source text from {@code first} to {@code last}, inclusive. */
    static String getSourceText(Token first, Token last) {
        return first.getInputStream().getText(Interval.of(first.getStartIndex(), last.getStopIndex()));
    }

    /** Returns the name that a rule of one token denotes. */
    static String getName(ParserRuleContext context) {
        return getName(context.getStart());
    }

    static boolean isName(Token token) {
        return token.getType() == SqlLexer.QUOTED_IDENTIFIER
                || token.getType() == SqlLexer.IDENTIFIER
                || isKeyword(token);
    }

    static String getName(Token token) {
        String text = token.getText();
        if (token.getType() == SqlLexer.QUOTED_IDENTIFIER) {
            if (text.length() == 2) {
                throw createSyntaxError("zero-length delimited identifier", token);
            }
            return truncateName(text.substring(1, text.length() - 1).replace("\"\"", "\""));
        }
        if (!isName(token)) {
            throw createSyntaxError("syntax error", token);
        }
        return truncateName(Ascii.toLowerCase(text));
    }

    static @Nullable String findName(@Nullable ParserRuleContext context) {
        return context == null ? null : getName(context);
    }

    /** Returns no names for an absent list. */
    static List<String> getNames(@Nullable NameListContext context) {
        return context == null ? List.of() : getNames(context.identifier());
    }

    static List<String> getNames(List<IdentifierContext> identifiers) {
        return identifiers.stream().map(Tokens::getName).toList();
    }

    static QualifiedName getQualifiedName(QualifiedNameContext context) {
        return createQualifiedName(getNames(context.identifier()), context.getStart());
    }

    static QualifiedName getFunctionName(FunctionNameContext context) {
        return createQualifiedName(
                context.identifier().isEmpty() ? List.of(getName(context)) : getNames(context.identifier()),
                context.getStart());
    }

    static QualifiedName createQualifiedName(List<String> parts, Token start) {
        if (parts.size() > 2) {
            throw SqlException.createUnsupported("a name that is qualified by a database");
        }
        return new QualifiedName(parts.size() == 2 ? parts.getFirst() : null, parts.getLast(), getPosition(start));
    }

    /** Returns the number {@code text} as an integer, bigint or numeric, whichever holds it first. */
    static ExpressionNode.Literal parseNumber(String text, boolean isInteger) {
        String digits = text.replace("_", "");
        if (isInteger && digits.length() <= MAX_SAFE_LONG_DIGITS) {
            return createInteger(Long.parseLong(digits));
        }
        BigDecimal value = (BigDecimal) ValueFormats.parseText(digits, SqlType.NUMERIC, ZoneOffset.UTC);
        return isInteger && value.toBigInteger().bitLength() < Long.SIZE
                ? createInteger(value.longValueExact())
                : new ExpressionNode.Literal(value, SqlType.NUMERIC);
    }

    private static ExpressionNode.Literal createInteger(long value) {
        return new ExpressionNode.Literal(value, value == (int) value ? SqlType.INT4 : SqlType.INT8);
    }

    /** Returns the value of {@code digits}, or {@link Integer#MAX_VALUE} if it is larger. */
    static int parseSaturatedInt(String digits) {
        return Objects.requireNonNullElse(Ints.tryParse(digits), Integer.MAX_VALUE);
    }

    static SqlException createSyntaxError(String problem, Token token) {
        String location = token.getType() == Token.EOF
                ? " at end of input"
                : " at or near \"" + Ascii.truncate(token.getText(), MAX_QUOTED_LENGTH, "...") + "\"";
        return SqlError.of(SqlState.SYNTAX_ERROR, problem + location)
                .withPosition(getPosition(token))
                .toException();
    }

    private static String truncateName(String name) {
        return Texts.truncateUtf8(name, Limits.MAX_NAME_BYTES);
    }
}
