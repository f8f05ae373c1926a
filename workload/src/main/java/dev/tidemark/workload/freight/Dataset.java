package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sizes and the generated contents of the tables.
 *
 * <p>Invariants that the workload preserves: a truck has 20 shipments, of which 4 are delivered and remain so; a
 * shipment's id modulo 4 determines which holds it can have; and {@code recorded_at} is a function of the event id, so
 * expiry keeps the table at its initial size however long after the load a run starts.
 *
 * @param hasViews whether the three views exist
 */
public record Dataset(int shipmentCount, long eventCount, int holdCount, long seed, boolean hasViews) {
    static final int DEPOT_COUNT = 500;
    static final int SHIPMENTS_PER_TRUCK = 20;
    static final List<String> ACTIVE_STATUSES = List.of("booked", "in_transit", "at_depot", "released");
    static final List<String> EVENT_KINDS = List.of("scanned", "loaded", "departed", "arrived");
    static final List<String> HOLD_REASONS = List.of("customs", "damage", "payment", "address");

    private static final int TEST_SCALE_ROW_COUNT = 30_000_000;
    private static final int TEST_SCALE_HOLD_COUNT = 10_000_000;
    private static final double EVENT_RETENTION_MICROS = 750e6;
    private static final Instant EPOCH = Instant.parse("2027-01-01T00:00:00Z");

    /** Which holds a shipment can have; the ordinal is {@code (id - 1) % 4}. */
    enum HoldClass {
        RECENT,
        BACKDATED,
        INGESTED,
        NONE
    }

    public Dataset {
        checkArgument(
                shipmentCount >= 1000 && shipmentCount % SHIPMENTS_PER_TRUCK == 0,
                "shipmentCount must be a multiple of 20 and at least 1000, but is %s",
                shipmentCount);
        checkArgument(holdCount >= 2, "holdCount must be at least 2, but is %s", holdCount);
    }

    /** Creates the dataset of a scale; {@code holdCount} overrides the scaled number of holds. */
    public static Dataset createScaled(double scale, @Nullable Integer holdCount, long seed, boolean hasViews) {
        checkArgument(scale >= 0.0001 && scale <= 50, "--scale must be between 0.0001 and 50, but is %s", scale);
        int rowCount = (int) Math.round(scale * TEST_SCALE_ROW_COUNT / SHIPMENTS_PER_TRUCK) * SHIPMENTS_PER_TRUCK;
        int scaledHoldCount = (int) Math.round(Math.min(scale, 1) * TEST_SCALE_HOLD_COUNT);
        return new Dataset(rowCount, rowCount, Objects.requireNonNullElse(holdCount, scaledHoldCount), seed, hasViews);
    }

    int getTruckCount() {
        return shipmentCount / SHIPMENTS_PER_TRUCK;
    }

    long getTruckId(long shipmentId) {
        return (shipmentId - 1) % getTruckCount() + 1;
    }

    int[] getShipmentIds(long truckId) {
        return IntStream.range(0, SHIPMENTS_PER_TRUCK)
                .map(slot -> (int) truckId + slot * getTruckCount())
                .toArray();
    }

    boolean isDelivered(long shipmentId) {
        return (shipmentId - 1) / getTruckCount() % 5 == 4;
    }

    /** Holds {@code 1..getBackdatedHoldCount()} are older than the sweep's cutoff. */
    int getBackdatedHoldCount() {
        return holdCount / 2;
    }

    static HoldClass getHoldClass(long shipmentId) {
        return HoldClass.values()[(int) ((shipmentId - 1) % 4)];
    }

    /** Returns the {@code index}th shipment of a hold class, wrapping around. */
    int getShipmentId(HoldClass holdClass, long index) {
        return (int) (index % (shipmentCount / 4)) * 4 + holdClass.ordinal() + 1;
    }

    /** Returns the number of holds of a shipment, or nothing if it changes during a run. */
    OptionalLong getFixedHoldCount(long shipmentId) {
        return switch (getHoldClass(shipmentId)) {
            case RECENT ->
                OptionalLong.of(
                        Math.ceilDiv(holdCount - getBackdatedHoldCount() - (shipmentId - 1) / 4, shipmentCount / 4));
            case NONE -> OptionalLong.of(0);
            case BACKDATED, INGESTED -> OptionalLong.empty();
        };
    }

    OffsetDateTime getEventTime(long eventId) {
        return EPOCH.plus((long) (eventId * (EVENT_RETENTION_MICROS / eventCount)), ChronoUnit.MICROS)
                .atOffset(ZoneOffset.UTC);
    }

    /** Draws a shipment status that preserves {@link #isDelivered}. */
    String drawStatus(long shipmentId, RandomGenerator random) {
        return isDelivered(shipmentId) ? "delivered" : drawElement(ACTIVE_STATUSES, random);
    }

    static int drawDepotId(RandomGenerator random) {
        return random.nextInt(DEPOT_COUNT) + 1;
    }

    static int drawDock(RandomGenerator random) {
        return random.nextInt(40) + 1;
    }

    static String drawElement(List<String> values, RandomGenerator random) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns the column values of a shipment. */
    List<Object> createShipment(long id, long version, RandomGenerator random) {
        return List.of(
                id,
                getTruckId(id),
                drawDepotId(random),
                drawDock(random),
                drawStatus(id, random),
                "city-" + random.nextInt(5000),
                EPOCH.plusSeconds(random.nextInt(14 * 86_400)).atOffset(ZoneOffset.UTC),
                version);
    }

    /** Returns the column values of an event. */
    List<Object> createEvent(long id, long shipmentId, RandomGenerator random) {
        return List.of(id, shipmentId, drawDepotId(random), drawElement(EVENT_KINDS, random), getEventTime(id));
    }

    void appendShipment(StringBuilder output, long id) {
        appendCopyRow(output, createShipment(id, 0, createRowRandom(id, 1)));
    }

    void appendEvent(StringBuilder output, long id) {
        RandomGenerator random = createRowRandom(id, 2);
        appendCopyRow(output, createEvent(id, random.nextInt(shipmentCount) + 1, random));
    }

    /** Appends a hold that is 7 to 8 hours old at {@code now} if it is backdated, and at most 1 hour old if not. */
    void appendHold(StringBuilder output, long id, Instant now) {
        boolean backdated = id <= getBackdatedHoldCount();
        long index = backdated ? id - 1 : id - 1 - getBackdatedHoldCount();
        Instant createdAt = now.minus(backdated ? 8 : 1, ChronoUnit.HOURS)
                .plusMillis(index * 3_600_000 / (getBackdatedHoldCount() + 1));
        appendCopyRow(
                output,
                List.of(
                        id,
                        getShipmentId(backdated ? HoldClass.BACKDATED : HoldClass.RECENT, index),
                        drawElement(HOLD_REASONS, createRowRandom(id, 3)),
                        createdAt.truncatedTo(ChronoUnit.MILLIS).atOffset(ZoneOffset.UTC)));
    }

    private RandomGenerator createRowRandom(long id, int tableNumber) {
        return new SplittableRandom((seed << 40) + (id << 2) + tableNumber);
    }

    private static void appendCopyRow(StringBuilder output, List<Object> values) {
        for (Object value : values) {
            if (value instanceof OffsetDateTime time) {
                appendTimestamp(output, time);
            } else {
                output.append(value);
            }
            output.append('\t');
        }
        output.setCharAt(output.length() - 1, '\n');
    }

    private static void appendTimestamp(StringBuilder output, OffsetDateTime utcTime) {
        output.append(utcTime.toLocalDate())
                .append(' ')
                .append(utcTime.toLocalTime())
                .append("+00");
    }
}
