package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.HoldStack.Hold;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.OwedAtAJoin;
import org.rouse.verification.history.OwedAtAJoin.Decided;
import org.rouse.verification.history.TimedStage;
import org.rouse.verification.history.Times;

/**
 * An output stands at its highest hold, or else at its base value, and only its owner or its time ends a hold. A brief hold
 * also ends at a boot or a wipe. It plays each device's lines forward, with the priorities and owners of the commits.
 */
final class PriorityArray {
    /** For waking and writing flash. */
    private static final long MARGIN_US = 250_000;

    private static final long WAKING_US = 2_000;
    private static final long DRIFT_ONE_IN = 10_000;

    /** How long the shard may take to end a long hold on a device that has lost count of its time. */
    private static final long SHARD_ENDS_WITHIN_US = 30_000_000;

    /** The time in which a part has to be shown as applied. */
    private static final long HEARD_WITHIN_US = 5_000_000;

    /** A device writes down what is left of a long hold so often. */
    private static final int NOTES_A_HOLD = 20;

    private static final long LONGEST_UNNOTED_US = 300_000_000;

    private final History history;
    private final DeviceHistory device;
    private final String point;
    private final Findings findings;
    private final HoldStack holds = new HoldStack();
    private final Map<Priority, Set<String>> ownerless = new EnumMap<>(Priority.class);

    private final Map<Long, Long> tookEffectUs = new HashMap<>();

    /** For each hold that counts from its stage's start, the earliest that this can be. {@link HeldTogether} judges when it lapses. */
    private final Map<Long, Long> sharedStartsUs = new HashMap<>();
    /** For each hold, the most of its time that the device's power cuts can have made it miss. */
    private final Map<Long, Long> uncountedUs = new HashMap<>();

    /** The output's holds and releases by their ids, in the order of their numbers. */
    private final Map<Long, Decided> decided = new LinkedHashMap<>();

    private long offUs;
    private @Nullable Tuple base;
    private @Nullable Tuple position;
    private @Nullable DeviceLine changed;
    private long bootedUs = Long.MIN_VALUE;
    private long redoneUs = Long.MIN_VALUE;
    private boolean running = true;

    private PriorityArray(History history, DeviceHistory device, Point point, Findings findings) {
        this.history = history;
        this.device = device;
        this.point = point.name();
        this.findings = findings;
        base = point.initial() == null ? null : Tuple.point(point.name(), point.initial());
        position = base;
        Stream.concat(
                        device.parts().stream()
                                .flatMap(part -> part.ops().stream().map(op -> new Decided(op, part.commit()))),
                        device.snapshotHolds().stream())
                .filter(each -> each.op().claim() != null
                        && DeviceHistory.point(each.op().tuple()).equals(this.point))
                .sorted(comparingLong(each -> each.op().number()))
                .forEach(each -> decided.put(each.op().id(), each));
    }

    private void noteSharedStarts() {
        for (CommittedPart part : device.parts()) {
            TimedStage stage = history.sharedStage(part);
            if (stage != null) {
                part.ops().stream()
                        .filter(TimedStage::isTimed)
                        .forEach(op -> sharedStartsUs.put(op.id(), stage.earliestUs()));
            }
        }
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
        for (RecordedOp op : commit.attempt().ops()) {
            if (op.claim() != null
                    && !op.preempts()
                    && (rule != null
                            ? rule.priority() != HoldStack.priority(op)
                            : commit.attempt().key() != null
                                    && history.scenario().requests().stream()
                                            .noneMatch(request -> request.key()
                                                            .equals(commit.attempt()
                                                                    .key())
                                                    && request.priority() == HoldStack.priority(op)))) {
                findings.add(
                        "a hold or release on " + op.bag() + " has another priority than its transaction",
                        commit.attempt());
            }
        }
    }

