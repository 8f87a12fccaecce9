package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Interlock;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * The true outputs never meet all the terms of an interlock, going by the devices' own moves. The one excuse is an output that has stood
 * within its term ever since an exempt rule's commit moved it or changed its holds. {@link TowardSafety} judges what others do in
 * such a breach.
 */
final class InterlocksKept {
    private final History history;
    private final Findings findings;
    private final Interlock interlock;
    private final Map<List<String>, Watched> outputs = new LinkedHashMap<>();
    private @Nullable DeviceLine brokenBy;

    private static final class Watched {
        final Interlock.Term term;
        boolean meets;

        /** Whether an exempt rule has had a say in it since it last left its term for good. */
        boolean isExcused;

        @Nullable
        DeviceLine lastMove;

        Watched(Interlock.Term term, Value initial) {
            this.term = term;
            meets = term.condition().accepts(initial);
        }
    }

    private InterlocksKept(History history, Findings findings, Interlock interlock) {
        this.history = history;
        this.findings = findings;
        this.interlock = interlock;
        for (Interlock.Term term : interlock.terms()) {
            for (String device : term.devices()) {
                Point point = requireNonNull(device(device).spec().point(term.point()));
                outputs.put(List.of(device, term.point()), new Watched(term, requireNonNull(point.initial())));
            }
        }
    }

    static void check(History history, Findings findings) {
        history.scenario().site().interlocks().forEach(interlock -> new InterlocksKept(history, findings, interlock)
                .play());
        TowardSafety.check(history, findings);
        AbsentAtItsWorst.check(history, findings);
        WithheldParts.check(history, findings);
    }

    private void play() {
        interlock.devices().stream()
                .flatMap(name -> device(name).lines().stream())
                .sorted(Comparator.comparingLong(DeviceLine::atUs))
                .forEach(this::take);
        endBreach(Spans.FOREVER_US);
    }

    private void take(DeviceLine line) {
        Watched output = outputs.get(List.of(line.device(), DeviceHistory.point(line.tuple())));
        if (output == null) {
            return;
        }
        boolean isExempt = isExempt(history.attempt(line.txn()));
        output.isExcused |= isExempt
                && (line.event() == DeviceLine.Event.BASE
                        || line.event() == DeviceLine.Event.RELEASE
                        || line.event() == DeviceLine.Event.HOLD)
                && isTimed(output.lastMove);
        if (line.event() != DeviceLine.Event.ACT) {
            return;
        }
        output.meets =
                output.term.condition().accepts(requireNonNull(line.tuple()).get(1));
        output.isExcused = (output.isExcused || isExempt) && (output.meets || isTimed(line));
        boolean isBroken = outputs.values().stream()
                        .filter(each -> each.meets)
                        .map(each -> each.term)
                        .distinct()
                        .count()
                == interlock.terms().size();
        if (!isBroken) {
            endBreach(line.atUs());
        } else if (brokenBy == null && outputs.values().stream().noneMatch(each -> each.meets && each.isExcused)) {
            brokenBy = line;
        }
        output.lastMove = line;
    }

    private void endBreach(long atUs) {
        if (brokenBy != null && atUs - brokenBy.atUs() >= history.slackUs()) {
            findings.add(
                    "the interlock " + interlock.name() + " was broken at " + Times.text(brokenBy.atUs()),
                    Stream.concat(Stream.of(brokenBy), outputs.values().stream().map(output -> output.lastMove))
                            .toList());
        }
        brokenBy = null;
    }

    private boolean isTimed(@Nullable DeviceLine move) {
        RecordedOp hold = move == null ? null : device(move.device()).claim(move.id());
        return hold != null && requireNonNull(hold.claim()).lastsUs() > 0;
    }

    private boolean isExempt(@Nullable Attempt attempt) {
        if (attempt != null && attempt.follows() != null) {
            return isExempt(history.attempt(attempt.follows().txn()));
        }
        Rule rule = attempt == null ? null : history.rule(attempt.rule());
        return rule != null && rule.priority() == Priority.SAFETY && interlock.exempts(rule.name());
    }

    private DeviceHistory device(String name) {
        return requireNonNull(history.device(name));
    }
}
