package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Binding;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Value;

/**
 * One try at taking a transaction from nothing to its commit.
 *
 * <pre>
 * bind each early step -> rehearse late steps -> gather votes -> bind each late step -> decide
 *                ^-- between when and the actions, sensors whose values go to actuators vote
 * </pre>
 *
 * <p>It commits only when every other shard's branch is prepared, its own is still ready, and every vote that vouches
 * for the room is fresh enough. Any other news ends it. Letting go needs no record, since only this leader
 * could have committed the round.
 */
final class Round {

    private static final long FOR_LATE_STEPS_US = 200_000;
    private static final long LEAST_VOTE_AGE_US = 300_000;
    private static final long MOST_FOR_A_SLOW_LOG_US = 1_000_000;

    final int number;
    private final Home home;
    private final Tenure tenure;
    private final HomeTransaction transaction;
    private final Script script;
    private final Map<String, Share> shares = new LinkedHashMap<>();
    private final List<Integer> stepsDone = new ArrayList<>();
    private final Runnable resume;
    private final int rehearsalsEnd;
    private List<Binding> bindings;
    private List<Binding> rehearsed;
    private int nextStep;
    private int nextRehearsal;
    private @Nullable List<Effect> takes;
    private boolean over;
    private int nextTrial;
    private boolean sensed;

    Round(Home home, HomeTransaction transaction, Script script, int number) {
        this.home = home;
        this.tenure = home.tenure;
        this.transaction = transaction;
        this.script = script;
        this.number = number;
        resume = () -> tenure.agenda().soon(this::proceed);
        bindings = Bindings.write(transaction.bindingsFor(script));
        rehearsed = bindings;
        int steps = script.steps().size();
        if (transaction.rehearsesAll()) {
            nextRehearsal = script.early();
            rehearsalsEnd = script.firstToRevisitABag();
        } else {
            nextRehearsal = script.width() > 0 && script.standsAlone() ? steps - 1 : steps;
            rehearsalsEnd = steps;
        }
    }

    static Progress silence(String building) {
        return Progress.newBuilder()
                .setStatus(Progress.Status.LOST)
                .setReason(Reason.UNREACHABLE)
                .setDetail("the shard of " + building + " does not answer")
                .build();
    }

    /** The tuples that its early steps will take, or null until all those are bound. */
    @Nullable
    List<Effect> takes() {
        return takes;
    }

    void proceed() {
        if (over || awaitsAShard()) {
            return;
        }
        int steps = script.steps().size();
        if (sensesFirst()) {
            return;
        } else if (nextStep < script.early()) {
            bind(nextStep++, Advance.Goal.BIND);
        } else if (nextRehearsal < rehearsalsEnd) {
            bind(nextRehearsal++, Advance.Goal.REHEARSE);
        } else if (takes == null) {
            gatherVotes();
        } else if (!transaction.isFirstInLine() || awaitsFeed() || awaitsEarlierBranches()) {
            return;
        } else if (askAgainForOldVotes()) {
            return;
        } else if (nextStep < steps) {
            String building = script.steps().get(nextStep).building();
            bind(nextStep++, script.visits(building, nextStep) ? Advance.Goal.BIND : lastGoal(building));
        } else {
            decide();
        }
    }

    void hear(String building, Progress progress) {
        Share share = shares.get(building);
        if (over || share == null) {
            return;
        }
        share.heard();
        boolean current = share.awaited && progress.getRequest() == share.request.getRequest();
        if (progress.getStatusValue() > Progress.Status.DONE_VALUE) {
            stop(progress, current ? share.step : -1);
        } else if (share.token() != 0 && share.token() != progress.getToken()) {
            stop(silence(building), -1);
        } else if (current) {
            share.progress = progress;
            if (progress.getStatus() == Progress.Status.DONE) {
                done(share, progress);
            }
        }
    }

    void sendWhatWaitedForTheLog() {
        shares.values().forEach(Share::send);
    }

    /** Reassures a branch that has asked whether the round still runs. */
    void repeat(String building) {
        Share share = shares.get(building);
        if (share != null) {
            share.repeat();
        }
    }

    void tick() {
        for (Share share : shares.values()) {
            if (!share.repeatIfUnanswered()) {
                home.peers.suspect(share.building);
                stop(silence(share.building), -1);
                return;
            }
        }
    }

