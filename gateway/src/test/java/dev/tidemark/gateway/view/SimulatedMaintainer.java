package dev.tidemark.gateway.view;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.Coordinator;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Lets a simulation drive the real maintainers of one gateway, one step at a time and without their threads. */
public final class SimulatedMaintainer {
    /** The ids of the maintainers' sessions start with this. */
    public static final String SESSION_PREFIX = "view-maintenance-";

    private final List<CopyMaintainer> maintainers = new ArrayList<>();
    private final Map<CopyMaintainer, IdleCopies.Copy> idleStates = new HashMap<>();
    private final IdleCopies idleCopies;

    public SimulatedMaintainer(Coordinator coordinator) {
        Cancellation cancellation = new Cancellation();
        idleCopies = new IdleCopies(coordinator, cancellation);
        coordinator.refreshCatalog(cancellation).views().values().stream()
                .flatMap(view -> view.listFragments().stream())
                .filter(fragment -> !fragment.local())
                .sorted(Comparator.comparingInt(fragment -> fragment.table().id()))
                .forEach(fragment -> fragment.table()
                        .indexes()
                        .forEach(copy -> maintainers.add(new CopyMaintainer(
                                coordinator, cancellation, fragment.table().id(), copy, new SimpleMeterRegistry()))));
    }

    /**
     * Advances one of the stored copies, unless another gateway does so first or the outcome is unknown. One step without a change makes a
     * copy idle, and idle copies advance at every check.
     */
    public void advanceAnyCopy(SplittableRandom random) {
        try {
            CopyMaintainer maintainer = maintainers.get(random.nextInt(maintainers.size()));
            if (idleStates.containsKey(maintainer)) {
                idleCopies.checkInputs(0);
                if (!idleStates.get(maintainer).getResumption().isDone()) {
                    return;
                }
                idleStates.remove(maintainer);
            }
            maintainer.advanceCopy();
            if (maintainer.findIdleState(1) instanceof IdleCopies.Copy idle) {
                idleStates.put(maintainer, idle);
                idleCopies.addCopy(idle);
            }
        } catch (SqlException e) {
            if (!ProgressWriter.isLostRace(e) && e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                throw e;
            }
        }
    }
}
