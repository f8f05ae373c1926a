package dev.tidemark.sql.parser;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.parser.SqlParser.LegacyCopyOptionContext;
import dev.tidemark.sql.parser.SqlParser.OptionContext;
import dev.tidemark.sql.parser.SqlParser.OptionValueContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Builds option lists, as maps from a name to its values. An option without a value has an empty list. */
final class Options {
    private Options() {}

    static Map<String, List<String>> buildOptions(List<OptionContext> contexts) {
        Map<String, List<String>> options = new LinkedHashMap<>();
        for (OptionContext option : contexts) {
            addOption(
                    options,
                    (option.namespace == null ? "" : Tokens.getName(option.namespace) + ".")
                            + Tokens.getName(option.name),
                    option.optionValue() != null
                            ? List.of(getValue(option.optionValue()))
                            : option.star != null ? List.of("*") : Tokens.getNames(option.identifier()));
        }
        return options;
    }

    static void addLegacyCopyOption(Map<String, List<String>> options, LegacyCopyOptionContext option) {
        String keyword = Tokens.getName(option);
        if (option.STRING() != null) {
            addOption(
                    options,
                    keyword,
                    List.of(StringLiterals.decodeString(option.STRING().getSymbol())));
        } else if (option.HEADER() != null) {
            addOption(options, keyword, List.of());
        } else {
            addOption(options, "format", List.of(keyword));
        }
    }

    static String getValue(OptionValueContext context) {
        if (context.STRING() != null) {
            return StringLiterals.decodeString(context.STRING().getSymbol());
        }
        return context.INTEGER() != null || context.DECIMAL() != null ? context.getText() : Tokens.getName(context);
    }

    static boolean removeBoolean(Map<String, List<String>> options, String name, boolean defaultValue) {
        List<String> values = options.remove(name);
        if (values == null) {
            return defaultValue;
        }
        return switch (String.join(",", values).toLowerCase(Locale.ROOT)) {
            case "", "true", "on", "1" -> true;
            case "false", "off", "0" -> false;
            default -> throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
        };
    }

    static void checkEmpty(Map<String, List<String>> options, String command) {
        if (!options.isEmpty()) {
            throw SqlException.createUnsupported(
                    command + " option \"" + options.keySet().iterator().next() + "\"");
        }
    }

    private static void addOption(Map<String, List<String>> options, String name, List<String> values) {
        if (options.put(name, values) != null) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
    }
}
