package dev.tidemark.gateway.replication;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ValueFormats;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The options of START_REPLICATION. */
record PgOutputOptions(Set<String> publicationNames, boolean isBinary) {
    private static final Set<String> PROTOCOL_VERSIONS = Set.of("1", "2", "3", "4");

    /**
     * The protocol versions differ only in messages for uncommitted and prepared transactions. The feed has none of those, no logical
     * messages and no origins, so each value of the options for them gives the same stream.
     */
    static PgOutputOptions parseOptions(Map<String, String> options) {
        options.forEach((name, value) -> {
            boolean isValid = switch (name) {
                case "proto_version" -> PROTOCOL_VERSIONS.contains(value);
                case "origin" -> value.equalsIgnoreCase("none") || value.equalsIgnoreCase("any");
                case "publication_names" -> true;
                case "binary", "messages", "two_phase", "streaming" -> {
                    if (!(name.equals("streaming") && value.equalsIgnoreCase("parallel"))) {
                        ValueFormats.parseBoolean(value);
                    }
                    yield true;
                }
                default ->
                    throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unrecognized pgoutput option: " + name);
            };
            if (!isValid) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid value for option \"%s\": \"%s\"".formatted(name, value));
            }
        });
        getRequiredOption(options, "proto_version");
        CommandTokens list = new CommandTokens(getRequiredOption(options, "publication_names"));
        Set<String> names = new HashSet<>();
        do {
            names.add(list.takeIdentifier());
        } while (list.acceptToken(","));
        list.expectToken("");
        return new PgOutputOptions(names, ValueFormats.parseBoolean(options.getOrDefault("binary", "false")));
    }

    private static String getRequiredOption(Map<String, String> options, String name) {
        if (!(options.get(name) instanceof String value)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "option \"" + name + "\" missing");
        }
        return value;
    }
}
