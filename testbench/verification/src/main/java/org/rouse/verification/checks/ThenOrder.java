package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Limits;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * What stands after {@code then} was voted on, and is carried out once, soon after every earlier stage is applied and
 * never before. Only a later commit on the same place supersedes it, only when it may, and that is recorded. If that leaves another
 * value, what depends on it waits for a person. Follow-ups are commits like any other, so the other checks judge the rest.
 */
final class ThenOrder {
    static final String SUPERSEDED = "superseded";

    private static final long KEPT_US = 25 * Times.SECOND_US;
    private static final long PATIENCE_US = 10 * Times.SECOND_US;
    private static final long PATIENCE_AFTER_FAULTS_US = 45 * Times.SECOND_US;

    /** A write that a commit made, and the commit and number with which it was first decided. */
    private record Write(Commit commit, RecordedOp op, Commit origin, double decidedUnder) {}

    /** An op after {@code then}, and what became of it. */
    private record Fate(
            RecordedOp op,
            @Nullable Write carried,
            @Nullable Write superseder) {}

    /** A stage stands still from the commit that countered one of its commands until the alarm is acknowledged. */
    private record Halt(Write counter, long untilUs) {
        long fromUs() {
            return counter.commit.decidedUs();
        }
    }

    private final History history;
    private final Findings findings;
    private final DroppedParts dropped;
    private final ReplayedPlant plant;
    private final Sources sources;
    private final Map<Attempt.Stage, List<Attempt>> failures = new HashMap<>();
    private final Map<String, Commit> origins = new HashMap<>();
    private final Set<List<String>> lockers = new HashSet<>();
    private final List<Commit> leavers;
    private final Set<String> spent = new HashSet<>();

    /** When all the stages before each were over. */
    private final Map<Attempt.Stage, Long> opened = new HashMap<>();

    private ThenOrder(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        dropped = new DroppedParts(history);
        leavers = history.commits().stream().filter(Commit::leavesOut).toList();
        plant = new ReplayedPlant(history);
        sources = new Sources(history);
    }

    static void check(History history, Findings findings) {
        ThenOrder check = new ThenOrder(history, findings);
        List<Commit> staged = history.commits().stream()
                .filter(commit -> commit.promisedOps() > 0)
                .toList();
        staged.forEach(commit -> check.origins.put(commit.attempt().txn(), commit));
        history.record().transactions().forEach(check::file);
        for (DeviceHistory device : staged.isEmpty() ? List.<DeviceHistory>of() : history.devices()) {
            device.locks()
                    .forEach(lock -> check.lockers.add(
                            List.of(device.name(), String.valueOf(lock.taken().txn()))));
        }
        staged.forEach(check::follow);
        PutsArrive.check(history, staged, check.opened, findings);
    }

    private void file(Attempt attempt) {
        if ("budget".equals(attempt.reason()) && attempt.bag() != null) {
            spent.add(attempt.bag());
        }
        Attempt.Stage follows = attempt.follows();
        if (follows != null && follows.isDelivery()) {
            return;
        }
        if (follows != null && !origins.containsKey(follows.txn())) {
            findings.add(attempt.txn() + " follows something that is not a commit with then", attempt);
        } else if (follows != null && !attempt.committed()) {
            failures.computeIfAbsent(follows, any -> new ArrayList<>()).add(attempt);
        }
    }

    private void follow(Commit commit) {
        List<Write> unclaimed = new ArrayList<>();
        commit.followUps().stream()
                .filter(followUp ->
                        !history.isSent(commit, followUp.attempt().ops().get(0)))
                .forEach(followUp -> Stream.concat(
                                followUp.ops().stream(),
                                followUp.attempt().ops().stream().filter(RecordedOp::isOwed))
                        .filter(op -> !op.preempts()
                                && (op.writes() || commit.course().proofs().isEmpty()))
                        .forEach(op -> unclaimed.add(write(followUp, op))));
        long overUs = commit.parts().stream()
                .mapToLong(part -> history.absences().passedUs(part.ops(), commit, appliedUs(part)))
                .reduce(commit.decidedUs(), Math::max);
        overUs = Math.max(overUs, overUs(commit, RecordedOp.TO_OTHER_SITE, commit.decidedUs(), unclaimed));
        for (int stage = 1; stage <= Limits.STAGES; stage++) {
            overUs = Math.max(overUs, arrivedUs(commit, stage - 1));
            opened.put(new Attempt.Stage(commit.attempt().txn(), stage), overUs);
            overUs = overUs(commit, stage, overUs, unclaimed);
        }
        overUs = commit.course().chosenUs(Proofs.WAY_OUT);
        for (int stage = Proofs.WAY_OUT; stage <= Proofs.WAY_OUT + Limits.STAGES; stage++) {
            overUs = overUs(commit, stage, overUs, unclaimed);
        }
        unclaimed.forEach(write -> findings.add(
                "a follow-up did to " + write.op.bag() + " what was not promised, or did it again",
                commit.attempt(),
                write.commit.attempt()));
    }