    /**
     * What to blame if the deadline falls now. A device that has not voted comes before anything else. A request that is
     * merely on its way is no worse than what stopped the round before.
     */
    Progress waitingFor(Progress lastObstacle) {
        Progress blamed = home.participant.waitingFor(transaction.id);
        for (Share share : shares.values()) {
            if (share.awaited && !share.isHome() && (blamed == null || blamed.getReason() != Reason.UNREACHABLE)) {
                blamed = share.progress.getReason() != Reason.NO_REASON
                        ? share.progress
                        : number > 1 && !share.isOverdue() ? lastObstacle : silence(share.building);
            }
        }
        return blamed != null
                ? blamed
                : Progress.newBuilder()
                        .setReason(Reason.DEADLINE)
                        .setDetail("it was waiting for other transactions")
                        .build();
    }

    void release() {
        end();
        for (Share share : shares.values()) {
            Conclusion abort = Conclusion.newBuilder()
                    .setTxn(transaction.id)
                    .setRound(number)
                    .build();
            if (share.isHome()) {
                home.participant.conclude(abort);
            } else {
                tenure.log()
                        .afterCommit(() -> home.peers.send(
                                share.building, PeerMessage.newBuilder().setConclusion(abort)));
            }
        }
    }

    void committed() {
        end();
        Share own = shares.get(tenure.building());
        if (own != null) {
            home.participant.conclude(Conclusion.newBuilder()
                    .setTxn(transaction.id)
                    .setToken(own.token())
                    .setCommit(true)
                    .build());
        }
        home.deliveries.deliver(transaction.id);
        if (script.width() == 0 && !script.otherBuildings().isEmpty()) {
            tenure.log().hurry();
        }
    }

    private void end() {
        over = true;
        if (!script.otherBuildings().isEmpty()) {
            tenure.wakeups().signal(Protos.text(transaction.id));
        }
    }

    private void done(Share share, Progress progress) {
        share.done(resume);
        if (share.isHome() && takes != null && share.request.getGoal() == Advance.Goal.VOTE) {
            home.turns.leave(transaction);
        }

        if (share.pins && share.step < 0 && takes == null) {
            Map<String, Value> vouched = new LinkedHashMap<>(Bindings.read(bindings));
            vouched.putAll(Bindings.read(progress.getPinnedList()));
            bindings = Bindings.write(vouched);
        }
        if (share.step >= 0) {
            if (share.request.getGoal() != Advance.Goal.REHEARSE) {
                bindings = progress.getBindingsList();
            }
            if (share.request.getGoal() == Advance.Goal.BIND) {
                share.takes = progress.getTakesList();
            }
            rehearsed = progress.getBindingsList();
            if (!stepsDone.contains(share.step)) {
                stepsDone.add(share.step);
            }
        }
        proceed();
    }

    private void stop(Progress why, int step) {
        List<Integer> earlier = stepsDone.stream()
                .filter(choice ->
                        choice < step && script.steps().get(choice).hasChoice() && script.mayHelp(choice, step))
                .sorted()
                .toList();
        transaction.stopped(script, why, step, earlier);
    }

    /**
     * Has the sensors whose values go to actuators vote before the actions are bound. The actions are rehearsed first, so that
     * no sensor is woken for a round that cannot go on.
     */
    private boolean sensesFirst() {
        if (sensed || script.sent().isEmpty() || nextStep < script.whenSteps()) {
            return false;
        }
        List<Share> pinning =
                shares.values().stream().filter(share -> share.pins).toList();
        nextTrial = Math.max(nextTrial, nextStep);
        if (!pinning.isEmpty() && nextTrial < script.early()) {
            bind(nextTrial++, Advance.Goal.REHEARSE);
            return true;
        }
        sensed = true;
        if (!pinning.isEmpty()) {
            transaction.voting(true);
            pinning.forEach(share -> request(share, -1, Advance.Goal.VOTE));
        }
        return !pinning.isEmpty();
    }

    private void gatherVotes() {
        takes = shares.values().stream()
                .flatMap(share -> share.takes.stream())
                .map(take -> Ops.effect(take, tenure.plan()))
                .toList();
        transaction.voting(shares.values().stream().anyMatch(share -> share.holds && share.progress.getHasDevices()));
        for (Share share : shares.values()) {
            if (share.holds) {
                request(
                        share,
                        -1,
                        script.visits(share.building, nextStep) ? Advance.Goal.VOTE : lastGoal(share.building));
            }
        }
        proceed();
    }

    /** A match that another shard's readings feed is judged only once they have come as far as that shard's votes. */
    private boolean awaitsFeed() {
        for (Script.Step step : script.steps()) {
            if (step.when()
                    && !isHome(step.building())
                    && tenure.state().followedTo(step.building())
                            < requireNonNull(shares.get(step.building()))
                                    .progress
                                    .getFeedCursor()) {
                tenure.wakeups().add(step.building(), resume);
                return true;
            }
        }
        return false;
    }

