package dev.tidemark.sql.parser;

import dev.tidemark.core.Limits;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** The token counts of a query text, which predict the memory that parsing it takes. */
public record TextSize(int tokenCount, int maxStatementTokenCount) {
    /** Counts without keeping any token. The counts end where the parser would refuse the text. */
    public static TextSize measure(String text) {
        SqlLexer lexer = new SqlLexer(CharStreams.fromString(text));
        int tokenCount = 0;
        int statementTokenCount = 0;
        int maxStatementTokenCount = 0;
        while (tokenCount < Limits.MAX_TEXT_TOKENS && statementTokenCount < Limits.MAX_STATEMENT_TOKENS) {
            int type = lexer.nextToken().getType();
            if (type == Token.EOF) {
                break;
            }
            tokenCount++;
            statementTokenCount = type == SqlLexer.SEMICOLON ? 0 : statementTokenCount + 1;
            maxStatementTokenCount = Math.max(maxStatementTokenCount, statementTokenCount);
        }
        return new TextSize(tokenCount, maxStatementTokenCount);
    }
}
