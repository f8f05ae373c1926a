package dev.tidemark.commit.slot;

import com.google.common.base.Preconditions;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The cluster setting that bounds the history that one slot retains on a worker. */
public final class SlotSizeLimit {
    public static final String SETTING_NAME = "max_slot_wal_keep_size";
    public static final String UNLIMITED = "-1";

    private static final Pattern SIZE = Pattern.compile("(\\d{1,12})\\s*(B|kB|MB|GB|TB)?");
    private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB");
    private static final int BITS_PER_UNIT = 10;

    private SlotSizeLimit() {}

    /** Throws {@link IllegalArgumentException} with a hint unless {@code text} is a size. */
    public static long parseBytes(String text) {
        if (text.strip().equals(UNLIMITED)) {
            return Long.MAX_VALUE;
        }
        Matcher size = SIZE.matcher(text.strip());
        Preconditions.checkArgument(
                size.matches(), "The value must be -1, or an integer with the unit B, kB, MB (the default), GB or TB.");
        int unitIndex = UNITS.indexOf(Objects.requireNonNullElse(size.group(2), "MB"));
        return LongMath.saturatedMultiply(Long.parseLong(size.group(1)), 1L << (BITS_PER_UNIT * unitIndex));
    }
}
