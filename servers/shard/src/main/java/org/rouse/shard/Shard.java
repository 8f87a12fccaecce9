package org.rouse.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BarredToken;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.TrendPage;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.MachineImage;
import org.rouse.replication.Replica;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.clients.DecisionRun;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.Proposals;
import org.rouse.shard.leading.Quarantine;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.proto.TookOver;
import org.rouse.shard.recording.FactRecorder;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.recovery.RecoveryOrder;
import org.rouse.shard.state.Epoch;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.state.StateSnapshot;

/**
 * One replica of a building's shard: its {@link CommittedState} always, and a {@link ShardLeader} in its {@link LeaderRunner} while it
 * leads. All calls and replies are made on the log's loop.
 */
public final class Shard implements Replica.Machine {
    private static final long DRAINED_FOR_US = 250_000;
    /** So that an error which meets every leader does not have the term go round as fast as it can. */
    private static final long PAUSE_AFTER_REPEATED_ERROR_US = 1_000_000;

    private final String building;
    private final Loop loop;
    private final Transport transport;
    private final ShardHost host;
    private final RandomGenerator random;
    private final CommittedState committedState;
    private final LeaderRunner runner;
    /** What the leader has proposed and is not yet applied, which need not be parsed again. */
    private final ArrayDeque<LogEntry> proposed = new ArrayDeque<>();

    private @Nullable Replica replica;
    /** The term in which this member leads, or zero. */
    private long leadingTerm;
    /** The order that is being logged while this member leads with no leader running. */
    private @Nullable RecoveryOrder recovery;

    /** What has ended the leader, until it is proposed. */
    private @Nullable LeaderError leaderError;
    /** What is left to do once it is applied. */
    private @Nullable Runnable resignation;

    private long appliedTerm;
    /** How far the steady clock is ahead of the loop's, while this member's own leader keeps it. */
    private OptionalLong leadersOffsetUs = OptionalLong.empty();

    /** The pause that has to be the next entry, since the log has lost its end. */
    private @Nullable Pause owedPause;

    private volatile long drainedUntilUs = Long.MIN_VALUE;

    /** {@code loop} is the log's. The leader shares it unless it is given one of its own. */
    public Shard(
            String building,
            Loop loop,
            @Nullable Loop leadersLoop,
            Transport transport,
            ShardHost host,
            RandomGenerator random) {
        this.building = building;
        this.loop = loop;
        this.transport = transport;
        this.host = host;
        this.random = random;
        committedState = new CommittedState(building, loop, host);
        runner = new LeaderRunner(building, loop, leadersLoop, transport);
    }

    /** Starts listening. */
    public void attach(Replica member) {
        replica = member;
        runner.listen((gateway, message) -> runner.handBack(() -> redirect(gateway, message)));
    }

    public boolean isLeading() {
        return leadingTerm != 0 && runner.isServing();
    }

    /** Does nothing unless this replica leads and the plan is newer than its own. Any bag may lose its tuples. */
    public void install(BuildingPlan plan) {
        install(plan, bag -> true);
    }

    /** The same, but the tuples of a bag that is not {@code droppable} are kept. */
    public void install(BuildingPlan plan, Predicate<String> droppable) {
        runner.tell(leader -> leader.install(plan, droppable));
    }

    /** As {@link #install}, but a shard that has had no site first moves past any id that a lost shard of its name gave out. */
    public void installInANewEpoch(BuildingPlan plan, Predicate<String> droppable) {
        runner.tell(leader -> {
            ShardState state = leader.context().state();
            if (state.plan().source().getVersion() > 0 || state.epoch().number() > 0) {
                leader.install(plan, droppable);
                return;
            }
            RecoveryOrder order = RecoveryOrder.firstEpoch(answer -> {
                if (answer.hasMended()) {
                    install(plan, droppable);
                }
            });
            recovery(leader, ShardRequest.getDefaultInstance(), order);
        });
    }

    /** The version of the site that is committed here. */
    public long installedVersion() {
        return installedPlan().getVersion();
    }

    /** The tokens that this replica knows to have been revoked at its site alone. */
    public List<BarredToken> barredTokens() {
        return committedState.state().tokens().getBarredList();
    }

    public BuildingPlan installedPlan() {
        return committedState.state().plan().source();
    }

    /** Only before the first entry or snapshot. */
    public void recordWith(FactRecorder recorder) {
        committedState.recordWith(recorder);
    }

    /** It must only be read. */
    public ShardState committed() {
        return committedState.state();
    }

    /** Every point that is observed now. */
    public TrendPage pointValues() {
        return PointValues.now(committedState.state(), committedState.clock().nowUs());
    }

