package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Settings;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** The checks that set devices' {@code act}, {@code add} and {@code take} lines against the decisions. */
final class Changes {
    private Changes() {}

    static void allOrNothing(History history, Findings findings) {
        for (Commit commit : history.commits()) {
            for (CommittedPart part : commit.parts()) {
                if (!part.applied() && !mayStillBePending(history, part)) {
                    List<RecordLine> proof = new ArrayList<>(List.of(commit.attempt()));
                    commit.parts().forEach(other -> proof.addAll(other.changes()));
                    findings.add(
                            commit.attempt().txn() + " committed, and "
                                    + part.device().name() + " never applied all of its part",
                            proof);
                }
            }
        }
    }

    static void exactlyOnce(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                Attempt attempt = part.commit().attempt();
                if (!part.surplus().isEmpty()) {
                    findings.add(
                            device.name() + " did more for " + attempt.txn() + " than its part says",
                            Stream.concat(Stream.of(attempt), part.changes().stream())
                                    .toList());
                }
                for (DeviceLine restore : part.changes().isEmpty() ? List.<DeviceLine>of() : device.restores()) {
                    DeviceLine last = part.changes().get(part.changes().size() - 1);
                    if (part.number() > 0 && part.number() < restore.number() && restore.atUs() < last.atUs()) {
                        findings.add(device.name() + " applied a part that its snapshot had settled", restore, last);
                    }
                }
            }
            for (DeviceLine stray : device.strays()) {
                Attempt attempt = history.attempt(stray.txn());
                if (attempt != null && attempt.committed()) {
                    findings.add(device.name() + " changed for a commit that gave it no part", attempt, stray);
                }
            }
        }
    }

    /** Parts that touch different points commute, so only each actuator's commands have an order to keep. */
    static void commitOrder(History history, Findings findings) {
        record Acted(Commit commit, DeviceLine line) {}
        for (DeviceHistory device : history.devices()) {
            Map<String, Commit> commits = new HashMap<>();
            device.parts().forEach(part -> commits.put(part.commit().attempt().txn(), part.commit()));
            Map<String, Acted> latest = new HashMap<>();
            for (DeviceLine line : device.lines()) {
                Commit commit = line.event() == DeviceLine.Event.ACT ? commits.get(line.txn()) : null;
                Acted before =
                        commit == null ? null : latest.put(DeviceHistory.point(line.tuple()), new Acted(commit, line));
                if (commit != null && before != null && history.surelyBefore(commit, before.commit())) {
                    findings.add(
                            device.name() + " acted on an older commit after a newer one",
                            commit.attempt(),
                            before.commit().attempt(),
                            before.line(),
                            line);
                }
            }
        }
    }

    static void nothingBeforeCommit(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                Attempt attempt = part.commit().attempt();
                for (DeviceLine change : part.changes()) {
                    if (change.atUs() + history.slackUs() < attempt.decidedUs()) {
                        String early = Times.text(attempt.decidedUs() - change.atUs());
                        findings.add(device.name() + " changed " + early + " before the commit", change, attempt);
                    }
                }
            }
            for (DeviceLine stray : device.strays()) {
                if (history.attempt(stray.txn()) == null && !resumesPosition(history, device, stray)) {
                    findings.add(device.name() + " changed, and no decision asked for it", stray);
                }
            }
        }
    }

    static void nothingAfterAbort(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (DeviceLine stray : device.strays()) {
                Attempt attempt = history.attempt(stray.txn());
                if (attempt != null && !attempt.committed()) {
                    findings.add(device.name() + " changed for a transaction that did not commit", attempt, stray);
                }
            }
        }
    }

    /** A run without faults that ended before its limit did so because everything had settled. */
    private static boolean mayStillBePending(History history, CommittedPart part) {
        long limitUs = Times.micros(history.scenario().settings().duration().plus(Settings.SETTLING));
        boolean settled = !history.hadFaults()
                && history.endUs() < limitUs - Times.SECOND_US
                && part.commit().decidedUs() < history.closingUs();
        return !settled && !TimeBounds.isOverdue(history, part, history.endUs());
    }

    /** Whether this only drives an actuator to where its last command, or a snapshot since, has it. */
    private static boolean resumesPosition(History history, DeviceHistory device, DeviceLine act) {
        if (act.event() != DeviceLine.Event.ACT || act.number() != 0 || act.txn() != null) {
            return false;
        }
        if (device.wasClaimed(act.tuple())) {
            // PriorityArray judges every move of such an output.
            return true;
        }
        String point = DeviceHistory.point(act.tuple());
        Point spec = device.spec().point(point);
        Tuple position = spec == null || spec.initial() == null ? null : Tuple.point(point, spec.initial());
        for (DeviceLine line : device.lines().subList(0, DeviceHistory.countUpTo(device.lines(), act.atUs()))) {
            if (line.event() == DeviceLine.Event.ACT && history.attempt(line.txn()) != null) {
                position = DeviceHistory.point(line.tuple()).equals(point) ? line.tuple() : position;
            }
            for (Entry entry : line.held()) {
                position = DeviceHistory.point(entry.tuple()).equals(point) ? entry.tuple() : position;
            }
        }
        return Objects.equals(position, act.tuple());
    }
}
