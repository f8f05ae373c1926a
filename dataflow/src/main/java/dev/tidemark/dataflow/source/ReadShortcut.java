package dev.tidemark.dataflow.source;

import java.util.List;
import java.util.function.Function;

/**
 * A cheaper way to obtain the result of one read than to examine its rows. A transaction depends on that read alone, and not
 * on what the shortcut reads.
 *
 * @param premises reads whose results the shortcut takes to be the committed ones. A source that has uncommitted changes to
 *     one of them must not use it.
 * @param opener returns the result, given a source that serves committed history
 */
public record ReadShortcut(List<ReadSpec> premises, Function<DataSource, UpdateCursor> opener) {}
