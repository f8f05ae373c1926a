package dev.tidemark.core;

/** A row and the change in its multiplicity: positive for insertions, negative for retractions. */
public record Update(Row row, long diff) {}