    /** Judges the stage's ops at the commit's own site, and returns when they were over. */
    private long overUs(Commit commit, int stage, long openUs, List<Write> unclaimed) {
        List<Fate> fates = new ArrayList<>();
        for (RecordedOp op : commit.attempt().ops()) {
            if (op.stage() == stage && op.writes() && commit.course().isChosen(stage) && !history.isSent(commit, op)) {
                Write carried = unclaimed.stream()
                        .filter(write -> carriesOut(write, op))
                        .findFirst()
                        .orElse(null);
                unclaimed.remove(carried);
                boolean isGivenUp = carried == null
                        && commit.course().givenUpUs(stage) < Spans.FOREVER_US
                        && !isToldSuperseded(commit, op);
                fates.add(new Fate(op, carried, isGivenUp ? null : superseder(commit, op, carried)));
            }
        }
        List<Halt> halts = stage == RecordedOp.TO_OTHER_SITE ? List.of() : halts(commit, fates);
        long overUs = openUs;
        for (Fate fate : fates) {
            overUs = Math.max(overUs, judge(commit, fate, openUs, halts));
        }
        return overUs;
    }

    /** When the last of the stage's puts at other sites had arrived. */
    private long arrivedUs(Commit commit, int stage) {
        return commit.attempt().ops().stream()
                .filter(op -> op.stage() > 0 && op.writtenStage() == stage && history.isSent(commit, op))
                .mapToLong(op -> commit.followUps().stream()
                        .filter(followUp ->
                                requireNonNull(followUp.attempt().follows()).number() == op.stage()
                                        && followUp.ops().stream()
                                                .anyMatch(put -> put.bag().equals(op.bag())))
                        .mapToLong(Commit::decidedUs)
                        .min()
                        .orElse(Spans.FOREVER_US))
                .reduce(commit.decidedUs(), Math::max);
    }

    /** Those of one stage, in the order in which they began. */
    private List<Halt> halts(Commit commit, List<Fate> stage) {
        List<Halt> halts = new ArrayList<>();
        for (Fate fate : stage) {
            Write counter = fate.superseder;
            if (counter != null && isCountered(commit, fate.op, counter) && haltsItsStage(commit, fate.op, stage)) {
                halts.add(new Halt(counter, acknowledgedUs(commit, counter)));
                if (dropped.surelyLacksAlarm(commit, counter.op.bag())
                        && history.outages().ofShards().longestGapUs(counter.commit.decidedUs(), history.endUs())
                                > PATIENCE_US) {
                    findings.add(
                            "a stage waits for an alarm about " + counter.op.bag() + " that was never raised",
                            commit.attempt());
                }
            }
        }
        halts.sort(comparingLong(Halt::fromUs));
        return halts;
    }

    private boolean haltsItsStage(Commit commit, RecordedOp op, List<Fate> stage) {
        boolean restCommandsADevice = stage.stream()
                .map(Fate::op)
                .filter(other -> history.device(other.bag()) != null)
                .anyMatch(
                        other -> !other.bag().equals(op.bag()) || !place(other).equals(place(op)));
        return !isSafety(commit) && (restCommandsADevice || !op.bag().startsWith(commit.home() + "/"));
    }

    private long acknowledgedUs(Commit commit, Write counter) {
        return dropped.acknowledgedUs(
                commit.attempt(), counter.op.bag(), counter.commit.decidedUs() - history.slackUs());
    }

    /** Returns when the op was over. */
    private long judge(Commit commit, Fate fate, long openUs, List<Halt> halts) {
        RecordedOp op = fate.op;
        Write carried = fate.carried;
        Write superseder = fate.superseder;
        if (history.device(op.bag()) != null
                && op.leftOut() == null
                && !lockers.contains(List.of(op.bag(), commit.attempt().txn()))) {
            findings.add(op.bag() + " never voted on what was promised to it", commit.attempt());
        }
        if (superseder != null) {
            judgeSuperseded(commit, op, superseder, carried);
            long doneUs = history.absences().passedUs(List.of(op), superseder.commit, appliedUs(superseder));
            return isCountered(commit, op, superseder) ? Math.max(doneUs, acknowledgedUs(commit, superseder)) : doneUs;
        }
        if (carried != null && carried.commit.decidedUs() + history.slackUs() < openUs) {
            findings.add(
                    op.bag() + " got its part before the earlier stages were applied",
                    commit.attempt(),
                    carried.commit.attempt());
        }
        if (carried != null) {
            judgeHalted(commit, carried, halts);
        }
        long untilUs = carried == null
                ? Math.min(history.endUs(), commit.course().givenUpUs(op.stage()))
                : carried.commit.decidedUs();
        if (isLateBetween(halts, commit, op, Math.max(openUs, commit.course().chosenUs(op.stage())), untilUs)) {
            findings.add(op.bag() + " waited long after the earlier stages were applied", commit.attempt());
        }
        return carried == null
                ? Spans.FOREVER_US
                : history.absences().passedUs(List.of(op), carried.commit, appliedUs(carried));
    }

