package dev.tidemark.sql.ddl;

import dev.tidemark.core.Row;
import java.util.List;
import java.util.Map;

/** One call of {@code setval}. {@code relation} is a {@code regclass} value. */
public record SequenceValue(Row relation, long value, boolean isUsed) {
    /** Returns the change of the catalog that applies {@code changes} in order. */
    public static DdlPlan planChanges(List<SequenceValue> changes) {
        DdlStep step = (catalog, _) -> {
            CatalogEditor editor = new CatalogEditor(catalog);
            changes.forEach(new SequenceEditor(editor)::setValue);
            return editor.buildResult(List.of());
        };
        return new DdlPlan(List.of(step), Map.of(), false);
    }
}
