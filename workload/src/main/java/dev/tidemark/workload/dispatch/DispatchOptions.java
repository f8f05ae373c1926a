package dev.tidemark.workload.dispatch;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The options that {@code run dispatch} and {@code compare} share. */
public final class DispatchOptions {
    private static final int PARCELS_PER_LANE = DispatchSchema.YARDS_PER_LANE * DispatchSchema.PARCELS_PER_YARD;

    @Option(
            names = "--shapes",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES}. Each runs alone, and then all run as a mix.")
    List<Shape> shapes = Shape.listMeasuredShapes();

    @Option(names = "--parcels", description = "Rows of the largest table (default: ${DEFAULT-VALUE}).")
    int parcelCount = 2_000_000;

    @Option(names = "--rate", description = "Statements per second of each shape or mix (default: a closed loop).")
    int rate;

    @Option(
            names = "--input-rate",
            description = "Writes per second to the inputs of views and claims (default: ${DEFAULT-VALUE}).")
    int inputRate = 2500;

    /** The shapes that one run draws from, with equal weights. */
    public record Mix(String name, List<Shape> shapes) {}

    public List<Mix> listMixes() {
        List<Mix> mixes = new ArrayList<>();
        shapes.forEach(shape -> mixes.add(new Mix(shape.name().toLowerCase(Locale.ROOT), List.of(shape))));
        if (shapes.size() > 1) {
            mixes.add(new Mix("mix", shapes));
        }
        return mixes;
    }

    public void validateRanges() {
        checkArgument(
                parcelCount >= 2 * PARCELS_PER_LANE && parcelCount % PARCELS_PER_LANE == 0,
                "--parcels must be a multiple of %s and at least twice that, but is %s",
                PARCELS_PER_LANE,
                parcelCount);
        checkArgument(rate >= 0, "--rate must not be negative, but is %s", rate);
        checkArgument(inputRate > 0, "--input-rate must be positive, but is %s", inputRate);
    }

    int getYardCount() {
        return parcelCount / DispatchSchema.PARCELS_PER_YARD;
    }
}
