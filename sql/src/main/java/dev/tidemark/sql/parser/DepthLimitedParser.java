package dev.tidemark.sql.parser;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.TokenStream;

/** Bounds the recursion of the generated parser, so that no input overflows the stack. */
abstract class DepthLimitedParser extends Parser {
    /** One pair of parentheses takes three rules. */
    private static final int MAX_RULE_DEPTH = 4 * Limits.MAX_NESTING_DEPTH;

    private int ruleDepth;

    DepthLimitedParser(TokenStream input) {
        super(input);
    }

    static SqlException createNestingError() {
        return new SqlException(
                SqlState.STATEMENT_TOO_COMPLEX,
                "statement is nested more than " + Limits.MAX_NESTING_DEPTH + " levels deep");
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
        increaseDepth();
        super.enterRule(context, state, ruleIndex);
    }

    @Override
    public void exitRule() {
        ruleDepth--;
        super.exitRule();
    }

    @Override
    public void enterRecursionRule(ParserRuleContext context, int state, int ruleIndex, int precedence) {
        increaseDepth();
        super.enterRecursionRule(context, state, ruleIndex, precedence);
    }

    @Override
    public void unrollRecursionContexts(ParserRuleContext parent) {
        ruleDepth--;
        super.unrollRecursionContexts(parent);
    }

    private void increaseDepth() {
        if (++ruleDepth > MAX_RULE_DEPTH) {
            throw createNestingError();
        }
    }
}
