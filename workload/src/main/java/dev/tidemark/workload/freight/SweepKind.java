package dev.tidemark.workload.freight;

/** The large statements on the backdated holds. All select the same rows. */
enum SweepKind {
    PLAIN("DELETE FROM holds WHERE %s", Phase.SWEEP, Phase.AFTER_SWEEP),
    /** No index answers its second condition. */
    FILTERED("DELETE FROM holds WHERE %s AND reason <> 'legal'", Phase.FILTERED_SWEEP, Phase.AFTER_FILTERED_SWEEP),
    /** Its second condition calls a function, so Tidemark cannot log it as a range. */
    COMPUTED(
            "DELETE FROM holds WHERE %s AND reason NOT LIKE '%%legal'",
            Phase.COMPUTED_SWEEP, Phase.AFTER_COMPUTED_SWEEP),
    UPDATE("UPDATE holds SET reason = 'expired' WHERE %s", Phase.LARGE_UPDATE, Phase.AFTER_LARGE_UPDATE);

    final String sql;
    final Phase phase;
    final Phase nextPhase;

    SweepKind(String template, Phase phase, Phase nextPhase) {
        this.sql = template.formatted("created_at < now() - interval '6 hours'");
        this.phase = phase;
        this.nextPhase = nextPhase;
    }
}
