package dev.tidemark.server.local;

import dev.tidemark.server.config.NodeSetting;
import dev.tidemark.server.support.OperatorException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A setting's value for one node, or for all if {@code nodeId} is null. */
public record SettingOverride(@Nullable Integer nodeId, NodeSetting setting, String value) {
    private static final Pattern SYNTAX = Pattern.compile("(?:(\\d{1,5}):)?([^=]+)=(.*)");

    /** Parses {@code [ID:]KEY=VALUE}. */
    public static SettingOverride parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new OperatorException("--set '%s' is not of the form [ID:]KEY=VALUE", text);
        }
        String id = matcher.group(1);
        return new SettingOverride(
                id == null ? null : Integer.valueOf(id), NodeSetting.parseKey(matcher.group(2)), matcher.group(3));
    }

    boolean appliesTo(int id) {
        return nodeId == null || nodeId == id;
    }
}
