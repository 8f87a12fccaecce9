package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Value;

/**
 * One attempt, with one id and one recorded result.
 *
 * <pre>
 * waiting, holding nothing  <-->  a round  -->  committed
 *         \_________________________\_________>  aborted or refused
 * </pre>
 *
 * <p>A round that has to give way, or finds a tuple missing or a device silent, lets everything go and is followed by
 * another, so only the transaction's own lines and devices can abort it before its deadline.
 */
public final class HomeTransaction {
    private static final long POLL_OTHER_SHARD_US = 50_000;
    private static final long POLL_DEVICE_US = 1_000_000;
    private static final long POLL_BREAKER_US = 350_000;
    private static final long POLL_LARGE_BAG_US = 100_000;

    final TxnId id;
    final Work work;
    final Caution caution;
    private final Home home;
    private final Tenure tenure;
    private final AttemptFacts facts;
    private final Standing standing;
    private final long begunUs;
    // It is a field because Wakeups removes a task by its identity.
    @SuppressWarnings("UnnecessaryLambda")
    private final Runnable wake = () -> wake(true);

    final Backtracking backtracking = new Backtracking();

    /** The course of the latest round, and the one that the next round alone takes in place of the first. */
    private Program course;

    private @Nullable Program nextCourse;

    /** What the latest trial found, for the course that it let pass. */
    private Map<String, Value> found = Map.of();

    private List<String> sent = List.of();
    private @Nullable Round round;
    private int rounds;
    private boolean reachedDevices;
    private boolean wasMeeting;
    private boolean wasHeld;
    private boolean met;
    private boolean passedDryRound;
    /** Set once a round has met a fault. Only then are counters held while devices vote, to find out whether it stands. */
    private boolean bindsAsWritten;

    private boolean ended;
    private boolean worthRecording;
    private Progress obstacle = Progress.newBuilder()
            .setReason(Reason.DEADLINE)
            .setDetail("it never had its turn")
            .build();
    private List<String> watched = List.of();
    private Loop.@Nullable Timer poll;
    private Loop.Timer deadline;
    private long deadlineUs;
    /** The firings of the same rule just before and after this one, which commit in that order. */
    private @Nullable HomeTransaction previous;

    private @Nullable HomeTransaction next;

    HomeTransaction(Home home, TxnId id, Work work, @Nullable HomeTransaction previous) {
        this.home = home;
        this.tenure = home.tenure;
        this.id = id;
        this.work = work;
        course = work.program();
        caution = new Caution(home.lateFailures, work);
        this.previous = previous;
        facts = new AttemptFacts(tenure, id, work);
        begunUs = tenure.steadyUs();
        standing = new Standing(work.owner().ranksFirst() ? 0 : work.sinceWallUs(), work.urgency(), id);
        deadline = tenure.agenda().after(work.deadline().toNanos() / 1000, own(this::expire));
        deadlineUs = tenure.steadyUs() + work.deadline().toNanos() / 1000;
        if (previous != null) {
            previous.next = this;
        }
    }

    /** The tuples that it will take in {@code when}, or null if it is not bound at present. */
    public @Nullable List<Effect> takes() {
        return round != null ? round.takes() : null;
    }

    public boolean reachedDevices() {
        return reachedDevices;
    }

    /** Whether it has waited out its deadline and woken nobody. That was as good as a pause, and cost no battery anything. */
    boolean onlyWaited() {
        return !reachedDevices && leftUs() == 0;
    }

    /** What it waits for while it holds nothing, in words. Null during a round, or a meeting with devices that is in time. */
    public @Nullable String holdup() {
        return round != null || obstacle.getPatienceMs() > 0
                ? null
                : facts.blamed(obstacle) + ": " + obstacle.getDetail();
    }

    /** Whether it is a hold that it waits for, while it holds nothing. */
    public boolean waitsForAHold() {
        return holdup() != null && obstacle.getHeld();
    }

    /** Its match is over. It leaves no record if it never got as far as its actions. */
    public void cancel(String why) {
        if (ended) {
            return;
        }
        if (!worthRecording) {
            finish(null);
        } else if (round == null && obstacle.getReason() == Reason.UNREACHABLE) {
            abort(obstacle);
        } else {
            abort(Progress.newBuilder().setReason(Reason.NOK).setDetail(why).build());
        }
    }

