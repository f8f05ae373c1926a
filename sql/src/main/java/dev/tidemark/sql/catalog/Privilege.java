package dev.tidemark.sql.catalog;

import com.google.common.collect.Sets;
import java.util.Set;

/** What GRANT can permit on one relation. The order is that of an item of {@code relacl}. */
public enum Privilege {
    INSERT('a'),
    SELECT('r'),
    UPDATE('w'),
    DELETE('d'),
    TRUNCATE('D'),
    USAGE('U');

    public static final Set<Privilege> OF_TABLES = Sets.immutableEnumSet(INSERT, SELECT, UPDATE, DELETE, TRUNCATE);
    public static final Set<Privilege> OF_SEQUENCES = Sets.immutableEnumSet(SELECT, UPDATE, USAGE);

    private final char code;

    Privilege(char code) {
        this.code = code;
    }

    public char getCode() {
        return code;
    }

    /** Returns the lowest role that has it on every relation. */
    public UserDefinition.Role getImplyingRole() {
        return this == SELECT ? UserDefinition.Role.READ_ONLY : UserDefinition.Role.READ_WRITE;
    }
}
