package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.tidemark.core.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One element of a template of {@code to_char}, {@code to_date} or {@code to_timestamp}.
 *
 * @param text the pattern of a field, or one character
 * @param isFillMode whether the field has the prefix FM
 */
record TemplateToken(Kind kind, String text, boolean isFillMode) {
    /** The patterns in upper case. Longer ones come first. */
    private static final String FIELDS =
            "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|Y,YYY|I?Y{1,4}|BC|AD|B\\.C\\.|A\\.D\\.|MONTH|MON|MM|DAY|DY|I?DDD|DD|I?D|IW|I|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX";

    private static final Pattern TOKEN = Pattern.compile(
            "(?s)(?<prefix>FM|fm|TM|tm)?(?:(?<field>Month|Mon|Day|Dy|" + FIELDS + "|" + Ascii.toLowerCase(FIELDS)
                    + ")(?<suffix>TH|th|SP)?|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<character>.)|$)");

    enum Kind {
        FIELD,
        /** White space or punctuation outside quotes. */
        SEPARATOR,
        TEXT
    }

    static List<TemplateToken> parseTemplate(String template) {
        List<TemplateToken> tokens = new ArrayList<>();
        for (Matcher matcher = TOKEN.matcher(template); matcher.find(); ) {
            String prefix = Strings.nullToEmpty(matcher.group("prefix"));
            if (prefix.equalsIgnoreCase("TM") || "TH".equalsIgnoreCase(matcher.group("suffix"))) {
                throw SqlException.createUnsupported("the modifiers TM and TH in a template");
            }
            if (matcher.group("field") instanceof String field) {
                tokens.add(new TemplateToken(Kind.FIELD, field, !prefix.isEmpty()));
            } else if (matcher.group("quoted") instanceof String quoted) {
                quoted.replaceAll("(?s)\\\\(.)", "$1")
                        .codePoints()
                        .forEach(symbol -> tokens.add(new TemplateToken(Kind.TEXT, Character.toString(symbol), false)));
            } else if (matcher.group("character") instanceof String character) {
                tokens.add(new TemplateToken(
                        isSeparator(character.charAt(0)) ? Kind.SEPARATOR : Kind.TEXT, character, false));
            }
        }
        return tokens;
    }

    static boolean isSeparator(char symbol) {
        return symbol < Ascii.MAX && !Character.isLetterOrDigit(symbol);
    }
}
