package dev.tidemark.sql.function;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.sql.value.WorkMeter;
import org.jspecify.annotations.Nullable;

/** Searches for one substring. That can take the product of both lengths, so it is metered. Not thread-safe. */
final class TextSearch {
    static final int CHARACTERS_PER_STEP = 64;

    private final String part;

    /** Short enough that {@link String#indexOf} takes linear time. */
    private final String prefix;

    private final WorkMeter meter = new WorkMeter();

    TextSearch(String part) {
        this.part = part;
        prefix = part.substring(0, Math.min(part.length(), CHARACTERS_PER_STEP));
    }

    /** Returns the index of the first occurrence in {@code text} from {@code start} on, or -1. */
    int findIndex(String text, int start) {
        int index = text.indexOf(prefix, start);
        while (index >= 0 && !text.startsWith(part, index)) {
            meter.addSteps(part.length() / CHARACTERS_PER_STEP);
            index = text.indexOf(prefix, index + 1);
        }
        return index;
    }

    /** Splits {@code text} lazily at the occurrences of the substring, which must not be empty. */
    Iterable<String> splitText(String text) {
        return () -> new AbstractIterator<>() {
            private int start;

            @Override
            protected @Nullable String computeNext() {
                if (start > text.length()) {
                    return endOfData();
                }
                int index = findIndex(text, start);
                String field = text.substring(start, index < 0 ? text.length() : index);
                start += field.length() + part.length();
                return field;
            }
        };
    }
}
