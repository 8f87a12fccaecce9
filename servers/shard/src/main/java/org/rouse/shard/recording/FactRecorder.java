package org.rouse.shard.recording;

import java.util.function.Consumer;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.TrendTimes;
import org.rouse.shard.state.AlarmObserver;
import org.rouse.shard.state.ShardState;

/** Shows each committed fact to the recorders of the audit and of the trends. It runs on the log's loop. */
public final class FactRecorder {
    private final AuditRecorder audit;
    private final TrendRecorder trends;
    private long wallUs;
    private long steadyUs;
    private boolean isRestoring;

    public FactRecorder(String building, Consumer<AuditRecord> audit, Consumer<TrendSample> trends) {
        this.audit = new AuditRecorder(building, audit);
        this.trends = new TrendRecorder(building, trends);
    }

    /** The replica goes on from this state, whose last entry had these times. */
    public void startAt(ShardState state, long lastSteadyUs, long lastWallUs, TrendTimes times) {
        steadyUs = lastSteadyUs;
        AlarmObserver observer = (before, after) -> audit.alarmChanged(before, after, state, isRestoring, wallUs);
        state.alarms().observe(observer);
        state.conditions().observe(observer);
        trends.startAt(steadyUs, lastWallUs, times);
    }

    /** Adds what {@link #startAt} needs. */
    public void writeTo(SnapshotHeader.Builder header) {
        if (trends.clock().isOrdered()) {
            header.setTrendTimes(trends.times());
        }
    }

    public TrendDates trendDates() {
        return new TrendDates(trends.clock().stretches(), trends.clock().nowTick(), steadyUs);
    }

    /** By how much the times of new samples are ahead of the date. */
    public long trendsAheadUs() {
        return trends.clock().aheadUs();
    }

    public void beginEntry(long entrySteadyUs, long entryWallUs, int version, ShardState state) {
        steadyUs = entrySteadyUs;
        wallUs = entryWallUs;
        trends.beginEntry(steadyUs, wallUs, version, state);
    }

    /** Of the last entry. */
    public long steadyUs() {
        return steadyUs;
    }

    public void before(Fact fact, ShardState state) {
        isRestoring = fact.hasMending();
        trends.before(fact, state);
    }

    public void after(Fact fact, ShardState state) {
        if (fact.hasActed() && !fact.getActed().getVerb().equals(ActionLog.IDLE)) {
            audit.acted(fact.getActed());
        } else if (fact.hasAuditRestored()) {
            audit.restored(fact.getAuditRestored());
        } else {
            trends.after(fact, state);
        }
    }

    public void decided(Decided decided, ShardState state) {
        audit.decided(decided);
        trends.committed(decided.getDecision().getOpsList(), state);
    }

    /** For a member that may lack earlier records: those that the state itself can give. */
    public void recallActions(ShardState state) {
        audit.recall(state.notes()::actions);
    }

    /** Likewise. */
    public void recallValues(ShardState state) {
        trends.repeatAll(state);
    }
}