    /** Why that version of the site is not installed here, if it has met an internal error. */
    public @Nullable String installError(long version) {
        Alarm alarm = Quarantine.of(
                ErrorSource.site(version), committedState.state().alarms().all());
        return alarm == null ? null : alarm.getText();
    }

    /** What the last entry decided, and a few thousand decisions before. A cursor counts the shard's decisions. */
    public DecisionRun decisionsAfter(long cursor) {
        return committedState.recent().decisionsAfter(cursor);
    }

    /**
     * Holds back new keys for a moment. True once a new leader would abort no client's transaction, or it has waited long
     * enough. The answer may be that to the call before, so keep asking.
     */
    public boolean drain() {
        runner.tell(
                leader -> drainedUntilUs = leader.drain() ? runner.loop().nowUs() + DRAINED_FOR_US : Long.MIN_VALUE);
        return !isLeading() || loop.nowUs() < drainedUntilUs;
    }

    @Override
    public void overridden() {
        beginAnEpoch(RecoveryOrder.FORCED_PAUSE);
    }

    /** The next leader starts a new epoch before it serves anybody, so that is the next entry. */
    public void beginAnEpoch(Pause pause) {
        owedPause = pause;
    }

    public void request(ShardRequest request, Consumer<ShardReply> reply) {
        Consumer<ShardReply> back = answer -> runner.handBack(() -> reply.accept(answer));
        if (!isLeading()) {
            reply.accept(runner.notLeading());
        } else if (request.hasWatch()) {
            readOnly(request, reply, () -> committedState
                    .recent()
                    .watch(request.getWatch(), request.getMostBytes(), reply));
        } else if (RecoveryOrder.isOne(request.getMend())) {
            runner.ask(
                    back,
                    leader -> recovery(
                            leader, request, new RecoveryOrder(request.getMend(), request.getOrderId(), back)));
        } else {
            runner.ask(back, leader -> leader.request(request, back));
        }
    }

    /** The cluster version of the last entry that this member has applied. */
    public int loggedVersion() {
        return committedState.loggedVersion();
    }

    /** Does work that changes nothing, on the log's loop, once this member is known to have every commit that was answered before the call. */
    public void readCurrent(ShardRequest request, Consumer<ShardReply> reply, Runnable work) {
        Consumer<ShardReply> back = answer -> runner.handBack(() -> {
            if (answer.getKindCase() == ShardReply.KindCase.KIND_NOT_SET) {
                readOnly(request, reply, work);
            } else {
                reply.accept(answer);
            }
        });
        runner.ask(back, leader -> leader.confirm(back));
    }

