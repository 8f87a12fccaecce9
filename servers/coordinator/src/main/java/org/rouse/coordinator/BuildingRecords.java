package org.rouse.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.audit.AuditFormat;
import org.rouse.coordinator.audit.AuditSearch;
import org.rouse.coordinator.trends.TrendFormat;
import org.rouse.coordinator.trends.TrendSearch;
import org.rouse.coordinator.volumes.VolumeHost;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.platform.Loop;
import org.rouse.shard.recording.FactRecorder;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.ShardState;
import org.rouse.site.Retention;

/** This node's copy of one building's audit and trends. It outlasts a replica, and runs on the group's loop. */
final class BuildingRecords {
    private final String building;
    private final Loop loop;
    private final VolumeStore<AuditRecord> audit;
    private final VolumeStore<TrendSample> trends;
    private final FactRecorder recorder;

    BuildingRecords(String building, Loop loop, VolumeHost host, Supplier<List<String>> members) {
        this.building = building;
        this.loop = loop;
        audit = new VolumeStore<>(building, new AuditFormat(), loop, host, members);
        trends = new VolumeStore<>(building, new TrendFormat(), loop, host, members);
        recorder = new FactRecorder(building, audit::add, trends::add);
    }

    FactRecorder recorder() {
        return recorder;
    }

    /** Any thread may ask. */
    boolean isCopying() {
        return audit.isCopying() || trends.isCopying();
    }

    void keep(Retention retention) {
        audit.keepFor(Duration.ofDays(retention.auditDays()));
        trends.keepFor(Duration.ofDays(retention.trendDays()));
    }

    void startAt(long index, int version, Supplier<ShardState> state) {
        int epoch = state.get().epoch().number();
        audit.snapshotIsOf(version, epoch, index);
        trends.snapshotIsOf(version, epoch, index);
        audit.startAt(epoch, index, recorder.steadyUs(), () -> recorder.recallActions(state.get()));
        trends.startAt(epoch, index, recorder.steadyUs(), () -> recorder.recallValues(state.get()));
    }

    void reached(long index, ShardState state) {
        audit.reached(state.epoch().number(), index, recorder.steadyUs());
        trends.runAheadBy(recorder.trendsAheadUs());
        trends.reached(state.epoch().number(), index, recorder.steadyUs());
    }

    /** The same snapshot, which now follows the records of its entries to the disk. */
    <S> Supplier<S> before(Supplier<S> snapshot) {
        return audit.before(trends.before(snapshot));
    }

    void leave() {
        audit.leave();
        trends.leave();
    }

    void giveUpSpace() {
        trends.giveUpSpace();
    }

    void answer(ShardRequest request, ShardState state, Consumer<ShardReply> reply) {
        Consumer<@Nullable ShardReply> orExcuse = found -> reply.accept(
                found != null
                        ? found
                        : ShardReply.newBuilder()
                                .setUnavailable("the leader of " + building + " could not read its records; ask again")
                                .build());
        if (request.hasAudit()) {
            List<Action> undoings = state.notes().undoings();
            audit.read(
                    all -> ShardReply.newBuilder()
                            .setAudit(AuditSearch.withUndoneMarked(
                                    AuditSearch.page(all, request.getAudit()), building, undoings))
                            .build(),
                    orExcuse);
        } else {
            long wallUs = loop.wallUs();
            Plan plan = state.plan();
            TrendDates dates = recorder.trendDates();
            trends.read(all -> TrendSearch.answer(all, dates, request.getTrend(), plan, wallUs), orExcuse);
        }
    }
}
