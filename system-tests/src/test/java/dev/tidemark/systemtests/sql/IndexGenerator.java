package dev.tidemark.systemtests.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Generates indexes on some of {@code columnNames}, with random directions and NULL orders, and sometimes one of {@code predicates}. */
record IndexGenerator(RandomGenerator random, List<String> columnNames, List<String> predicates) {
    private static final List<String> DIRECTIONS = List.of("", "", "", " DESC", " DESC NULLS LAST", " NULLS FIRST");

    String generateIndex(String tableName) {
        List<String> names = new ArrayList<>(columnNames);
        Collections.shuffle(names, random);
        String keys = names.stream()
                .limit(1 + random.nextInt(3))
                .map(name -> name + DIRECTIONS.get(random.nextInt(DIRECTIONS.size())))
                .collect(Collectors.joining(", "));
        return "CREATE INDEX ON %s (%s)%s"
                .formatted(
                        tableName,
                        keys,
                        random.nextInt(3) == 0 ? " WHERE " + predicates.get(random.nextInt(predicates.size())) : "");
    }
}
