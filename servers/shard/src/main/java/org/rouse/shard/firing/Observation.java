package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Notes;
import org.rouse.shard.state.Shelves;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/**
 * Tells since when the lines of a {@code when for} have been observed to hold. A line's time starts again after a gap in its
 * bag. A group of alternatives holds since its oldest sound carrier began to fit, or since earlier if that took over from one
 * that was heard in the meantime. So a bad alternative neither restarts a timer that a good one carries, nor carries one alone.
 */
final class Observation {
    static final long UNBROKEN = Long.MIN_VALUE;

    private final Tenure tenure;
    private final long dwellUs;
    private final List<Line> when;
    private final List<List<Witness>> groups = new ArrayList<>();
    private final Map<String, List<Witness>> alternatives = new HashMap<>();
    private boolean isNew = true;

    private final class Witness {
        final Line.Seek line;
        final List<Witness> group;
        /** Where its group stands among the rule's lines. */
        final int position;

        int gaps;
        /** The rest is of an alternative that fits. */
        boolean carries;

        long sinceUs;
        /** Until then it is known to have been at work, or was not needed. */
        long provenUs;

        boolean failed;

        Witness(Line.Seek line, List<Witness> group, int position) {
            this.line = line;
            this.group = group;
            this.position = position;
            gaps = countGaps();
        }

        boolean hadAGap() {
            int before = gaps;
            gaps = countGaps();
            return gaps != before;
        }

        /** A sensor with no reading ends the match of any line but a {@code none}. */
        private int countGaps() {
            return tenure.state()
                    .shelves()
                    .gaps(
                            line.bag(),
                            point -> line.is(Line.Verb.NONE)
                                    && line.fields().get(0).condition().accepts(Value.of(point)));
        }
    }

    Observation(Tenure tenure, Rule rule) {
        this.tenure = tenure;
        when = rule.when();
        dwellUs = rule.dwell().toNanos() / 1000;
        int position = 0;
        for (List<Line> lines : dwellUs == 0 ? List.<List<Line>>of() : Alternatives.groups(when)) {
            List<Witness> group = new ArrayList<>();
            for (Line line : lines) {
                if (line instanceof Line.Seek seek) {
                    group.add(new Witness(seek, group, position));
                }
            }
            if (group.size() > 1) {
                group.forEach(one -> alternatives
                        .computeIfAbsent(one.line.bag(), any -> new ArrayList<>())
                        .add(one));
            }
            groups.add(group);
            position += lines.size();
        }
    }

    /** Call it at each review. It gives a time before which the timer must not count, or {@link #UNBROKEN}. */
    long follow(@Nullable Mark mark, Predicate<String> isUnfit) {
        long fromUs = UNBROKEN;
        for (List<Witness> group : groups) {
            if (group.size() > 1) {
                fromUs = Math.max(fromUs, follow(group, isNew ? mark : null, isUnfit));
            } else if (!group.isEmpty() && group.get(0).hadAGap()) {
                fromUs = tenure.steadyUs();
            }
        }
        isNew = false;
        return fromUs;
    }

    /** A firing has found that this bag does not answer for its reading. */
    void failed(String bag) {
        alternatives.getOrDefault(bag, List.of()).forEach(one -> one.failed = one.carries);
    }

    /** Whether the bag's vote would say too little: the timer rests on an older alternative, which may have died since. */
    boolean isTooYoung(String bag) {
        return alternatives.getOrDefault(bag, List.of()).stream()
                .anyMatch(one -> one.carries
                        && tenure.steadyUs() - one.sinceUs < dwellUs
                        && one.group.stream()
                                .anyMatch(older -> older.carries
                                        && !older.failed
                                        && Math.max(older.sinceUs, older.provenUs) < one.sinceUs));
    }

    private long follow(List<Witness> group, @Nullable Mark inherited, Predicate<String> isUnfit) {
        long nowUs = tenure.steadyUs();
        long provenBeforeGapUs = Long.MAX_VALUE;
        long soundSinceUs = Long.MAX_VALUE;
        List<Witness> doubted = new ArrayList<>(0);
        for (Witness one : group) {
            if (one.hadAGap() && one.carries) {
                provenBeforeGapUs = Math.min(provenBeforeGapUs, one.provenUs);
                one.carries = false;
            }
            update(one, inherited);
            if (one.carries && (one.failed || isUnfit.test(one.line.bag()))) {
                doubted.add(one);
            } else if (one.carries) {
                soundSinceUs = Math.min(soundSinceUs, one.sinceUs);
            }
        }
        long takenOverUs = Math.min(soundSinceUs, nowUs);
        long fromUs = provenBeforeGapUs < takenOverUs ? takenOverUs : UNBROKEN;
        // With no other to turn to, the rule goes on trying a doubted one, so that its failures are on record.
        for (Witness one : soundSinceUs == Long.MAX_VALUE ? List.<Witness>of() : doubted) {
            fromUs = one.provenUs < takenOverUs ? takenOverUs : fromUs;
            one.provenUs = nowUs;
        }
        return fromUs;
    }

    /** A new leader knows only that an alternative has fitted since its bag last changed. */
    private void update(Witness one, @Nullable Mark inherited) {
        boolean carried = one.carries;
        one.carries = fitsAlone(one);
        Notes.Change change = one.carries ? tenure.state().notes().lastChange(one.line.bag()) : null;
        if (!carried) {
            one.sinceUs = inherited != null && change != null ? change.steadyUs() : tenure.steadyUs();
            one.provenUs = inherited != null ? inherited.getSinceSteadyUs() : one.sinceUs;
            one.failed = false;
        }
        if (change != null && change.txn() == null && change.steadyUs() > one.provenUs) {
            one.provenUs = change.steadyUs();
            one.failed = false;
        }
    }

    private boolean fitsAlone(Witness one) {
        Shelves shelves = tenure.state().shelves();
        Pattern pattern = new Pattern(
                one.line.fields().stream().map(Line.Field::condition).toList());
        if (!shelves.find(one.line.bag(), pattern).hasNext()) {
            return false;
        }
        List<Line> lines = new ArrayList<>(when.subList(0, one.position));
        lines.add(one.line);
        lines.addAll(when.subList(one.position + one.group.size(), when.size()));
        return Matcher.solve(lines, Map.of(), shelves) instanceof Matcher.Solution;
    }
}
