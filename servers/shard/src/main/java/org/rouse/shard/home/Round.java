package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Binding;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Value;

/**
 * One try at taking a transaction from nothing to its commit. {@link RoundState} has its states and their legal order.
 *
 * <p>It commits only when every other shard's branch is prepared, its own is still ready, and every vote that vouches
 * for the room is fresh enough, and no event has expired. Any other news ends it. Letting go needs no record, since only this leader
 * could have committed the round.
 */
final class Round {
    final int number;
    private final Home home;
    private final LeaderContext context;
    private final HomeTransaction transaction;
    private final Script script;
    private final BranchHandles branches;
    private final RoundValues values;
    private final RoundRequests requests;
    private final List<Integer> stepsDone = new ArrayList<>();
    private final Runnable resume;
    private final int rehearsalsEnd;
    private final int scoutedEnd;
    private final RoundState afterScouting;

    /** The buildings that the round has yet to probe. */
    private final Iterator<String> unprobed;

    private RoundState state = RoundState.PROBING;
    private int nextScouted;
    private int nextStep;
    private int nextRehearsal;
    private @Nullable List<Effect> takes;
    private int nextActionRehearsed;

    Round(Home home, HomeTransaction transaction, Script script, int number, boolean dry) {
        afterScouting = dry ? RoundState.BINDING_DRY : RoundState.MATCHING;
        this.home = home;
        this.context = home.context;
        this.transaction = transaction;
        this.script = script;
        this.number = number;
        resume = () -> context.agenda().soon(transaction.own(this::proceed));
        branches = new BranchHandles(home, transaction.id, transaction.work.kind(), number);
        values = new RoundValues(transaction.courses.bindingsFor(script));
        requests = new RoundRequests(transaction, script, number, values, this::asksLast, this::oldestVoteUs);
        unprobed = transaction.retryPolicy.probes()
                ? script.steps().stream().map(Script.Step::building).distinct().iterator()
                : Collections.emptyIterator();
        scoutedEnd = home.rendezvous.wasInVain(transaction.work) ? script.scoutable() : 0;
        int steps = script.steps().size();
        if (transaction.retryPolicy.rehearsesAll()) {
            nextRehearsal = script.early();
            rehearsalsEnd = script.firstToRevisitABag();
        } else {
            nextRehearsal = script.width() > 0 && script.standsAlone() ? steps - 1 : steps;
            rehearsalsEnd = steps;
        }
    }

    /** The tuples that its early steps will take, or null until all those are bound. */
    @Nullable
    List<Effect> takes() {
        return takes;
    }

    @Nullable
    ErrorSource culprit() {
        return transaction.work.culprit();
    }

    /** Keeps what the round has read that shows this step to be unmet, with its own choices and any others that were tried. */
    void keepRefutations(int step, Progress unmet) {
        List<Integer> steps = script.linkedTo(step).stream()
                .filter(index -> index == step || stepsDone.contains(index))
                .toList();
        transaction.backtracking.refuted(kept(steps, false, rehearsed()));
        requests.choices.passOver(step, unmet, rehearsed(), other -> kept(steps, false, other));
    }

    private Map<String, Value> rehearsed() {
        return Bindings.read(values.toBindWith(Advance.Goal.REHEARSE));
    }

    /** What a trial has read that shows all its lines to be met. */
    RefutedRound choice() {
        return kept(
                IntStream.range(script.whenSteps(), script.steps().size())
                        .boxed()
                        .toList(),
                true,
                rehearsed());
    }

    private RefutedRound kept(List<Integer> steps, boolean chose, Map<String, Value> found) {
        return RefutedRound.of(
                script,
                steps,
                chose,
                transaction.backtracking::skip,
                transaction.courses.bindingsFor(script).keySet(),
                found);
    }

    /** Takes the round's next step, unless it is waiting for an answer. */
    void proceed() {
        if (state.isOver() || branches.isAnyAwaited()) {
            return;
        }
        if (VoteFreshness.isTooSlow(context.log(), state) && branches.anySenses()) {
            // No sensor could vouch for the room at the commit, so none is woken or kept locked.
            stop(RoundStops.slowLog(context.building()), -1);
        } else if (!state.restsOnVotes() || mayGoOnFromItsVotes()) {
            act();
        }
    }

    private void enter(RoundState next) {
        state = state.to(next);
        act();
    }

