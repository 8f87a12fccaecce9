package org.rouse.shard.leading;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;
import org.rouse.shard.battery.BatteryAdmission;
import org.rouse.shard.outputs.BuildingOutputs;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.Indexer;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.tracing.Trace;

/** One member's time as leader. Nothing here outlives the term. */
public final class LeaderContext {
    private final String building;
    private final long term;
    private final long logTerm;
    private final long origin;
    private final Loop loop;
    private final long steadyOffsetUs;
    private final ShardState state;
    private final HeapLimits heapLimits;
    private final LeaderTasks agenda;
    private final Proposals log;
    private final Wakeups wakeups = new Wakeups();
    private final AggregateLags aggregateLags;
    private final Indexer indexer;
    private final Trace trace;
    private final BatteryAdmission batteryAdmission;
    private final LeaderLag leaderLag;
    private final SuspendDetector suspendDetector;
    private final RankClock rankClock;
    private final RecentVotes recentVotes = new RecentVotes(this);
    private final Quarantine quarantine = new Quarantine(this);
    private final DutyGuard duties;
    private final Ticker ticker;
    private final Intake intake;
    private Consumer<List<StagedPart>> onLeftOut = parts -> {};
    private long serial;
    private @Nullable String halted;
    private long haltedWallUs;
    private long orderId;

    public LeaderContext(
            String building,
            long term,
            Loop loop,
            long steadyUs,
            ShardState state,
            HeapLimits heapLimits,
            Proposals.Proposer proposer,
            IntSupplier clusterVersion,
            Consumer<String> onChange,
            Consumer<TxnId> onStages) {
        this.building = building;
        this.logTerm = term;
        origin = loop.wallUs() ^ Long.reverse(term + state.epoch().termOffset());
        this.term = term + state.epoch().termOffset();
        haltedWallUs = loop.wallUs();
        Pause pause = state.epoch().pause();
        if (pause != null) {
            halted = pause.getBy() + " has paused it (" + pause.getWhy() + "); see 'rouse compare' and 'rouse resume'";
            haltedWallUs = pause.getSinceWallUs();
        }
        this.loop = loop;
        this.steadyOffsetUs = steadyUs - loop.nowUs();
        this.state = state;
        this.aggregateLags = new AggregateLags(state);
        this.heapLimits = heapLimits;
        this.duties = new DutyGuard(this);
        this.batteryAdmission =
                new BatteryAdmission(this::steadyUs, () -> state.plan().devices());
        this.leaderLag = new LeaderLag(this::steadyUs);
        this.rankClock = new RankClock(loop::wallUs);
        this.suspendDetector = new SuspendDetector(this::steadyUs, loop::wallUs);
        this.trace = new Trace(building, loop, state);
        this.agenda = new LeaderTasks(loop, this::mayStart);
        this.ticker = new Ticker(this);
        this.intake = new Intake(this);
        agenda.onEvent(ticker::stir);
        this.indexer = new Indexer(state::shardBags, () -> heapLimits().mostIndexes(), agenda::after, wakeups::signal);
        this.log = new Proposals(this, proposer, clusterVersion, new ShardState.Listener() {
            @Override
            public void bagChanged(String bag) {
                onChange.accept(bag);
                wakeups.signal(bag);
            }

            @Override
            public void stagesChanged(TxnId txn) {
                trace.stagesChanged(txn);
                onStages.accept(txn);
            }

            @Override
            public void leftOut(List<StagedPart> parts) {
                onLeftOut.accept(parts);
            }

            @Override
            public void decided(Decided decided) {
                trace.logged(decided.getDecision());
            }
        });
    }

    /** The listener is given the devices whose commands a fact has left out. */
    public void onLeftOut(Consumer<List<StagedPart>> listener) {
        onLeftOut = listener;
    }

    public String building() {
        return building;
    }

    /** The term of the Raft group. */
    public long logTerm() {
        return logTerm;
    }

    /** What is recorded or sent now may use whatever this cluster version brought. */
    public int clusterVersion() {
        return log.version();
    }

    public Quarantine quarantine() {
        return quarantine;
    }

    public Ticker ticker() {
        return ticker;
    }

    public Intake intake() {
        return intake;
    }

    public DutyGuard duties() {
        return duties;
    }

    public boolean isPaused() {
        return state.epoch().pause() != null;
    }

    /** Above that of every earlier leader, in any epoch. */
    public long term() {
        return term;
    }

    public Loop loop() {
        return loop;
    }

    public long steadyUs() {
        return loop.nowUs() + steadyOffsetUs;
    }

    /** What the wall clock showed, or will show, at a time of the steady clock. */
    public long wallUs(long steadyUs) {
        return loop.wallUs() - (steadyUs() - steadyUs);
    }

    /** The same for a time in the log, which may be from before an outage. */
    public long dateUs(long loggedSteadyUs) {
        return wallUs(loggedSteadyUs) - state.outages().missedSinceUs(loggedSteadyUs);
    }

    /** When the device's newest sample was taken. One that came after the last outage was dated from the present, however old it was. */
    public long sampledWallUs(DeviceState device) {
        return device.isSampledBeforeAnOutage() ? dateUs(device.sampledUs()) : wallUs(device.sampledUs());
    }

    /** What is committed, and what this leader has proposed since. */
    /** As the log has them now, with no claims. */
    public BuildingOutputs outputs() {
        return BuildingOutputs.of(state(), steadyUs());
    }

    public ShardState state() {
        return state;
    }

    public HeapLimits heapLimits() {
        return heapLimits;
    }

    public Plan plan() {
        return state.plan();
    }

    public LeaderTasks agenda() {
        return agenda;
    }

    public Proposals log() {
        return log;
    }

    public Indexer indexer() {
        return indexer;
    }

    public LeaderLag leaderLag() {
        return leaderLag;
    }

    public RecentVotes recentVotes() {
        return recentVotes;
    }

    public RankClock rankClock() {
        return rankClock;
    }

    public SuspendDetector suspendDetector() {
        return suspendDetector;
    }

    public BatteryAdmission batteryAdmission() {
        return batteryAdmission;
    }

    public Trace trace() {
        return trace;
    }

    public AggregateLags aggregateLags() {
        return aggregateLags;
    }

    public Wakeups wakeups() {
        return wakeups;
    }

    /** Tells this leader from one that had its term, and so its ids, on another copy of the log. */
    public long origin() {
        return origin;
    }

    /** A positive number that no leader of this shard has given out before. */
    public long uniqueId() {
        return (term << state.epoch().serialBits()) | ++serial;
    }

    /** Starts no more transactions. */
    public void halt(String why) {
        haltedWallUs = halted == null ? loop.wallUs() : haltedWallUs;
        halted = why;
    }

    public @Nullable String halted() {
        return halted != null ? halted : duties.lapse();
    }

    public long haltedWallUs() {
        return haltedWallUs;
    }

    /** Adds to the audit trail, in the same entry as the facts of this turn. */
    public void recordAction(String by, String why, String verb, String subject, String detail) {
        log.record(Fact.newBuilder()
                .setActed(ActionLog.action(loop.wallUs(), by, verb, subject, detail).toBuilder()
                        .setWhy(why)
                        .setOrderId(orderId)));
    }

    /** Each action that the work records bears the order's id. */
    public void obey(long order, Runnable work) {
        orderId = order;
        try {
            work.run();
        } finally {
            orderId = 0;
        }
    }

    private boolean mayStart(Urgency urgency) {
        return halted() == null && log.hasRoomToStart(urgency);
    }
}
