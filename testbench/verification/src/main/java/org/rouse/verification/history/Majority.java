package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.FaultLine;

/**
 * Works out when shards may have lacked a majority of rejoined members.
 *
 * <pre>
 * serving --pause, isolate--> away      --undone--> serving
 * serving --kill, stop, wipe, rollback--> away --undone--> restarted
 * restarted --5 s beside a serving majority, or beside all of three or four of five--> serving
 * </pre>
 *
 * <p>A member that is {@code cut} from gateways still serves, as long as they may reach another that can pass their messages on.
 * Neither {@code slow} nor {@code slow-disk} is an excuse.
 *
 * <p>The record does not say which coordinators hold which shard, so a fault counts against every shard. That can
 * excuse too much, and never too little.
 */
final class Majority {
    private static final long REJOINING_US = 5 * Times.SECOND_US;
    private static final Set<String> RESTARTS = Set.of("kill", "stop", "wipe", "rollback");
    private static final String CUT = "cut";
    private static final Set<String> ABSENCES = Set.of("pause", "isolate");

    private final int replicas;
    private final Map<String, Integer> cut = new HashMap<>();
    private final Map<String, Integer> away = new HashMap<>();
    /** Each member that has yet to rejoin, and when it will if nothing changes. */
    private final Map<String, Long> restarted = new HashMap<>();

    private final List<Spans.Span> lacking = new ArrayList<>();
    private long nowUs = -Spans.FOREVER_US;

    private Majority(int replicas) {
        this.replicas = replicas;
    }

    static Spans lacking(List<FaultLine> faults, int replicas) {
        Majority majority = new Majority(replicas);
        for (FaultLine fault : faults) {
            if (fault.target() == FaultLine.Target.COORDINATOR
                    && (RESTARTS.contains(fault.action())
                            || ABSENCES.contains(fault.action())
                            || fault.action().equals(CUT))) {
                majority.runUntil(fault.atUs());
                majority.apply(fault);
            }
        }
        majority.runUntil(Spans.FOREVER_US);
        return new Spans(majority.lacking);
    }

    private void apply(FaultLine fault) {
        Map<String, Integer> struck = fault.action().equals(CUT) ? cut : away;
        struck.merge(fault.name(), fault.healed() ? -1 : 1, Integer::sum);
        struck.values().removeIf(faults -> faults <= 0);
        if (RESTARTS.contains(fault.action())) {
            restarted.put(fault.name(), Spans.FOREVER_US);
        }
    }

    private void runUntil(long untilUs) {
        while (nowUs < untilUs) {
            boolean serving = isServing();
            boolean canRejoin = serving || away.size() <= (replicas == 5 ? 1 : 0);
            restarted.replaceAll((member, dueUs) ->
                    canRejoin && !away.containsKey(member) ? Math.min(dueUs, nowUs + REJOINING_US) : Spans.FOREVER_US);
            long nextUs = restarted.values().stream().reduce(untilUs, Math::min);
            if (!serving || cut.size() + away.size() >= replicas) {
                lacking.add(new Spans.Span(nowUs, nextUs));
            }
            nowUs = nextUs;
            restarted.values().removeIf(dueUs -> dueUs <= nowUs);
        }
    }

    private boolean isServing() {
        Set<String> out = new HashSet<>(away.keySet());
        out.addAll(restarted.keySet());
        return out.size() <= replicas / 2;
    }
}
