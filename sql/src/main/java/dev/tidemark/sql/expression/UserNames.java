package dev.tidemark.sql.expression;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import java.util.List;

/** The expressions that name the user of a statement. */
public final class UserNames {
    public static final Expression CURRENT = Intrinsics.createSetting("tidemark.current_user");
    public static final Expression SESSION = Intrinsics.createSetting("session_authorization");

    /** Stands for one of the two in a definition of release 0.4.0 or earlier. It fails if they differ. */
    public static final Expression AMBIGUOUS = new Expression.Case(
            List.of(new Expression.Not(new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, CURRENT, SESSION))),
            List.of(new Expression.Raise(
                    SqlError.of(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    "a default or CHECK constraint of an earlier release may mean current_user or session_user, which differ after SET ROLE")
                            .withHint("Set the default again, or drop and add the constraint."),
                    null,
                    SqlType.TEXT)),
            SESSION);

    private UserNames() {}
}
