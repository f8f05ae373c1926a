package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.UserType;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.value.EnumValues;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A type that a user has created. Its id is its OID, and its array type has the next one. */
public sealed interface TypeDefinition {
    int id();

    String name();

    /** Returns the type that its values have in expressions. */
    SqlType valueType();

    /** An enum. Its {@code values} ascend, and none ever changes, because rows and plans hold them. */
    @Tag(0x3E1A7C41)
    record Enumeration(int id, String name, List<String> values) implements TypeDefinition {
        @Override
        public SqlType valueType() {
            return SqlType.of(new UserType(id, name, null));
        }

        public List<String> listLabels() {
            return values.stream().map(EnumValues::getLabel).toList();
        }
    }

    /**
     * A domain. Its constraints apply to casts and to columns, each of which has a copy of it.
     *
     * @param parent the domain that it restricts further, if any
     * @param checks predicates over the value as column 0, by name
     */
    @Tag(0x6B52D90F)
    record Domain(
            int id,
            String name,
            SqlType valueType,
            @Nullable Domain parent,
            @Nullable String notNullName,
            @Nullable Expression defaultValue,
            List<TableDefinition.CheckConstraint> checks)
            implements TypeDefinition {
        /** Returns this domain after those that it restricts. */
        public List<Domain> listLevels() {
            return parent == null
                    ? List.of(this)
                    : Stream.concat(parent.listLevels().stream(), Stream.of(this))
                            .toList();
        }

        /** Returns the checks of all levels, in the order of their evaluation. */
        public List<TableDefinition.CheckConstraint> listAllChecks() {
            return listLevels().stream().flatMap(level -> level.checks.stream()).toList();
        }
    }
}
