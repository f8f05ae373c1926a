package dev.tidemark.gateway.settings;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;

/**
 * Distinguishes the settings that applications define from misspelled {@code tidemark.*} settings. Accepting
 * {@code tidemak.pipeline_mode} as an application's would leave the session in split mode unnoticed. Keys are in lower case.
 */
final class SettingNames {
    private static final String PRODUCT_PREFIX = "tidemark.";
    private static final int MAX_NAME_LENGTH = 128;
    private static final LevenshteinDistance TYPO_DISTANCE = new LevenshteinDistance(2);

    /** Two or more identifiers, separated by dots, as in PostgreSQL. */
    private static final Pattern APPLICATION_NAME =
            Pattern.compile("[a-z_\\P{ASCII}][\\w$\\P{ASCII}]*(\\.[a-z_\\P{ASCII}][\\w$\\P{ASCII}]*)+");

    private SettingNames() {}

    static boolean isApplicationName(String key) {
        return key.length() <= MAX_NAME_LENGTH
                && isOutsideProductPrefix(key)
                && APPLICATION_NAME.matcher(key).matches()
                && findIntendedKey(key).isEmpty();
    }

    /** Returns whether {@code key} has a prefix other than {@code tidemark.}. No built-in setting does. */
    static boolean isOutsideProductPrefix(String key) {
        return key.indexOf('.') > 0 && !key.startsWith(PRODUCT_PREFIX);
    }

    /** Returns the {@code tidemark.*} setting that is at most two edits away from {@code key}. */
    static Optional<String> findIntendedKey(String key) {
        return Arrays.stream(Setting.values())
                .map(Setting::getKey)
                .filter(candidate -> candidate.startsWith(PRODUCT_PREFIX) && TYPO_DISTANCE.apply(candidate, key) >= 0)
                .findFirst();
    }
}
