package org.rouse.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.Question;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Fitness;
import org.rouse.rules.SiteMap;
import org.rouse.shard.ReplicaContents;
import org.rouse.shard.ShardHost;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.ShardState;

/** What a node gives its shards, and the way by which their news reaches its listener. */
final class NodeShardHost implements ShardHost {
    private final HostedGroups hostedGroups;
    private final NodeResources resources;
    private final NodeListener listener;
    private final HeapLimits heapLimits;
    private final int keyPageBytes;

    NodeShardHost(
            HostedGroups hostedGroups,
            NodeResources resources,
            NodeListener listener,
            HeapLimits heapLimits,
            int keyPageBytes) {
        this.hostedGroups = hostedGroups;
        this.resources = resources;
        this.listener = listener;
        this.heapLimits = heapLimits;
        this.keyPageBytes = keyPageBytes;
    }

    @Override
    public List<String> members(String building) {
        return hostedGroups.members(building);
    }

    @Override
    public TokenRoll tokens() {
        return hostedGroups.tokens();
    }

    @Override
    public SiteMap siteMap() {
        return hostedGroups.siteMap();
    }

    @Override
    public void ifEditIsLost(long edit, BuildingPlan installed, Runnable task) {
        hostedGroups.loop().execute(() -> {
            CatalogRequest.Builder request = CatalogRequest.newBuilder().setId(hostedGroups.randomId());
            request.getFateOfBuilder()
                    .setEdit(edit)
                    .setBuilding(installed.getBuilding())
                    .setInstalled(installed.getVersion());
            hostedGroups.call(
                    Directories.CATALOG,
                    Question.newBuilder().setCatalog(request).build(),
                    result -> {
                        if (result.getCatalog().getEditIsLost()) {
                            task.run();
                        }
                    });
        });
    }

    @Override
    public Release release() {
        return hostedGroups.release();
    }

    @Override
    public int clusterVersion() {
        return hostedGroups.clusterVersion();
    }

    @Override
    public void contained(String group, Throwable error) {
        hostedGroups.contained(group, error);
    }

    @Override
    public List<Alarm> conditions(BuildingPlan plan) {
        return hostedGroups.alarms().of(plan);
    }

    @Override
    public HeapLimits heapLimits() {
        return heapLimits;
    }

    @Override
    public int keyPageBytes() {
        return keyPageBytes;
    }

    @Override
    public boolean hasDiskRoom(String building) {
        return hostedGroups.disks().haveRoom(members(building));
    }

    @Override
    public void readDisk(Runnable task) {
        resources.background().execute(task);
    }

    @Override
    public void numbered(TxnId txn, List<PartId> parts) {
        listener.numbered(txn, parts);
    }

    @Override
    public void decided(Decision decision) {
        listener.decided(decision);
    }

    @Override
    public void beforeTelling() {
        listener.beforeTelling();
    }

    @Override
    public void staleVote(StaleVote stale) {
        listener.staleVote(stale);
    }

    @Override
    public void diagnosed(long loggedUs, String device, Fitness health, boolean leaveOut) {
        listener.diagnosed(loggedUs, device, health, leaveOut);
    }

    @Override
    public void withheld(TxnId txn, String device) {
        listener.withheld(txn, device);
    }

    @Override
    public void acknowledged(String building, Alarm alarm) {
        listener.acknowledged(building, alarm);
    }

    @Override
    public void applied(String building, long index, byte[] entry, Supplier<ReplicaContents> contents) {
        listener.applied(building, index, entry, contents);
    }

    @Override
    public void appliedOwn(String building, ShardState committed, Supplier<Optional<ShardState>> leaders) {
        listener.appliedOwn(building, committed, leaders);
    }

    @Override
    public void skipped(String device, long id, Skipped summary) {
        listener.skipped(device, id, summary);
    }

    @Override
    public void shownSample(String device, long id) {
        listener.shownSample(device, id);
    }

    @Override
    public boolean withholdsReports() {
        return listener.withholdsReports();
    }

    @Override
    public void shownApplied(TxnId txn, String device) {
        listener.shownApplied(txn, device);
    }
}
