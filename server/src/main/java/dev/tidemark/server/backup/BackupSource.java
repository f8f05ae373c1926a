package dev.tidemark.server.backup;

import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;

/** The state of a cluster at one timestamp. */
interface BackupSource {
    BackupRecord.Header getHeader();

    /** Returns the rows of {@code table}, with all of its columns, in batches of {@link RowBlock#packPage}. */
    UpdateCursor readBlocks(TableDefinition table);

    /** Returns a horizon that covers every outcome that the reads so far may have lacked. */
    OutcomeHorizon readOutcomeHorizon();
}
