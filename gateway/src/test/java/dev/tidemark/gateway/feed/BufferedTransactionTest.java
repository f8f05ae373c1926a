package dev.tidemark.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BufferedTransactionTest {
    @Test
    void bufferKeepsNoDecodedValues() {
        PublishedTable table =
                new PublishedTable(1, "readings", List.of(), false, List.of(), Map.of(), false, List.of(), List.of());
        Row row = Row.wrapEncoded(
                Row.of(Collections.nCopies(60, 1_000L).toArray()).getEncoded());
        BufferedTransaction transaction = new BufferedTransaction(
                new FeedTables(new TreeMap<>(Map.of(table.id(), table))),
                new ArrayList<>(List.of(new KeyChange(1, table.id(), null, row))));

        Row delivered = Objects.requireNonNull(
                Objects.requireNonNull(transaction.readChange()).newRow());

        assertThat(delivered.getValues())
                .as("the values that the delivered row keeps")
                .isSameAs(delivered.getValues())
                .isEqualTo(row.getValues())
                .isNotSameAs(row.getValues());
    }
}
