package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ResultColumn;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is bound to one catalog version. It is immutable, so sessions may share it.
 *
 * @param parameterTypes the declared or inferred type of every parameter
 * @param columns the columns of the rows that the client receives, or null if the statement returns no rows
 * @param settingNames the session settings that its expressions read, to be passed in the statement context. The name {@code *} stands for all settings.
 */
public record PlannedStatement(
        Action action,
        List<SqlType> parameterTypes,
        @Nullable List<ResultColumn> columns,
        Set<String> settingNames) {}