    private void judgeHalted(Commit commit, Write carried, List<Halt> halts) {
        for (Halt halt : halts) {
            if (history.surelyBefore(halt.counter.commit, carried.commit)
                    && carried.commit.decidedUs() + history.slackUs() < halt.untilUs) {
                findings.add(
                        carried.op.bag() + " got its part without the superseded one on " + halt.counter.op.bag()
                                + ", and nobody had acknowledged that",
                        commit.attempt(),
                        halt.counter.commit.attempt(),
                        carried.commit.attempt());
            }
        }
    }

    /** A halt excuses only the time that it lasts. */
    private boolean isLateBetween(List<Halt> halts, Commit commit, RecordedOp op, long openUs, long untilUs) {
        long freeUs = openUs;
        for (Halt halt : halts) {
            if (isLate(commit, op, freeUs, Math.min(halt.fromUs(), untilUs))) {
                return true;
            }
            freeUs = Math.max(freeUs, halt.untilUs);
        }
        return isLate(commit, op, freeUs, untilUs);
    }

    /** Whether the op had its stage's last word on its place, and that got another value. Later stages then wait for a person. */
    private static boolean isCountered(Commit commit, RecordedOp op, Write superseder) {
        List<RecordedOp> ops = commit.attempt().ops();
        return !ReplayedPlant.isSame(op, superseder.op)
                && ops.subList(ops.indexOf(op) + 1, ops.size()).stream()
                        .noneMatch(later -> later.stage() == op.stage()
                                && later.bag().equals(op.bag())
                                && place(later).equals(place(op)));
    }

    private boolean isToldSuperseded(Commit commit, RecordedOp op) {
        return failuresOf(commit, op)
                .anyMatch(told -> SUPERSEDED.equals(told.reason()) && op.bag().equals(told.bag()));
    }

    private void judgeSuperseded(Commit commit, RecordedOp op, Write superseder, @Nullable Write carried) {
        Attempt later = superseder.commit.attempt();
        if (carried != null) {
            findings.add(
                    "a part that waited undid a later commit on " + op.bag(),
                    commit.attempt(),
                    later,
                    carried.commit.attempt());
        }
        if (superseder.origin.decidedUs() + history.slackUs() + Times.SECOND_US < commit.decidedUs() + KEPT_US
                && (!commit.course().awaitsAProof(op.stage())
                        || superseder.origin.begunUs() > commit.course().chosenUs(op.stage()) + history.slackUs())
                && (isSafety(commit) || !isSafety(superseder.origin))) {
            findings.add(
                    "a part on " + op.bag() + " was superseded while it still kept its point", commit.attempt(), later);
        }
        if (carried == null
                && history.outages().ofShards().longestGapUs(later.decidedUs(), history.endUs()) > PATIENCE_US
                && !isToldSuperseded(commit, op)) {
            findings.add(
                    "a part on " + op.bag() + " was superseded, and that is not recorded", commit.attempt(), later);
        }
    }

    /**
     * The last word on the op's place in the first part that was decided after it and reached the device before its follow-up. A command
     * that was left out counts too, if it has another value.
     */
    private @Nullable Write superseder(Commit commit, RecordedOp op, @Nullable Write carried) {
        BagHistory bag = history.bag(op.bag());
        if (bag == null || bag.device() == null || bag.device().role(op.tuple()) != Point.Role.ACTUATOR) {
            return null;
        }
        double promised = turn(commit, op);
        double until = carried == null ? Double.MAX_VALUE : turn(carried.commit, carried.op);
        Stream<BagHistory.Use> leftOut = leavers.stream()
                .flatMap(leaver -> leaver.attempt().ops().stream().map(other -> new BagHistory.Use(leaver, other)))
                .filter(use -> sources.leavesOutAgainst(use, op));
        return Stream.concat(
                        bag.uses().stream()
                                .filter(use -> use.op().writes()
                                        && place(use.op()).equals(place(op))
                                        && !ReplayedPlant.repeats(use, op)),
                        leftOut)
                .filter(use -> turn(use.commit(), use.op()) > promised && turn(use.commit(), use.op()) < until)
                .filter(use -> !Owners.TIME_IS_UP.equals(use.commit().attempt().rule()))
                .map(use -> write(use.commit(), use.op()))
                .filter(write -> write.decidedUnder > promised)
                .reduce((earlier, later) ->
                        turn(later.commit, later.op) <= turn(earlier.commit, earlier.op) ? later : earlier)
                .orElse(null);
    }