    private void play() {
        noteSharedStarts();
        for (DeviceLine line : device.lines()) {
            standsRightAt(line.atUs());
            switch (line.event()) {
                case OFF -> {
                    running = false;
                    offUs = line.atUs();
                }
                case WIPE -> {
                    holds.all().clear();
                    base = null;
                }
                case BOOT -> {
                    running = true;
                    for (Hold hold : holds.all()) {
                        long lostUs = line.atUs()
                                - Math.max(offUs, hold.appliedUs())
                                + Math.min(hold.lastsUs() / NOTES_A_HOLD, LONGEST_UNNOTED_US);
                        uncountedUs.merge(hold.op().id(), lostUs + MARGIN_US, Long::sum);
                    }
                    bootedUs = line.atUs();
                    changed = line;
                }
                case REDO -> redoneUs = line.atUs();
                case RESTORE -> {
                    if (!Mismatches.onlyParks(history, device, line)) {
                        restore(line);
                    }
                }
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
        RecordedOp claim = device.claim(line.id());
        switch (line.event()) {
            case HOLD, RELEASE -> {
                if (claim != null) {
                    claim(line, claim);
                }
            }
            case DROP -> {
                if (claim != null) {
                    claim(line, claim);
                    holds.remove(line.id());
                }
            }
            case LAPSE -> lapse(line, holds.remove(line.id()));
            case BASE -> {
                base = line.tuple();
                if (holds.all().isEmpty()) {
                    findings.add(device.name() + " did not act on a put although nothing held " + point, line);
                }
            }
            case ACT -> act(line);
            default -> {}
        }
    }

    private void claim(DeviceLine line, RecordedOp claim) {
        CommittedPart part = line.txn() == null ? null : history.part(line.txn(), device.name());
        long decidedUs = part == null ? line.atUs() : part.commit().decidedUs();
        List<Hold> ended = holds.claim(claim, firstInForceUs(claim, line), line.atUs());
        if (part != null && requireNonNull(claim.claim()).owner().isEmpty()) {
            claimWithoutOwner(claim, part.commit().attempt());
        }
        if (part != null
                && Owners.TIME_IS_UP.equals(part.commit().attempt().rule())
                && (claim.verb() != RecordedOp.Verb.RELEASE
                        || ended.stream().anyMatch(hold -> !mayBeEndedByTheShard(hold, decidedUs)))) {
            findings.add(
                    "the shard ended a hold on " + device.name() + " whose time was not up",
                    part.commit().attempt());
        }
    }

    private boolean mayBeEndedByTheShard(Hold hold, long atUs) {
        return (hold.isLong() && mayBeOver(hold, atUs))
                || isEndedBySafety(
                        requireNonNull(decided.get(hold.op().id())),
                        new OwedAtAJoin(history.commits(), device.name(), atUs));
    }

    private long firstInForceUs(RecordedOp claim, DeviceLine line) {
        return tookEffectUs.computeIfAbsent(claim.id(), any -> line.atUs());
    }

    /** In a record from before holds had owners, one release ended the holds of all the rules of its priority. */
    private void claimWithoutOwner(RecordedOp claim, Attempt attempt) {
        Set<String> holders = ownerless.computeIfAbsent(HoldStack.priority(claim), any -> new TreeSet<>());
        if (claim.verb() == RecordedOp.Verb.RELEASE) {
            if (holders.size() > 1) {
                findings.add("one release ended the holds of " + holders + " on " + device.name(), attempt);
            }
            holders.clear();
        } else if (requireNonNull(claim.claim()).lastsUs() == 0) {
            holders.add(Objects.requireNonNullElse(attempt.rule(), Owners.CLIENT));
        }
    }

    private void act(DeviceLine line) {
        position = line.tuple();
        if (isOwnPut(line)) {
            base = line.tuple();
        } else if (holds.all().isEmpty() && base != null && device.restOf(base) != null) {
            // A momentary command is given once, so its output falls back to rest.
            base = device.restOf(base);
        }
        Hold top = holds.top();
        if (!Objects.equals(position, due())) {
            findings.add(
                    device.name() + " moved to " + position + " in place of " + due()
                            + (top == null ? "" : ", though " + Names.quoted(top.owner()) + " had not ended its hold"),
                    line);
        }
    }

    private boolean isOwnPut(DeviceLine act) {
        CommittedPart part = act.txn() == null ? null : history.part(act.txn(), device.name());
        return part != null
                && part.ops().stream().anyMatch(op -> op.verb() == RecordedOp.Verb.PUT && op.id() == act.id());
    }

    private void lapse(DeviceLine line, @Nullable Hold hold) {
        if (hold == null || hold.lastsUs() == 0) {
            findings.add(device.name() + " ended a hold that had no time or was not in force", line);
        } else if (!(outlivedABoot(hold) && mayEndAtABoot(hold))
                && !sharedStartsUs.containsKey(hold.op().id())
                && line.atUs() < hold.sinceUs() + hold.lastsUs() - slackUs(hold)) {
            findings.add(device.name() + " ended a timed hold early", line);
        }
    }

    private void restore(DeviceLine line) {
        changed = line;
        holds.all().clear();
        uncountedUs.clear();
        for (Decided each : decided.values()) {
            if (each.op().number() < line.number()) {
                holds.claim(each.op(), tookEffectUs.getOrDefault(each.op().id(), line.atUs()), line.atUs());
            }
        }
        Set<Long> restored = new HashSet<>();
        for (Entry entry : line.held()) {
            if (DeviceHistory.point(entry.tuple()).equals(point)) {
                if (device.claim(entry.id()) == null) {
                    base = entry.tuple();
                } else {
                    restored.add(entry.id());
                    tookEffectUs.putIfAbsent(entry.id(), line.atUs());
                }
            }
        }
        holds.all()
                .removeIf(hold -> hold.isBrief()
                        || device.restOf(hold.op().tuple()) != null
                        || (hold.isLong()
                                && !restored.contains(hold.op().id())
                                && (mayEndAtABoot(hold) || mayBeOver(hold, line.atUs()))));
        OwedAtAJoin owed = new OwedAtAJoin(history.commits(), device.name(), line.atUs());
        for (Hold hold : List.copyOf(holds.all())) {
            Decided made = requireNonNull(decided.get(hold.op().id()));
            if (restored.contains(hold.op().id())) {
                judgeComingBack(made, owed, line);
            } else if (owed.replaces(made, line.atUs()) || isEndedBySafety(made, owed)) {
                holds.remove(hold.op().id());
            }
        }
        if (!restored.equals(holds.all().stream().map(hold -> hold.op().id()).collect(toSet()))) {
            findings.add(
                    "the snapshot of " + device.name() + " has other holds on " + point + " than were in force", line);
        }
    }

    /** The join may have been logged at any time since the wipe. An interlock can keep a release back. */
    private void judgeComingBack(Decided hold, OwedAtAJoin owed, DeviceLine restore) {
        if (device.wipes().stream()
                        .anyMatch(wipe ->
                                wipe.atUs() <= restore.atUs() && owed.replaces(hold, wipe.atUs() - history.slackUs()))
                && history.scenario().site().interlocks().stream()
                        .noneMatch(interlock -> interlock.devices().contains(device.name()))) {
            findings.add("the snapshot of " + device.name() + " gave back a released hold on " + point, restore);
        }
    }

    private boolean isEndedBySafety(Decided hold, OwedAtAJoin owed) {
        return HoldStack.priority(hold.op()) != Priority.SAFETY
                && owed.hasPutOver(
                        hold.op(),
                        commit -> !history.surelyBefore(commit, hold.commit())
                                && new Sources(history).priority(commit) == Priority.SAFETY);
    }

    private void standsRightAt(long atUs) {
        if (!running || base == null) {
            return;
        }
        if (changed != null && atUs > changed.atUs() + MARGIN_US && !Objects.equals(position, due())) {
            findings.add(device.name() + " stayed at " + position + " in place of " + due(), changed);
            changed = null;
        }
        for (Hold hold : holds.all()) {
            if (hold.lastsUs() > 0 && isOverdue(hold, atUs)) {
                findings.add(device.name() + " kept the timed hold " + hold.op().tuple() + " past its time", changed);
                running = false;
            }
        }
    }

    private boolean isOverdue(Hold hold, long atUs) {
        long fromUs = outlivedABoot(hold) ? bootedUs : hold.appliedUs();
        if (atUs > fromUs + (hold.isBrief() && outlivedABoot(hold) ? 0 : hold.lastsUs()) + slackUs(hold)) {
            return true;
        }
        if (!hold.isLong()) {
            return false;
        }
        if (atUs
                > hold.appliedUs()
                        + hold.lastsUs()
                        + uncountedUs.getOrDefault(hold.op().id(), 0L)
                        + slackUs(hold)) {
            return true;
        }
        // The shard has to hear that the hold is in force, count its time while it has a majority, and then release it.
        long withinUs = SHARD_ENDS_WITHIN_US + 3 * Times.micros(device.spec().wakePeriod());
        long heardUs = history.outages().of(device).firstGapUs(hold.sinceUs(), HEARD_WITHIN_US);
        long dueUs = heardUs + hold.lastsUs() + history.outages().ofShards().totalUs(heardUs, atUs);
        return atUs > dueUs && history.outages().preventing(List.of(device)).longestGapUs(dueUs, atUs) > withinUs;
    }

    private boolean mayBeOver(Hold hold, long atUs) {
        return atUs
                >= sharedStartsUs.getOrDefault(hold.op().id(), hold.sinceUs())
                        + hold.lastsUs()
                        - slackUs(hold)
                        - history.slackUs();
    }

    /** In a record from before holds had owners, a boot or a wipe ended every timed hold. */
    private static boolean mayEndAtABoot(Hold hold) {
        return hold.isBrief() || hold.owner().isEmpty();
    }

    /** A part that reached flash as the power went is logged as the device wakes again, before it could hear a frame, or at its {@code redo}. */
    private boolean outlivedABoot(Hold hold) {
        return hold.appliedUs() <= bootedUs + WAKING_US + history.slackUs()
                || (redoneUs <= hold.appliedUs() + history.slackUs()
                        && hold.appliedUs() <= redoneUs + history.slackUs());
    }

    private static long slackUs(Hold hold) {
        return MARGIN_US + hold.lastsUs() / DRIFT_ONE_IN;
    }

    private @Nullable Tuple due() {
        Hold top = holds.top();
        return top == null ? base : top.op().tuple();
    }
}