    private void act() {
        switch (state) {
            case PROBING -> probe();
            case SCOUTING -> scout();
            case BINDING_DRY -> bindDry();
            case MATCHING -> match();
            case SENSING -> sense();
            case BINDING_EARLY -> bindEarly();
            case REHEARSING -> rehearse();
            case VOTING -> enter(RoundState.BINDING_LATE);
            case BINDING_LATE -> bindLate();
            case DECIDING -> decide();
            case COMMITTED, RELEASED -> throw new IllegalStateException("a round that is " + state + " cannot act");
        }
    }

    private void probe() {
        String behind = ParcelsAhead.firstBuilding(context.state().parcels(), transaction, script);
        if (behind != null) {
            stop(RoundStops.parcelsAhead(behind), -1);
        } else if (unprobed.hasNext()) {
            requests.probe(branches.open(unprobed.next()));
        } else {
            enter(RoundState.SCOUTING);
        }
    }

    private void scout() {
        Progress waitedFor = transaction.retryPolicy.waitedTooLongFor(script, transaction.leftUs());
        if (nextScouted < scoutedEnd) {
            requests.scout(branches.open(buildingOf(nextScouted)), nextScouted++);
        } else if (waitedFor != null) {
            stop(RoundStops.tooLateAfter(waitedFor), -1);
        } else {
            enter(afterScouting);
        }
    }

    private void bindDry() {
        if (nextStep < script.steps().size()) {
            requests.bindDry(branches.open(buildingOf(nextStep)), nextStep++);
        } else {
            transaction.passedDryRound();
        }
    }

    /**
     * A first round saves the trip of sensing, and trusts the mirror's values to last. So do those after a hold has stopped one,
     * since a rehearsal does not always see a hold.
     */
    private void match() {
        if (nextStep < script.early() && script.steps().get(nextStep).when()) {
            bindNextEarlyStep();
        } else if (number > 1 && !transaction.wasHeld() && !script.sent().isEmpty()) {
            nextActionRehearsed = nextStep;
            enter(RoundState.SENSING);
        } else {
            enter(RoundState.BINDING_EARLY);
        }
    }

    /** The actions are rehearsed first, so that no sensor is woken for a round that cannot go on. */
    private void sense() {
        if (!branches.anyPins()) {
            enter(RoundState.BINDING_EARLY);
        } else if (nextActionRehearsed < Math.min(script.early(), script.scoutable())) {
            bind(nextActionRehearsed++, Advance.Goal.REHEARSE);
        } else if (!transaction.retryPolicy.probes() || !transaction.regainsHeadStart()) {
            state = state.to(RoundState.BINDING_EARLY);
            transaction.voting(true);
            for (BranchHandle branch : branches.all()) {
                if (branch.pins) {
                    requests.ask(branch, -1, Advance.Goal.VOTE);
                }
            }
        }
    }

    private void bindEarly() {
        if (nextStep < script.early()) {
            bindNextEarlyStep();
        } else if (transaction.courses.isOnTrial()) {
            transaction.passedTrial(script, Bindings.read(values.bound()));
        } else {
            enter(RoundState.REHEARSING);
        }
    }

    private void rehearse() {
        if (nextRehearsal < rehearsalsEnd) {
            bind(nextRehearsal++, Advance.Goal.REHEARSE);
        } else if (!transaction.regainsHeadStart()) {
            gatherVotes();
        }
    }

    private void bindLate() {
        if (nextStep < script.steps().size()) {
            String building = buildingOf(nextStep);
            bind(nextStep++, script.visits(building, nextStep) ? Advance.Goal.BIND : lastGoal(building));
        } else if (onlyTriesItsChoices()) {
            transaction.backtracking.metAllLines();
            transaction.repeatRound();
        } else {
            enter(RoundState.DECIDING);
        }
    }

    void hear(String building, Progress progress) {
        BranchHandle branch = branches.get(building);
        if (state.isOver() || branch == null) {
            return;
        }
        branch.heard();
        boolean current = branch.awaited && progress.getRequest() == branch.request.getRequest();
        if (progress.getStatusValue() > Progress.Status.DONE_VALUE) {
            stop(
                    requests.explained(progress),
                    current ? branch.step : branch.isOnFirst(progress) ? branch.firstStep : -1);
        } else if (branch.token() != 0 && branch.token() != progress.getToken()) {
            stop(RoundStops.silence(building), -1);
        } else if (branch.isOnFirst(progress)) {
            branch.progress = progress;
        } else if (current) {
            branch.progress = progress;
            if (progress.getStatus() == Progress.Status.DONE) {
                done(branch, progress);
            }
        }
    }

