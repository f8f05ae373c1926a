package dev.tidemark.gateway.replication;

import dev.tidemark.commit.slot.RestartPoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The boundaries that a stream has passed and its consumer has not confirmed. It thins them out to bound its size. Not thread-safe. */
final class RestartPoints {
    static final int MAX_POINT_COUNT = 8192;

    /** Ascending. The first is confirmed. */
    private final Deque<RestartPoint> points = new ArrayDeque<>();

    RestartPoints(RestartPoint confirmed) {
        points.add(confirmed);
    }

    void addPoint(RestartPoint point) {
        if (points.getLast().position() == point.position()) {
            points.removeLast();
        }
        points.add(point);
        if (points.size() > MAX_POINT_COUNT) {
            removeDensePoints();
        }
    }

    /** Returns the last boundary at or before {@code position}, and forgets the earlier ones. */
    RestartPoint confirmPosition(long position) {
        RestartPoint confirmed = points.removeFirst();
        while (!points.isEmpty() && points.getFirst().position() <= position) {
            confirmed = points.removeFirst();
        }
        points.addFirst(confirmed);
        return confirmed;
    }

    /** Keeps at most half of the points, evenly spaced, and the newest. */
    private void removeDensePoints() {
        RestartPoint newest = points.removeLast();
        long minDistance = (newest.position() - points.getFirst().position()) / (MAX_POINT_COUNT / 2);
        List<RestartPoint> candidates = List.copyOf(points);
        points.clear();
        for (RestartPoint point : candidates) {
            if (points.isEmpty() || point.position() - points.getLast().position() > minDistance) {
                points.add(point);
            }
        }
        points.add(newest);
    }
}
