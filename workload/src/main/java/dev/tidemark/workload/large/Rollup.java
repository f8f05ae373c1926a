package dev.tidemark.workload.large;

import java.util.Locale;

/** An INSERT of the parcels' totals, in groups that a join determines. */
public enum Rollup {
    /** One group for four parcels. */
    DRIVER("t.driver_id", "", "trailer_id / 2"),
    /** 5,000 groups. */
    YARD("t.yard_id", "", "trailer_id % 500"),
    /** 100 groups, through a second join. */
    REGION("y.region_id", "JOIN large_yards y ON y.id = t.yard_id", "trailer_id % 10");

    private final String groupColumn;
    private final String extraJoin;

    /** Computes {@link #groupColumn} from a parcel alone, so that the check needs no join. */
    private final String groupFormula;

    Rollup(String groupColumn, String extraJoin, String groupFormula) {
        this.groupColumn = groupColumn;
        this.extraJoin = extraJoin;
        this.groupFormula = groupFormula;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getInsert() {
        return ("INSERT INTO large_totals SELECT %s, p.service_level, count(*), sum(p.weight)"
                        + " FROM large_parcels p JOIN large_trailers t ON t.id = p.trailer_id %s GROUP BY 1, 2")
                .formatted(groupColumn, extraJoin);
    }

    /** Returns a query of the parcel count and of a checksum of the groups that the INSERT should yield. */
    String getExpectedTotals() {
        return "SELECT count(*), sum(weight * ((%s) %% 97 * 10 + service_level)) FROM large_parcels"
                .formatted(groupFormula);
    }

    static String getInsertedTotals() {
        return "SELECT sum(parcel_count), sum(weight * (group_id % 97 * 10 + service_level)) FROM large_totals";
    }
}