    void sendWhatWaitedForTheLog() {
        branches.all().forEach(BranchHandle::send);
    }

    /** Reassures a branch that has asked whether the round still runs. */
    void repeat(String building) {
        BranchHandle branch = branches.get(building);
        if (branch != null) {
            branch.repeat();
        }
    }

    void tick() {
        for (BranchHandle branch : branches.all()) {
            if (!branch.repeatIfUnanswered()) {
                home.peers.suspect(branch.building);
                stop(RoundStops.silence(branch.building), -1);
                return;
            }
        }
    }

    Progress waitingFor(Progress lastObstacle) {
        return branches.waitingFor(lastObstacle);
    }

    void release() {
        if (nextStep > script.early() && script.width() > 0) {
            home.lateFailures.add(transaction.work, false);
        }
        end(RoundState.RELEASED);
        branches.abort();
    }

    void committed() {
        end(RoundState.COMMITTED);
        home.lateFailures.committed(transaction.work);
        branches.commitOwn();
        home.deliveries.deliver(transaction.id, transaction.work.owner());
        if (!script.far().puts().isEmpty()) {
            home.parcels.sendWhatIsDue();
        }
        if (transaction.work.urgency() == Urgency.SAFETY) {
            context.log().hurryForSafety();
        } else if (script.width() == 0 && !script.otherBuildings().isEmpty()) {
            context.log().hurry();
        }
    }

    private void end(RoundState last) {
        state = state.to(last);
        if (!script.otherBuildings().isEmpty()) {
            context.wakeups().signal(Protos.text(transaction.id));
        }
    }

    private void done(BranchHandle branch, Progress progress) {
        branch.done(resume);
        requests.found(progress);
        if (branch.isHome() && state.restsOnVotes() && branch.request.getGoal() == Advance.Goal.VOTE) {
            home.turns.leave(transaction);
        }

        if (branch.step >= 0) {
            requests.choices.done(branch.step, progress);
            values.stepDone(branch.request.getGoal(), progress.getBindingsList());
            if (branch.request.getGoal() == Advance.Goal.BIND) {
                branch.takes = progress.getTakesList();
            }
            if (!stepsDone.contains(branch.step)) {
                stepsDone.add(branch.step);
            }
        }
        if (branch.pins && branch.request.getGoalValue() >= Advance.Goal.VOTE_VALUE) {
            adopt(progress.getPinnedList());
        }
        proceed();
    }

    private void adopt(List<Binding> pinned) {
        if (values.adopt(pinned)) {
            branches.all().forEach(branch -> branch.outdated = branch.holds && state.restsOnVotes());
        }
    }

    private void stop(Progress why, int step) {
        List<Integer> earlier = step <= 0
                ? List.of()
                : script.helpersOf(step).stream().filter(stepsDone::contains).toList();
        transaction.stopped(script, why, step, earlier);
    }

    private void gatherVotes() {
        List<Effect> taken = new ArrayList<>(1);
        boolean hasDevices = false;
        for (BranchHandle branch : branches.all()) {
            branch.takes.forEach(take -> taken.add(Ops.effect(take, context.plan())));
            hasDevices |= branch.holds && branch.progress.getHasDevices();
        }
        takes = taken;
        state = state.to(RoundState.VOTING);
        if (!onlyTriesItsChoices()) {
            requests.restOn(transaction.backtracking.refutations());
        }
        transaction.voting(hasDevices);
        for (BranchHandle branch : branches.all()) {
            if (branch.holds && endsWithItsVotes(branch)) {
                requests.askTwo(branch, -1, Advance.Goal.VOTE, nextStep++, Advance.Goal.PREPARE);
            } else if (branch.holds) {
                requests.ask(
                        branch,
                        -1,
                        script.visits(branch.building, nextStep) ? Advance.Goal.VOTE : lastGoal(branch.building));
            }
        }
        proceed();
    }

