package dev.tidemark.workload.load;

import java.io.IOException;
import java.io.PrintStream;
import java.util.List;

/** The result of a command, printed as text or as JSON. */
public interface Report {
    /** Returns the messages of failed checks; empty if the run verified. */
    List<String> violations();

    /** Prints the figures for a terminal. */
    void printFigures(PrintStream output);

    /** Prints the report and returns the exit code: 0 if it has no violations, otherwise 1. */
    default int printReport(PrintStream output, boolean json) throws IOException {
        if (json) {
            output.println(SnakeCaseJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this));
        } else {
            printFigures(output);
            violations().forEach(message -> output.println("VIOLATION " + message));
            output.println(violations().isEmpty() ? "Verified: no violations." : "FAILED: see the violations above.");
        }
        return violations().isEmpty() ? 0 : 1;
    }
}