    /** Aborts a client's transaction, which always has a record. */
    public void withdraw(String why) {
        worthRecording = true;
        cancel(why);
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Whether it can go on although this variable of its match has a new value. */
    public boolean outlasts(String variable) {
        return sent.contains(variable);
    }

    /** What its match has bound, less what each round of this script binds afresh. */
    Map<String, Value> bindingsFor(Script script) {
        sent = script.sent();
        if (sent.isEmpty() && found.isEmpty()) {
            return work.pinned();
        }
        Map<String, Value> kept = new LinkedHashMap<>(found);
        kept.putAll(work.pinned());
        sent.forEach(kept::remove);
        return kept;
    }

    /** The task, with this transaction to blame for an error in it. */
    Runnable own(Runnable task) {
        return () -> tenure.agenda().actFor(work::culprit, task);
    }

    void start() {
        tenure.agenda().start(rank(), own(this::beginRound));
    }

    @Nullable
    Round round() {
        return round;
    }

    Rank rank() {
        return standing.rank();
    }

    Progress obstacle() {
        return round != null ? round.waitingFor(obstacle) : obstacle;
    }

    /** Whether a hold has stopped one of its rounds. */
    boolean wasHeld() {
        return wasHeld;
    }

    /** Null unless a hold has kept it, or its rule, waiting. */
    @Nullable
    HeldUp heldUp() {
        return wasHeld && !work.isRule()
                ? HeldUp.newBuilder().setSinceSteadyUs(begunUs).build()
                : work.owner().heldUp();
    }

    /** A request goes into the log, or the next leader would start it afresh as one that has never waited. */
    private void keptWaiting() {
        wasHeld = true;
        work.owner().keptWaiting();
        if (!work.isRule()) {
            announce();
        }
    }

    int clusterVersion() {
        return tenure.clusterVersion();
    }

    long leftUs() {
        return Math.max(0, deadlineUs - tenure.steadyUs());
    }

    boolean isFirstInLine() {
        return previous == null;
    }

    /** Every line can be met. If that gives it its head start back it begins again, since a branch keeps the rank that it came with. */
    boolean regainsHeadStart() {
        if (!standing.cameUnstuck(tenure.loop().wallUs())) {
            return false;
        }
        repeatRound();
        return true;
    }

    /** At once, or those that have queued for its tuples would take them first. */
    void repeatRound() {
        nextCourse = course;
        endRound();
        beginRound();
    }

    /** Every early line is bound, and the devices are about to be asked. */
    void voting(boolean hasDevices) {
        worthRecording = true;
        home.meetings.used(work);
        if (wasMeeting && !met && work.isRule()) {
            met = true;
            setDeadline(work.deadline().toNanos() / 1000);
        }
        if (hasDevices && !reachedDevices) {
            reachedDevices = true;
            announce();
        }
        if (next != null) {
            next.start();
        }
        work.owner().bindingChanged();
    }

    void announce() {
        worthRecording = true;
        facts.begun(() -> {
            if (round != null) {
                round.sendWhatWaitedForTheLog();
            }
        });
    }

    boolean isInTheLog() {
        return facts.isInTheLog();
    }

    /** The round cannot go on. {@code choices} are the steps before the one at fault whose other solutions might help. */
    void stopped(Script script, Progress why, int step, List<Integer> choices) {
        if (why.getBreakerOpen()) {
            caution.metAnOpenBreaker();
            nextCourse = course;
            endRound();
            start();
            return;
        }
        if (why.getHeld()) {
            keptWaiting();
        }
        boolean inWhen = step >= 0 && script.steps().get(step).when();
        worthRecording |= !inWhen || why.getStatus() == Progress.Status.UNREADY;
        caution.stopped(script, why, step, takes() != null);
        if (why.getStatus() == Progress.Status.LOST) {
            caution.lostARound(course);
        }
        if (why.getFailedRoundDiffers()) {
            caution.searchWasUndone(backtracking.refutations(), course, home.meanings::isDevice);
        } else if (why.getStatus() == Progress.Status.LOST
                && why.getReason() == Reason.NOK
                && home.meanings.isDevice(why.getBag())) {
            caution.readingUndidSearch(backtracking.refutations());
        }
        obstacle = course.trial && !inWhen && why.getStatus() == Progress.Status.UNMET ? obstacle : why;
        if (why.getStatus() == Progress.Status.FAILED) {
            if (step >= 0 && !course.trial && script.mayFaultOutOfOrder(step)) {
                bindsAsWritten = true;
                endRound();
                backtracking.reset();
                start();
            } else {
                abort(why);
            }
            return;
        }
        if (why.getStatus() == Progress.Status.UNMET && step >= 0 && !inWhen && (course.trial || !choices.isEmpty())) {
            backtracking.refuted(requireNonNull(round).refutation(step));
        }
        endRound();
        long pollUs = why.getStaysOpen()
                ? POLL_BREAKER_US
                : script.homeBags().contains(why.getBag()) ? POLL_DEVICE_US : POLL_OTHER_SHARD_US;
        if (why.getStatus() == Progress.Status.UNREADY && why.getLongSearch()) {
            nextCourse = course;
            awaitTurnToSearch();
        } else if (why.getStatus() == Progress.Status.UNREADY) {
            caution.waits();
            meet(script, why);
            await(List.of(why.getBag()), pollUs);
        } else if (why.getFailedRoundDiffers() && caution.keepsFindingDifferences()) {
            await(List.of(), POLL_OTHER_SHARD_US);
        } else if (why.getStatus() != Progress.Status.UNMET) {
            backtracking.rewind();
            start();
        } else if (backtracking.next(backtracking.isRetryingATrial() ? script.choicesBefore(step) : choices)) {
            nextCourse = course;
            start();
        } else if (course.fallback != null && !inWhen && (choices.isEmpty() || !course.trial)) {
            if (course.trial) {
                backtracking.foundTheIfFalse();
            }
            turnTo(course.fallback);
        } else if (why.getLongSearch()) {
            awaitTurnToSearch();
        } else {
            nextCourse = inWhen ? null : backtracking.backToTrial();
            if (nextCourse != null) {
                found = Map.of();
                start();
            } else {
                awaitTuples(script);
            }
        }
    }

    List<String> stills() {
        return caution.stills(course);
    }

    boolean isOnTrial() {
        return course.trial;
    }

    /** The round has met all the lines of a trial. */
    void passedTrial(Script script, Map<String, Value> values) {
        Round passed = requireNonNull(round);
        endRound();
        if (course.sequel == null) {
            awaitTuples(script);
        } else if (course.sequel.trial) {
            turnTo(course.sequel);
        } else {
            backtracking.leave(
                    course,
                    passed.choice(),
                    course.sequel.dependsOnChoices
                            ? script.choicesBefore(script.steps().size())
                            : List.of());
            found = values;
            nextCourse = course.sequel;
            start();
        }
    }

    void passedDryRound() {
        passedDryRound = true;
        repeatRound();
    }

    private void turnTo(Program other) {
        backtracking.reset();
        nextCourse = caution.inItsOrder(other);
        start();
    }

    private void awaitTuples(Script latest) {
        caution.waits();
        Script first = requireNonNullElse(work.program().script, latest);
        await(
                course == work.program()
                        ? first.homeBags()
                        : Stream.concat(first.homeBags().stream(), latest.homeBags().stream())
                                .distinct()
                                .toList(),
                first.otherBuildings().isEmpty() && latest.otherBuildings().isEmpty()
                        ? POLL_DEVICE_US
                        : POLL_OTHER_SHARD_US);
    }

    /** {@code vouched} has the values that it commits with, if they may differ from those that it began with. */
    void commit(List<Op> ops, int voteAgeMs, Decided owed, Map<String, Value> vouched) {
        Invariants.check(isFirstInLine(), "a rule's firings commit in order");
        if (!work.owner().stillWants()) {
            cancel("some of it is no longer wanted");
            return;
        }
        finish(facts.committed(ops, voteAgeMs, owed, vouched));
    }

    private void beginRound() {
        boolean afresh = nextCourse == null;
        Program wanted = requireNonNullElse(nextCourse, caution.firstCourse());
        nextCourse = null;
        if (ended || round != null) {
            return;
        }
        if (previous != null && previous.takes() == null) {
            home.turns.leave(this);
            return;
        }
        stopWaiting();
        if (previous != null) {
            standing.comeAfter(previous.rank());
        }
        course = wanted;
        if (afresh) {
            backtracking.rewind();
        }
        if (afresh || wanted == work.program()) {
            found = Map.of();
            backtracking.forgetTheIf();
            caution.takeWhatWasLeftOver();
        }
        NameResolver.Result meaning = home.meanings.lookUp(course);
        if (meaning instanceof NameResolver.Invalid invalid) {
            abort(Progress.newBuilder()
                    .setReason(Reason.INVALID)
                    .setBag(invalid.bag())
                    .setDetail(invalid.why())
                    .build());
        } else if (meaning instanceof NameResolver.Asked asked) {
            awaitShard(asked.building());
        } else {
            Script script = ((NameResolver.Known) meaning).script();
            for (String building : script.otherBuildings()) {
                if (home.peers.seekIfSuspect(building)) {
                    awaitShard(building);
                    return;
                }
            }
            Progress crowded = home.turns.take(this, script);
            if (crowded != null) {
                if (home.turns.comesSoon(this)) {
                    home.participant.devices().keepOffers(script.homeBags());
                }
                obstacle = crowded;
                sent = script.sent();
                nextCourse = course;
                return;
            }
            if (bindsAsWritten) {
                script = script.asWritten(tenure.building());
            } else if (Lists.any(script.bagsOutOfOrder(), home.participant::isCrossed)) {
                script = script.inOrderOfNames();
            }
            boolean dry = !passedDryRound && home.meetings.needsDryRound(work, script);
            boolean allEarly = dry || caution.bindsAllEarly() || course.trial;
            passedDryRound = false;
            Round started = new Round(home, this, allEarly ? script.allEarly() : script, ++rounds, dry);
            round = started;
            started.proceed();
        }
    }

    /** Its turn is signalled under its id. */
    private void awaitTurnToSearch() {
        caution.waits();
        await(List.of(Protos.text(id)), POLL_LARGE_BAG_US);
    }

    private void awaitShard(String building) {
        worthRecording = true;
        obstacle = RoundStops.silence(building);
        await(List.of(building), POLL_OTHER_SHARD_US);
    }

    /** A rule's deadline runs from its meeting with devices that listen only in their windows. A client's never moves. */
    private void meet(Script script, Progress why) {
        // One that only waits its turn keeps them at hand too, or the turn would pass while it met them again.
        if (why.getPatienceMs() > 0 || why.getReason() == Reason.DEADLINE) {
            home.participant.summon(script.homeBags(), work.urgency());
        }
        if (why.getPatienceMs() > 0) {
            home.meetings.sought(work);
        }
        if (why.getPatienceMs() > 0 && work.isRule() && !wasMeeting && !reachedDevices) {
            wasMeeting = true;
            setDeadline(Math.max(why.getPatienceMs() * 1000L, work.deadline().toNanos() / 1000));
        }
    }

    private void await(List<String> names, long pollUs) {
        home.turns.leave(this);
        backtracking.reset();
        watched = names;
        names.forEach(name -> tenure.wakeups().add(name, wake));
        poll = tenure.agenda().after(pollUs, () -> wake(false));
    }

    private void wake(boolean onNews) {
        if (poll != null) {
            stopWaiting();
            if (onNews) {
                backtracking.hearNews();
            }
            standing.lookAgain(tenure.loop().wallUs(), onNews && obstacle.getReason() == Reason.UNREACHABLE);
            start();
        }
    }

    private void stopWaiting() {
        if (poll != null) {
            poll.cancel();
            poll = null;
            watched.forEach(name -> tenure.wakeups().remove(name, wake));
        }
    }

    /** The firings behind this one were bound on the assumption that it would commit first. */
    private void endRound() {
        for (HomeTransaction each = this; each != null; each = each.next) {
            if (each.round != null) {
                each.round.release();
                each.round = null;
            }
            home.turns.leave(each);
        }
        work.owner().bindingChanged();
    }

    private void setDeadline(long inUs) {
        deadline.cancel();
        deadline = tenure.agenda().after(inUs, own(this::expire));
        deadlineUs = tenure.steadyUs() + inUs;
    }

    private void expire() {
        if (!ended) {
            caution.ranOutOfTime();
            abort(obstacle());
        }
    }

    void abort(Progress why) {
        finish(facts.failed(why, reachedDevices));
    }

    private void finish(@Nullable Decision decision) {
        Invariants.check(!ended, "a transaction has one outcome");
        if (decision != null) {
            tenure.trace().decided(decision, work.sinceWallUs(), reachedDevices);
        }
        ended = true;
        deadline.cancel();
        stopWaiting();
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            requireNonNull(round).committed();
            round = null;
            home.turns.leave(this);
        } else {
            endRound();
        }
        home.forget(this);
        if (previous != null) {
            previous.next = next;
        }
        if (next != null) {
            HomeTransaction follower = next;
            follower.previous = previous;
            tenure.agenda().soon(follower.own(follower::resume));
        }
        work.owner().ended(this, decision);
    }

    private void resume() {
        if (round != null) {
            round.proceed();
        } else if (poll == null) {
            start();
        }
    }
}
