package dev.tidemark.commit.change;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;

/** A read together with its result. */
public record CarriedRead(ReadSpec spec, List<Update> rows) {}
