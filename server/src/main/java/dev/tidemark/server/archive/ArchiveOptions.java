package dev.tidemark.server.archive;

import java.time.Duration;

/**
 * The settings of an archiver.
 *
 * @param baseInterval the age at which a base backup gets a successor
 * @param retention how far back timestamps stay restorable, at least
 */
public record ArchiveOptions(ArchiveLocation location, Duration baseInterval, Duration retention) {}
