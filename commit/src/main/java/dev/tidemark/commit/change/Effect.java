package dev.tidemark.commit.change;

import java.util.List;

/** A resolved change set: the changes and the output of a statement that succeeds. */
public record Effect(List<TableChanges> changes, StatementOutput output) {}
