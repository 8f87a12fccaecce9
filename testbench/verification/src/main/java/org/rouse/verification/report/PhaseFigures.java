package org.rouse.verification.report;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Names;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/** Where the waits of served firings went, and what the slow ones have in common. Every figure can be pooled over runs. */
final class PhaseFigures {
    private static final int FAR_HOPS = 3;

    /** Each begins where the one before it ends, so a firing's phases add up to its wait. */
    enum Phase {
        /** Until the leader begins the attempt that commits. */
        REPORT,
        /** Until the last device has locked. */
        WAKE,
        /** Until the leader has every vote, and decides. */
        VOTE,
        /** Until a majority of disks has the decision. */
        LOG,
        /** Until the last device of the first stage acts. */
        DELIVER,
        /** Until the last device of the last stage acts. */
        THEN
    }

    enum Trait {
        THREE_HOPS,
        RETRIED,
        STAGED,
        TWO_BUILDINGS
    }

    private record Firing(long waitUs, Map<Phase, Long> phasesUs, Set<Trait> traits) {
        long timeInUs(Phase phase) {
            return phasesUs.getOrDefault(phase, 0L);
        }
    }

    private PhaseFigures() {}

    static void write(History history, List<Expected> expected, ObjectNode json) {
        List<Firing> firings = expected.stream()
                .filter(firing -> firing.servedBy() != null)
                .map(firing -> new Firing(firing.waitUs(), phasesUs(firing), traits(history, firing)))
                .toList();
        ObjectNode histograms = json.putObject("ms_histograms");
        for (Phase phase : Phase.values()) {
            new Distribution(firings.stream().mapToLong(firing -> firing.timeInUs(phase)))
                    .writeHistogramTo(histograms.putArray(UsageFigures.word(phase)));
        }
        Map<Long, List<Firing>> byWait = firings.stream()
                .collect(Collectors.groupingBy(
                        firing -> Distribution.bucketUs(firing.waitUs()), TreeMap::new, Collectors.toList()));
        ArrayNode rows = json.putArray("by_wait");
        byWait.forEach((waitUs, alike) -> writeTotals(alike, rows.addObject().put("wait_ms", Times.millis(waitUs))));
    }

    private static void writeTotals(List<Firing> firings, ObjectNode row) {
        row.put("count", firings.size());
        for (Phase phase : Phase.values()) {
            long totalUs =
                    firings.stream().mapToLong(firing -> firing.timeInUs(phase)).sum();
            row.put(UsageFigures.word(phase), Times.millis(totalUs));
        }
        for (Trait trait : Trait.values()) {
            row.put(
                    UsageFigures.word(trait),
                    firings.stream()
                            .filter(firing -> firing.traits().contains(trait))
                            .count());
        }
    }

    /** A phase that was over before its turn, such as a lock that came with the report, takes no time. */
    private static Map<Phase, Long> phasesUs(Expected firing) {
        Commit commit = requireNonNull(firing.servedBy());
        long fromUs = dueUs(firing);
        long doneUs = fromUs + firing.waitUs();
        Map<Phase, Long> phasesUs = new EnumMap<>(Phase.class);
        for (Phase phase : Phase.values()) {
            long untilUs = Math.min(doneUs, Math.max(fromUs, endUs(phase, commit, doneUs)));
            phasesUs.put(phase, untilUs - fromUs);
            fromUs = untilUs;
        }
        return phasesUs;
    }

    private static long endUs(Phase phase, Commit commit, long doneUs) {
        return switch (phase) {
            case REPORT -> commit.begunUs();
            case WAKE ->
                commit.parts().stream()
                        .map(CommittedPart::lock)
                        .filter(Objects::nonNull)
                        .mapToLong(lock -> lock.taken().atUs())
                        .max()
                        .orElse(commit.begunUs());
            case VOTE -> Math.min(commit.begunUs() + commit.attempt().votingUs(), commit.decidedUs());
            case LOG -> commit.decidedUs();
            case DELIVER -> commit.followUps().isEmpty() ? doneUs : lastActUs(commit);
            case THEN -> doneUs;
        };
    }

    private static long lastActUs(Commit commit) {
        return commit.parts().stream()
                .flatMap(part -> part.changes().stream())
                .filter(change -> change.event() == DeviceLine.Event.ACT)
                .mapToLong(DeviceLine::atUs)
                .max()
                .orElse(commit.decidedUs());
    }

    private static Set<Trait> traits(History history, Expected firing) {
        Commit commit = requireNonNull(firing.servedBy());
        Set<Trait> traits = EnumSet.noneOf(Trait.class);
        if (commit.partsOfAllStages().stream()
                .map(part -> history.scenario().links().get(part.device().name()))
                .anyMatch(link -> link != null && link.hops() >= FAR_HOPS)) {
            traits.add(Trait.THREE_HOPS);
        }
        if (history.failures(firing.rule()).stream()
                .anyMatch(failure -> failure.begunUs() >= dueUs(firing) && failure.begunUs() < commit.begunUs())) {
            traits.add(Trait.RETRIED);
        }
        if (!commit.followUps().isEmpty()) {
            traits.add(Trait.STAGED);
        }
        if (commit.attempt().ops().stream()
                .anyMatch(op -> !Names.building(op.bag()).equals(commit.home()))) {
            traits.add(Trait.TWO_BUILDINGS);
        }
        return traits;
    }

    private static long dueUs(Expected firing) {
        return firing.stimulus().atUs() + Times.micros(firing.rule().dwell());
    }
}