    /** The op's place in its device's order. That is its part's number, and for one that was left out lies between two of those. */
    private double turn(Commit commit, RecordedOp op) {
        if (op.leftOut() == null) {
            return op.number();
        }
        return history.commits().subList(0, commit.index()).stream()
                        .flatMap(earlier -> earlier.attempt().ops().stream())
                        .filter(earlier -> earlier.bag().equals(op.bag()))
                        .mapToLong(RecordedOp::number)
                        .max()
                        .orElse(0)
                + (commit.index() + 1.0) / (history.commits().size() + 1);
    }

    /** A hold, an interlock or a device that refuses holds its whole stage up, but only for as long as it stands. */
    private boolean isLate(Commit commit, RecordedOp op, long openUs, long untilUs) {
        List<DeviceHistory> devices = commit.attempt().ops().stream()
                .map(each -> history.device(each.bag()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        long sleepUs = devices.stream()
                .mapToLong(device -> Times.micros(device.spec().wakePeriod()))
                .max()
                .orElse(0);
        long patienceUs = (history.hadFaults() ? PATIENCE_AFTER_FAULTS_US : PATIENCE_US) + 3 * sleepUs;
        Spans prevented = history.outages().preventing(devices);
        return openUs < untilUs
                && prevented.longestGapUs(openUs, untilUs) > patienceUs
                && !spent.contains(op.bag())
                && prevented.longestGapUs(lastRefusedUs(commit, op, openUs, untilUs), untilUs) > patienceUs;
    }

    /** The end of the last thing that can have made the stage's recorded refusals. A bag or a slot that is full may stay so. */
    private long lastRefusedUs(Commit commit, RecordedOp op, long openUs, long untilUs) {
        List<Attempt> refusals = failuresOf(commit, op)
                .filter(failure -> "nok".equals(failure.reason()))
                .toList();
        long lastUs = openUs;
        for (RecordedOp line :
                refusals.isEmpty() ? List.<RecordedOp>of() : commit.attempt().ops()) {
            if (line.stage() == op.stage() && (plant.isCommand(line) || line.claim() != null)) {
                lastUs = Math.max(lastUs, plant.lastHinderedUs(line, openUs, untilUs));
            } else if (line.stage() == op.stage()
                    && refusals.stream().anyMatch(refusal -> line.bag().equals(refusal.bag()))) {
                return untilUs;
            }
        }
        return lastUs;
    }

    private Stream<Attempt> failuresOf(Commit commit, RecordedOp op) {
        return failures.getOrDefault(new Attempt.Stage(commit.attempt().txn(), op.stage()), List.of()).stream();
    }

    private Write write(Commit commit, RecordedOp op) {
        Commit origin = commit.origin();
        double under = origin.attempt().ops().stream()
                .filter(first -> first.bag().equals(op.bag()))
                .mapToDouble(first -> turn(origin, first))
                .findFirst()
                .orElse(0);
        return new Write(commit, op, origin, under);
    }

    private boolean isSafety(Commit commit) {
        Rule rule = history.rule(commit.attempt().rule());
        return rule != null
                ? rule.priority() == Priority.SAFETY
                : history.scenario().requests().stream()
                        .anyMatch(request ->
                                request.key().equals(commit.attempt().key()) && request.priority() == Priority.SAFETY);
    }

    private long appliedUs(Write write) {
        CommittedPart part = history.part(write.commit.attempt().txn(), write.op.bag());
        return part == null ? write.commit.decidedUs() : appliedUs(part);
    }

    private long appliedUs(CommittedPart part) {
        if (dropped.has(part)) {
            return dropped.acknowledgedUs(part);
        }
        return part.applied() ? part.appliedUs() : Spans.FOREVER_US;
    }

    private static boolean carriesOut(Write write, RecordedOp promised) {
        return requireNonNull(write.commit.attempt().follows()).number() == promised.stage()
                && write.op.verb() == promised.verb()
                && write.op.bag().equals(promised.bag())
                && Objects.equals(write.op.tuple(), promised.tuple())
                && Objects.equals(write.op.claim(), promised.claim());
    }

    private static List<String> place(RecordedOp op) {
        return List.of(
                DeviceHistory.point(op.tuple()),
                op.claim() == null
                        ? ""
                        : op.claim().priority() + " " + op.claim().owner());
    }
}
