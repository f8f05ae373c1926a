package dev.tidemark.workload.benchmark;

import com.google.common.math.Quantiles;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.load.Report;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** The table that compares Tidemark with PostgreSQL. */
record ComparisonReport(List<Row> rows, List<String> violations) implements Report {
    /** One measure, with the value of every repeat on each server. */
    record Row(String work, String unit, List<Double> tidemark, List<Double> postgresql) {
        Row(String work, String unit) {
            this(work, unit, new ArrayList<>(), new ArrayList<>());
        }

        void addValue(Dialect server, double value) {
            (server == Dialect.TIDEMARK ? tidemark : postgresql).add(value);
        }
    }

    @Override
    public void printFigures(PrintStream output) {
        output.println(
                "| Work | Unit | Tidemark, median (range) | PostgreSQL, median (range) | Tidemark / PostgreSQL |");
        output.println("|---|---|---|---|---|");
        for (Row row : rows) {
            double ratio = Quantiles.median().compute(row.tidemark)
                    / Quantiles.median().compute(row.postgresql);
            output.printf(
                    Locale.ROOT,
                    "| %s | %s | %s | %s | %s |%n",
                    row.work,
                    row.unit,
                    formatValues(row.tidemark),
                    formatValues(row.postgresql),
                    Double.isFinite(ratio) ? String.format(Locale.ROOT, "%.2f", ratio) : "");
        }
    }

    private static String formatValues(List<Double> values) {
        double median = Quantiles.median().compute(values);
        String number = median < 100 ? "%.2f" : "%,.0f";
        return String.format(
                Locale.ROOT,
                number + " (" + number + " to " + number + ")",
                median,
                Collections.min(values),
                Collections.max(values));
    }
}
