package org.rouse.launch.hosts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Bag;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.launch.proto.Beat;
import org.rouse.launch.proto.Cue;
import org.rouse.launch.run.RequestSender;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.simulation.play.Cluster;
import org.rouse.simulation.play.Survey;
import org.rouse.tuples.Tuple;

/** A cluster on other machines, as a play needs it. Faults come from outside, so it can do none. */
record RemoteCluster(RouseClient client, MachineRegistry machineRegistry, Executor waiting) implements Cluster {
    private static final long POLL_MS = 200;

    @Override
    public CompletableFuture<Survey> survey() {
        return CompletableFuture.supplyAsync(
                () -> Survey.of(
                        client.status().buildings().stream()
                                .map(RemoteCluster::status)
                                .toList(),
                        machineRegistry.present().stream()
                                .mapToInt(Beat::getLockedDevices)
                                .sum()),
                waiting);
    }

    @Override
    public void playStimuli(long zeroWallUs) {
        machineRegistry.announceZero(zeroWallUs);
    }

    @Override
    public void copyDisks() {
        throw noFaults();
    }

    @Override
    public void fault(FaultLine.Target target, String name, Fault.Action action, boolean begins) {
        throw noFaults();
    }

    @Override
    public @Nullable String leaderOf(String building) {
        throw noFaults();
    }

    @Override
    public List<String> membersOf(String building) {
        throw noFaults();
    }

    @Override
    public CompletableFuture<Reply> submit(Request request, int tries) {
        return RequestSender.send(client, request);
    }

    @Override
    public CompletableFuture<Void> stopHardware() {
        machineRegistry.announce(Cue.Stage.STOPPING);
        return machineRegistry.present().stream().allMatch(Beat::getStopped)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                                () -> {}, CompletableFuture.delayedExecutor(POLL_MS, TimeUnit.MILLISECONDS, waiting))
                        .thenCompose(later -> stopHardware());
    }

    @Override
    public CompletableFuture<List<RecordLine.Bag>> storeBags(String building) {
        return CompletableFuture.supplyAsync(
                () -> client.dump(building).stream().map(RemoteCluster::bag).toList(), waiting);
    }

    private static IllegalStateException noFaults() {
        return new IllegalStateException("a scenario with faults is refused before it is played");
    }

    private static ShardStatus status(Status.Building building) {
        if (building.leader() == null) {
            throw new RunFailure(building.name() + " has no leader");
        }
        return ShardStatus.newBuilder()
                .setJoined(building.joined())
                .setUndecided(building.undecided())
                .setPendingParts(building.pendingParts())
                .setCommitted(building.committed())
                .setAborted(building.aborted())
                .build();
    }

    private static RecordLine.Bag bag(Bag bag) {
        return new RecordLine.Bag(
                bag.bag(),
                bag.entries().stream()
                        .map(entry -> Tuple.ofPlain(entry.tuple()))
                        .toList());
    }
}