    /**
     * Whether the round only tests a choice of tuples, and must not commit. Without devices, each choice that fails gets
     * as far as the late steps.
     */
    private boolean onlyTriesItsChoices() {
        return script.width() == 0 && transaction.backtracking.hasManyAndNoSolution();
    }

    /** Whether the votes are fresh and nothing must commit first. If not, this sees to it that the round is resumed or stopped. */
    private boolean mayGoOnFromItsVotes() {
        return transaction.isFirstInLine()
                && !awaitsFeed()
                && !awaitsEarlierBranches()
                && !awaitsTimingOfTheLog()
                && !requests.renewOldVotes(branches.all());
    }

    /** A match that another shard's readings feed is judged only once they have come as far as that shard's votes. */
    private boolean awaitsFeed() {
        String building = branches.firstAheadOfItsFeed(script);
        if (building != null) {
            context.wakeups().add(building, resume);
        }
        return building != null;
    }

    /** Another shard may have prepared on top of other rounds of this home. This one comes after them, or not at all. */
    private boolean awaitsEarlierBranches() {
        for (BranchHandle branch : branches.all()) {
            if (branch.awaitsEarlierRounds()) {
                if (branch.restsOnARoundThatLetGo()) {
                    stop(RoundStops.earlierRoundLetGo(), -1);
                }
                return true;
            }
        }
        return false;
    }

    private long oldestVoteUs() {
        return VoteFreshness.oldestUs(
                context.log(),
                state,
                nextStep == script.early() && nextStep < script.steps().size());
    }

    /** The log may have become slow while the shard was at rest. */
    private boolean awaitsTimingOfTheLog() {
        if (context.log().wasTimedLately() || !branches.anySenses()) {
            return false;
        }
        context.log()
                .afterBarrier(() -> context.agenda().soon(() -> context.agenda().actFor(this::culprit, this::proceed)));
        context.log().hurry();
        return true;
    }

    private void decide() {
        Invariants.check(nextStep == script.steps().size(), "every step is bound before the decision");
        new RoundDecision(home, transaction, script, values).take(branches, requests);
    }

    /**
     * Whether the next step is that shard's last, and waits for nothing but that shard's votes. That shard then has the events too,
     * and itself keeps the rule's firings in order.
     */
    private boolean endsWithItsVotes(BranchHandle branch) {
        return takesTwoAtOnce(branch.building, nextStep)
                && !script.visits(branch.building, nextStep + 1)
                && branches.all().stream().noneMatch(other -> other.holds && other != branch);
    }

    /** Values that go to actuators have to come home between two requests. */
    private boolean takesTwoAtOnce(String building, int secondStep) {
        return !isHome(building)
                && script.sent().isEmpty()
                && secondStep < script.steps().size()
                && buildingOf(secondStep).equals(building);
    }

    private void bindNextEarlyStep() {
        int step = nextStep++;
        if (nextStep < script.early() && takesTwoAtOnce(buildingOf(step), nextStep)) {
            stepsDone.add(step);
            requests.askTwo(
                    shareFor(nextStep, Advance.Goal.BIND), step, Advance.Goal.BIND, nextStep++, Advance.Goal.BIND);
        } else {
            bind(step, Advance.Goal.BIND);
        }
    }

    private void bind(int step, Advance.Goal goal) {
        requests.ask(shareFor(step, goal), step, goal);
    }

    private BranchHandle shareFor(int step, Advance.Goal goal) {
        BranchHandle branch = branches.open(buildingOf(step));
        branch.holds |= goal != Advance.Goal.REHEARSE;
        if (step == script.early() - 1 && !branch.isHome() && script.width() > 0 && transaction.work.isRule()) {
            // The log works while the request travels. A client's request stays out of it, so a new leader can start it
            // afresh.
            transaction.announce();
        }
        return branch;
    }

    /** Whether nothing but the votes that it now asks for stands between it and its commit. */
    private boolean asksLast() {
        return state.restsOnVotes()
                && nextStep == script.steps().size()
                && script.otherBuildings().isEmpty()
                && transaction.isFirstInLine();
    }

    private Advance.Goal lastGoal(String building) {
        return isHome(building) ? Advance.Goal.VOTE : Advance.Goal.PREPARE;
    }

    private String buildingOf(int step) {
        return script.steps().get(step).building();
    }

    private boolean isHome(String building) {
        return building.equals(context.building());
    }
}