    /** Another shard may have prepared on top of other rounds of this home. This one comes after them, or not at all. */
    private boolean awaitsEarlierBranches() {
        for (Share share : shares.values()) {
            if (share.awaitsEarlierRounds()) {
                if (share.restsOnARoundThatLetGo()) {
                    stop(
                            Progress.newBuilder()
                                    .setStatus(Progress.Status.LOST)
                                    .setReason(Reason.DEADLINE)
                                    .setDetail("a transaction before it let go")
                                    .build(),
                            -1);
                }
                return true;
            }
        }
        return false;
    }

    /** Each shard knows which of its sensors' votes have aged, and asks only those. */
    private boolean askAgainForOldVotes() {
        boolean asked = false;
        for (Share share : shares.values()) {
            if (share.progress.getSenses() && share.voteAgeUs() > oldestVoteUs()) {
                request(share, -1, share.request.getGoal());
                asked = true;
            }
        }
        return asked;
    }

    /** A slow log will age every vote. */
    private long oldestVoteUs() {
        boolean beforeLateSteps =
                nextStep == script.early() && nextStep < script.steps().size();
        return VotingTime.OLDEST_VOTE_US
                - (beforeLateSteps ? FOR_LATE_STEPS_US : 0)
                - Math.min(tenure.log().lagUs(), MOST_FOR_A_SLOW_LOG_US);
    }

    private void decide() {
        List<Op> ops = new ArrayList<>();
        List<Delivery> deliveries = new ArrayList<>();
        for (Share share : shares.values()) {
            if (share.isHome()) {
                List<Op> own = home.participant.readyOps(transaction.id);
                if (own == null) {
                    // The branch has just stopped, or one of its readers has had to ask afresh.
                    request(share, -1, share.request.getGoal());
                    return;
                }
                ops.addAll(own);
            } else {
                ops.addAll(share.progress.getOpsList());
                deliveries.add(Delivery.newBuilder()
                        .setTxn(transaction.id)
                        .setBuilding(share.building)
                        .setToken(share.token())
                        .build());
            }
        }
        transaction.commit(
                script.inLineOrder(ops), deliveries, script.sent().isEmpty() ? Map.of() : Bindings.read(bindings));
    }

    private void bind(int step, Advance.Goal goal) {
        Share share =
                shares.computeIfAbsent(script.steps().get(step).building(), building -> new Share(home, building));
        share.holds |= goal != Advance.Goal.REHEARSE;
        if (step == script.early() - 1 && !share.isHome() && script.width() > 0 && transaction.work.isRule()) {
            // The log works while the request travels. A client's request stays out of it, so a new leader can start it
            // afresh.
            transaction.announce();
        }
        request(share, step, goal);
    }

    private void request(Share share, int step, Advance.Goal goal) {
        Advance.Builder request = Advance.newBuilder()
                .setTxn(transaction.id)
                .setRound(number)
                .setRequest(share.request.getRequest() + 1)
                .setGoal(goal)
                .setRankUs(transaction.rank().atUs())
                .setUrgency(transaction.work.urgency())
                .setWidth(script.width())
                .setStaged(script.staged())
                .setFollowUp(transaction.work.cause().getDecision().hasFollows())
                .setToken(share.token())
                .setCause(transaction.work.causeOn(script.lines()))
                .setOnReadings(transaction.work.owner().isOnReadings())
                .setLast(takes != null
                        && nextStep == script.steps().size()
                        && script.otherBuildings().isEmpty()
                        && transaction.isFirstInLine())
                .setForClient(!transaction.work.isRule())
                .setLeftUs(transaction.leftUs())
                .setOldestVoteUs(Math.max(LEAST_VOTE_AGE_US, oldestVoteUs() - share.tripUs()));
        List<Line> lines = step < 0 ? List.of() : script.steps().get(step).lines();
        if (step >= 0) {
            request.addAllBindings(goal == Advance.Goal.REHEARSE ? rehearsed : bindings)
                    .setSkip(transaction.skip(step))
                    .addAllExact(script.exact())
                    .addAllSent(script.sent());
            request.setLines(share.isHome() ? "" : RuleText.print(lines));
        }

        share.ask(request.build(), step, lines);
        // Another shard's devices lock only for a transaction that the home's log knows of.
        if (step >= 0 || !share.progress.getHasDevices() || transaction.isInTheLog()) {
            share.send();
        }
    }

    private boolean awaitsAShard() {
        for (Share share : shares.values()) {
            if (share.awaited) {
                return true;
            }
        }
        return false;
    }

    private Advance.Goal lastGoal(String building) {
        return isHome(building) ? Advance.Goal.VOTE : Advance.Goal.PREPARE;
    }

    private boolean isHome(String building) {
        return building.equals(tenure.building());
    }
}
