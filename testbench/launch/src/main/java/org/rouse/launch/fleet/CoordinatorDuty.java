package org.rouse.launch.fleet;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.CoordinatorJob;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.launch.proto.Shards;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.network.Credentials;
import org.rouse.node.CoordinatorShell;
import org.rouse.node.Threads;
import org.rouse.record.Recorder;
import org.rouse.simulation.play.RecordingListener;

/** A worker that is a coordinator. */
final class CoordinatorDuty implements Worker.Duty {
    private static final long LONGEST_HOLD_MS = 50;

    private final Worker worker;
    private final Briefing briefing;
    private final Recorder recorder;
    private final Set<String> watchedRules;
    private final Semaphore carryOn = new Semaphore(0);
    private final Impairments impairments;
    private final CoordinatorShell shell;

    CoordinatorDuty(Worker worker, Threads threads) throws IOException {
        this.worker = worker;
        briefing = worker.briefing();
        recorder = worker.openRecorder();
        watchedRules = Set.copyOf(briefing.getInterest().getRulesList());
        CoordinatorJob job = briefing.getJob().getCoordinator();
        String host = briefing.getJob().getHost();
        impairments = new Impairments(briefing, threads);
        shell = CoordinatorShell.start(
                new CoordinatorShell.Settings(
                        Credentials.coordinatorFolder(Path.of(briefing.getCredentialsFolder()), job.getNumber()),
                        Path.of(briefing.getDataFolder()),
                        Layouts.coordinators(briefing.getLayout()),
                        Layouts.wan(briefing.getLayout()).places(),
                        briefing.getLayout().getReplicas(),
                        new InetSocketAddress(host, job.getPort()),
                        new InetSocketAddress(host, job.getApiPort()),
                        impairments),
                threads,
                new RecordingListener(recorder, this::wallUs, this::decided, CoordinatorShell::halt));
        shell.handOverAtExit();
    }

    @Override
    public CompletableFuture<Report.Builder> obey(Order order) {
        switch (order.getKindCase()) {
            case IMPAIR -> impairments.set(order.getImpair());
            case CARRY_ON -> carryOn.release();
            case SURVEY -> {
                return shell.node().status().thenApply(CoordinatorDuty::survey);
            }
            case LEADERS -> {
                return CompletableFuture.completedFuture(leaders(shell.node()));
            }
            case DUMP -> {
                return dump(order.getDump());
            }
            default -> throw new IllegalArgumentException("a coordinator cannot obey " + order.getKindCase());
        }
        return Worker.DONE_AT_ONCE;
    }

    private long wallUs() {
        return RunClock.wallUs(briefing.getClockOffsetUs());
    }

    private void decided(Decision decision) {
        boolean watched = watchedRules.contains(decision.getRule());
        if (!watched && !briefing.getRecordFolder().isEmpty()) {
            return;
        }
        recorder.flush();
        carryOn.drainPermits();
        Report.Builder report = Report.newBuilder();
        report.getDecidedBuilder()
                .setRule(decision.getRule())
                .setKey(decision.getKey())
                .setFollows(
                        decision.hasFollows()
                                ? Protos.text(decision.getFollows().getTxn())
                                : "")
                .setTxn(Protos.text(decision.getTxn()))
                .setCommitted(decision.getOutcome() == Outcome.COMMITTED)
                .setReason(decision.getDetail())
                .setProposedUs(decision.getProposedUs())
                .setAtUs(wallUs());
        worker.report(report);
        // Without this wait, the outcome would be on its way to the gateways before a fault could strike.
        try {
            if (watched && !carryOn.tryAcquire(LONGEST_HOLD_MS, TimeUnit.MILLISECONDS)) {
                System.err.println(
                        "rouse: the runner was slow to see " + decision.getRule() + ", so a fault may be late");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static Report.Builder survey(ClusterStatus status) {
        Shards.Builder shards = Shards.newBuilder();
        for (ClusterStatus.Building building : status.buildings()) {
            if (building.status() == null) {
                return Report.newBuilder().setFailed(building.waitingFor());
            }
            shards.addShardsBuilder().setBuilding(building.name()).setStatus(building.status());
        }
        return Report.newBuilder().setShards(shards);
    }

    private static Report.Builder leaders(CoordinatorNode node) {
        Shards.Builder shards = Shards.newBuilder();
        for (String building : node.buildings()) {
            shards.addShardsBuilder()
                    .setBuilding(building)
                    .setLeader(Objects.requireNonNullElse(node.leaderOf(building), ""))
                    .addAllMembers(node.membersOf(building));
        }
        return Report.newBuilder().setShards(shards);
    }

    private CompletableFuture<Report.Builder> dump(String building) {
        CompletableFuture<Report.Builder> done = new CompletableFuture<>();
        shell.node()
                .request(
                        building,
                        ShardRequest.newBuilder().setDump(true).build(),
                        reply -> done.complete(
                                reply.hasContents()
                                        ? Report.newBuilder().setBags(reply.getContents())
                                        : Report.newBuilder().setFailed(reply.getUnavailable())));
        return done;
    }
}
