package dev.tidemark.workload.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateSearchTest {
    @ParameterizedTest
    @CsvSource({"0.001,0,0", "0.1,0.083,0.1", "1,0.83,1", "13,10.8,13", "1000,64,64"})
    void findsHighestPassingRate(double capacity, double expectedMinimum, double expectedMaximum) {
        RateSearch search = new RateSearch(1, 1.2);
        while (search.getNextRate().isPresent()) {
            search.recordResult(search.getNextRate().getAsDouble() <= capacity);
        }
        assertThat(search.getHighestPassingRate()).isBetween(expectedMinimum, expectedMaximum);
    }
}
