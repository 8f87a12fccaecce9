package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.record.BadRecordException;
import org.rouse.record.DeviceLine;
import org.rouse.record.Op;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Part;

/**
 * An output stands at its highest hold, or else at its base value. A timed hold lasts its time, and ends at a boot. A
 * snapshot has the holds that have no time. It plays each device's lines forward, with the priorities of the commits.
 */
final class PriorityArray {
    /** For waking and writing flash. */
    private static final long MARGIN_US = 250_000;

    private static final long WAKING_US = 2_000;
    private static final long DRIFT_ONE_IN = 10_000;

    private record Hold(Op op, DeviceLine since) {
        long lastsUs() {
            return requireNonNull(op.claim()).lastsUs();
        }

        long slackUs() {
            return MARGIN_US + lastsUs() / DRIFT_ONE_IN;
        }
    }

    private final History history;
    private final DeviceHistory device;
    private final String point;
    private final Findings findings;
    /** Most urgent first. */
    private final TreeMap<Priority, Hold> holds = new TreeMap<>();

    private @Nullable Tuple base;
    private @Nullable Tuple position;
    private @Nullable DeviceLine changed;
    private long bootedUs = Long.MIN_VALUE;
    private boolean running = true;

    private PriorityArray(History history, DeviceHistory device, Point point, Findings findings) {
        this.history = history;
        this.device = device;
        this.point = point.name();
        this.findings = findings;
        base = point.initial() == null ? null : Tuple.point(point.name(), point.initial());
        position = base;
    }

    static void check(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (Point point : device.spec().points()) {
                if (device.wasClaimed(new Tuple(List.of(Value.of(point.name()))))) {
                    new PriorityArray(history, device, point, findings).play();
                }
            }
        }
        history.commits().forEach(commit -> checkPriorities(history, commit, findings));
    }

    private static void checkPriorities(History history, Commit commit, Findings findings) {
        Rule rule = history.rule(commit.attempt().rule());
        for (Op op : commit.attempt().ops()) {
            if (op.claim() != null
                    && (rule != null
                            ? rule.priority() != priority(op)
                            : commit.attempt().key() != null
                                    && history.scenario().requests().stream()
                                            .noneMatch(request -> request.key()
                                                            .equals(commit.attempt()
                                                                    .key())
                                                    && request.priority() == priority(op)))) {
                findings.add(
                        "a hold or release on " + op.bag() + " has another priority than its transaction",
                        commit.attempt());
            }
        }
    }

    private void play() {
        for (DeviceLine line : device.lines()) {
            standsRightAt(line.atUs());
            switch (line.event()) {
                case OFF -> running = false;
                case WIPE -> {
                    holds.clear();
                    base = null;
                }
                case BOOT -> {
                    running = true;
                    bootedUs = line.atUs();
                    changed = line;
                }
                case RESTORE -> restore(line);
                default -> {
                    if (DeviceHistory.point(line.tuple()).equals(point)) {
                        change(line);
                    }
                }
            }
        }
        standsRightAt(history.endUs());
    }

    private void change(DeviceLine line) {
        changed = line;
        Op claim = device.claim(line.id());
        switch (line.event()) {
            case HOLD, RELEASE -> {
                if (claim != null) {
                    holds.compute(
                            priority(claim),
                            (level, old) -> claim.verb() == Op.Verb.HOLD ? new Hold(claim, line) : null);
                }
            }
            case LAPSE -> lapse(line, claim == null ? null : holds.remove(priority(claim)));
            case BASE -> {
                base = line.tuple();
                if (holds.isEmpty()) {
                    findings.add(device.name() + " did not act on a put although nothing held " + point, line);
                }
            }
            case ACT -> act(line);
            default -> {}
        }
    }

    private void act(DeviceLine line) {
        position = line.tuple();
        if (isOwnPut(line)) {
            base = line.tuple();
        }
        if (!Objects.equals(position, due())) {
            findings.add(device.name() + " moved to " + position + " in place of " + due(), line);
        }
    }

    private boolean isOwnPut(DeviceLine act) {
        Part part = act.txn() == null ? null : history.part(act.txn(), device.name());
        return part != null && part.ops().stream().anyMatch(op -> op.verb() == Op.Verb.PUT && op.id() == act.id());
    }

    private void lapse(DeviceLine line, @Nullable Hold hold) {
        if (hold == null || hold.op.id() != line.id() || hold.lastsUs() == 0) {
            findings.add(device.name() + " ended a hold that had no time or was not in force", line);
        } else if (!outlivedABoot(hold) && line.atUs() < hold.since.atUs() + hold.lastsUs() - hold.slackUs()) {
            findings.add(device.name() + " ended a timed hold early", hold.since, line);
        }
    }

    private void restore(DeviceLine line) {
        changed = line;
        holds.clear();
        for (Part part :
                device.parts().stream().sorted(comparingLong(Part::number)).toList()) {
            for (Op op : part.number() < line.number() ? part.ops() : List.<Op>of()) {
                if (op.claim() != null && DeviceHistory.point(op.tuple()).equals(point)) {
                    boolean stays = op.verb() == Op.Verb.HOLD && op.claim().lastsUs() == 0;
                    holds.compute(priority(op), (level, old) -> stays ? new Hold(op, line) : null);
                }
            }
        }
        Set<Long> restored = new HashSet<>();
        for (Entry entry : line.held()) {
            if (DeviceHistory.point(entry.tuple()).equals(point)) {
                if (device.claim(entry.id()) == null) {
                    base = entry.tuple();
                } else {
                    restored.add(entry.id());
                }
            }
        }
        if (!restored.equals(holds.values().stream().map(hold -> hold.op.id()).collect(toSet()))) {
            findings.add(
                    "the snapshot of " + device.name() + " has other holds on " + point + " than were in force", line);
        }
    }

    private void standsRightAt(long atUs) {
        if (!running || base == null) {
            return;
        }
        if (changed != null && atUs > changed.atUs() + MARGIN_US && !Objects.equals(position, due())) {
            findings.add(device.name() + " stayed at " + position + " in place of " + due(), changed);
            changed = null;
        }
        for (Hold hold : holds.values()) {
            long endUs = outlivedABoot(hold) ? bootedUs : hold.since.atUs() + hold.lastsUs();
            if (hold.lastsUs() > 0 && atUs > endUs + hold.slackUs()) {
                findings.add(device.name() + " kept a timed hold past its time", hold.since);
                running = false;
            }
        }
    }

    /** A part that reached flash as the power went is logged as the device wakes again, before it could hear a frame. */
    private boolean outlivedABoot(Hold hold) {
        return hold.since.atUs() <= bootedUs + WAKING_US + history.slackUs();
    }

    private @Nullable Tuple due() {
        return holds.isEmpty() ? base : holds.firstEntry().getValue().op.tuple();
    }

    private static Priority priority(Op op) {
        String word = requireNonNull(op.claim()).priority();
        return Arrays.stream(Priority.values())
                .filter(priority -> priority.name().equalsIgnoreCase(word))
                .findFirst()
                .orElseThrow(() ->
                        new BadRecordException("transactions.jsonl: " + Names.quoted(word) + " is not a priority"));
    }
}
