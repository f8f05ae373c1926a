package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the one type to which the branches of a CASE, UNION or similar construct convert. */
final class CommonTypes {
    private CommonTypes() {}

    /** Returns null if there is no common type, and UNKNOWN if all of {@code types} are. */
    static @Nullable SqlType findCommonType(List<SqlType> types) {
        SqlType common = SqlType.UNKNOWN;
        for (SqlType declared : types) {
            SqlType type = declared.withoutModifiers();
            if (common.equals(SqlType.UNKNOWN)
                    || (!TypeCategory.isPreferred(common) && isImplicit(common, type) && !isImplicit(type, common))) {
                common = type;
            }
        }
        for (SqlType type : types) {
            if (!isImplicit(type, common)) {
                return null;
            }
        }
        return common;
    }

    static boolean isImplicit(SqlType source, SqlType target) {
        return Casts.isAllowed(source, target, CastContext.IMPLICIT);
    }
}