    /** Serves a request that changes nothing and needs no leader's state. An internal error ends it alone. */
    private void readOnly(ShardRequest request, Consumer<ShardReply> reply, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError error) {
            host.contained(building, error);
            Consumer<ShardReply> back = answer -> runner.handBack(() -> reply.accept(answer));
            runner.ask(back, leader -> leader.readFailed(request, error, back));
        }
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        if (leadingTerm != 0 && term != leadingTerm) {
            throw new IllegalStateException(
                    "the leader of " + building + " in term " + leadingTerm + " was given an entry of term " + term);
        }
        owedPause = null;
        Epoch before = committedState.state().epoch();
        LogEntry own = proposed.poll();
        appliedTerm = term;
        boundTheClock();
        committedState.apply(own != null ? own : CommittedState.parse(LogEntry.parser(), entry), entry);
        host.applied(building, index, entry, committedState::contents);
        if (replica != null) {
            noteArrival(replica, replica.receivedByUs(index, term), replica.isUnderWay(term));
        }
        if (leadingTerm != 0) {
            host.beforeTelling();
        }
        if (own != null) {
            host.appliedOwn(building, committedState.state(), runner::stateAtOldestProposal);
            runner.tell(ShardLeader::entryCommitted);
        }
        committedState.recent().publish();
        committedState.visibility().endEntry(own != null);
        if (resignation != null && own == null) {
            resignation.run();
        }
        logLeaderError(term);
        RecoveryOrder logged = recovery;
        if (logged != null && committedState.state().epoch().termOffset() != before.termOffset()) {
            recovery = null;
            startedLeading(term);
            logged.reply().accept(RecoveryOrder.done(committedState.state()));
        }
    }

    @Override
    public Supplier<MachineImage> snapshot() {
        return committedState.snapshot();
    }

    @Override
    public void restore(MachineImage snapshot) {
        owedPause = null;
        committedState.restore(snapshot);
        if (replica != null) {
            noteArrival(replica, replica.snapshotMadeByUs(), false);
        }
    }

    private void boundTheClock() {
        if (leadersOffsetUs.isPresent()) {
            committedState
                    .clock()
                    .bound(new Replica.ClockReading(loop.nowUs(), loop.nowUs() + leadersOffsetUs.getAsLong()));
        } else if (replica != null) {
            replica.clockAtMost(appliedTerm).ifPresent(committedState.clock()::bound);
        }
    }

    private void noteArrival(Replica member, OptionalLong madeByUs, boolean isLive) {
        madeByUs.ifPresent(committedState.clock()::madeBy);
        if ((isLive || madeByUs.isPresent()) && !member.isClockMeasured(appliedTerm)) {
            committedState.clock().takeOnTrust();
        }
    }

    @Override
    public void startedLeading(long term) {
        leadingTerm = term;
        boundTheClock();
        if (owedPause != null) {
            propose(
                    RecoveryOrder.afterALoss(owedPause, committedState.wallUs()),
                    term,
                    committedState.clock().nowUs());
            return;
        }
        StateSnapshot committed = new StateSnapshot(committedState.state());
        long steadyOffsetUs = committedState.clock().nowUs() - loop.nowUs();
        TookOver.Builder tookOver = committedState.clock().takeOver(committedState.clusterVersion());
        leadersOffsetUs = OptionalLong.of(steadyOffsetUs);
        requireNonNull(replica).keepsTime(term, steadyOffsetUs);
        Proposals.Proposer log = (entry, hurried) -> runner.handBack(() -> propose(term, entry, hurried));
        Loop own = runner.loop();
        List<StaleVote> unreported = committedState.unreportedVotes();
        OptionalLong slowFromUs = committedState.clock().slowFromUs();
        long lastEntryUs = committedState.clock().lastEntryUs();
        runner.open(
                () -> new ShardLeader(
                        building,
                        term,
                        own,
                        transport,
                        host,
                        log,
                        committed.revive(),
                        own.nowUs() + steadyOffsetUs,
                        lastEntryUs,
                        committedState,
                        random),
                tookOver,
                unreported,
                ending -> {
                    if (term == leadingTerm) {
                        leaderError = ending;
                        logLeaderError(term);
                    }
                },
                (leader, order) -> recovery(leader, ShardRequest.getDefaultInstance(), order));
        slowFromUs.ifPresent(fromUs -> runner.tell(leader -> leader.dateInherited(fromUs)));
    }

    /** Old entries cannot tell a member what time it is, and a shard at rest makes no new ones. */
    @Override
    public void followersChanged() {
        runner.tell(leader ->
                leader.context().agenda().run(() -> leader.context().log().afterBarrier(() -> {})));
    }

    @Override
    public void stoppedLeading() {
        if (recovery != null) {
            recovery.reply().accept(Replies.unavailable("the leader of " + building + " changed"));
            recovery = null;
        }
        leadingTerm = 0;
        leadersOffsetUs = OptionalLong.empty();
        leaderError = null;
        resignation = null;
        proposed.clear();
        runner.close();
    }

    private void logLeaderError(long term) {
        LeaderError last = leaderError;
        if (last != null && proposed.isEmpty()) {
            Replica member = requireNonNull(replica);
            long pauseUs = last.isRepeated(committedState) ? PAUSE_AFTER_REPEATED_ERROR_US : 0;
            leaderError = null;
            resignation = () -> loop.after(pauseUs, () -> member.resign(term));
            member.propose(term, committedState.encode(last.entry(committedState, loop.wallUs())));
        }
    }

    /** On the leader's loop. */
    private void recovery(ShardLeader former, ShardRequest request, RecoveryOrder given) {
        RecoveryOrder order = former.qualify(given);
        former.rehearse(request, order, () -> {
            runner.dismiss(former);
            long steadyUs = former.context().steadyUs();
            runner.handBack(() -> propose(order, former.term(), steadyUs));
        });
    }

    /** The entry is encoded here because the leader's loop, where it has its own, is by far the busier. */
    private void propose(long term, LogEntry entry, boolean hurried) {
        if (term == leadingTerm) {
            byte[] encoded = committedState.encode(entry);
            proposed.add(entry);
            requireNonNull(replica).propose(term, encoded);
            if (hurried) {
                replica.hurry();
            }
        }
    }

    private void propose(RecoveryOrder order, long term, long steadyUs) {
        if (term == leadingTerm) {
            recovery = order;
            requireNonNull(replica)
                    .propose(
                            term,
                            committedState.encode(order.entry(
                                    building, committedState.clusterVersion(), term, steadyUs, loop.wallUs())));
        } else {
            order.reply().accept(runner.notLeading());
        }
    }

    private void redirect(String gateway, FromGateway message) {
        String believed = requireNonNull(replica).leader();
        ToGateway.Builder redirect = ToGateway.newBuilder()
                .setCell(message.getCell())
                .setBuilding(building)
                .setRedirect(believed == null || believed.equals(transport.self()) ? "" : believed);
        transport.send(gateway, Cells.GATEWAY_MAILBOX, redirect.build().toByteArray());
    }
}
