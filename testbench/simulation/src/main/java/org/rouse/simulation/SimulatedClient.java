package org.rouse.simulation;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.platform.VirtualClock;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;
import org.rouse.rules.SyntaxException;
import org.rouse.scenario.Request;
import org.rouse.simulation.play.Cluster;
import org.rouse.simulation.play.Cluster.Reply;
import org.rouse.simulation.play.RecordingListener;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;

/** Asks the coordinators what the HTTP API would ask them. Like any client, it can be left without an answer. */
final class SimulatedClient {
    private static final long LATENCY_US = 300;
    private static final Reply INVALID = new Reply(Outcome.REFUSED, "invalid", null);

    private final VirtualClock clock;
    private final List<CoordinatorMachine> machines;
    private final Site site;
    private int turn;

    SimulatedClient(VirtualClock clock, List<CoordinatorMachine> machines, Site site) {
        this.clock = clock;
        this.machines = machines;
        this.site = site;
    }

    CompletableFuture<InstalledSite> apply(SiteFiles files) {
        return apply(files, 0);
    }

    CompletableFuture<InstalledSite> apply(SiteFiles files, long base) {
        return ask(
                healthy(),
                node -> node.apply(files, "simulation", "the scenario's site", base, List.of(), EditWaivers.ALL));
    }

    CompletableFuture<ClusterStatus> status() {
        return ask(healthy(), Coordinator::status);
    }

    CompletableFuture<List<RecordLine.Bag>> storeBags(String building) {
        return request(
                        healthy(),
                        building,
                        ShardRequest.newBuilder().setDump(true).build())
                .thenApply(reply -> {
                    if (!reply.hasContents()) {
                        throw new NoAnswer();
                    }
                    return Cluster.bags(reply.getContents());
                });
    }

    /** It does not know which coordinators are well: each key starts at one, and goes round. */
    CompletableFuture<Reply> submit(Request request, int tries) {
        String building = home(request.ops()).orElse(null);
        if (building == null) {
            return CompletableFuture.completedFuture(INVALID);
        }
        Submit submit = Submit.newBuilder()
                .setKey(request.key())
                .setLines(request.ops())
                .setWhy(request.why())
                .setDeadlineMs((int) request.deadline().toMillis())
                .setUrgency(Protos.urgency(request.priority()))
                .build();
        CoordinatorMachine machine = machines.get(Math.floorMod(request.key().hashCode() + tries, machines.size()));
        return request(
                        machine,
                        building,
                        ShardRequest.newBuilder().setSubmit(submit).build())
                .thenApply(SimulatedClient::outcome);
    }

    private Optional<String> home(String lines) {
        try {
            return Optional.ofNullable(Names.home(RuleText.parseLines(lines)))
                    .filter(building -> site.buildings().contains(building));
        } catch (SyntaxException invalid) {
            return Optional.empty();
        }
    }

    private static Reply outcome(ShardReply reply) {
        if (reply.hasAnswer()
                && reply.getAnswer().getDecision().getOutcome() != org.rouse.messages.proto.Outcome.UNDECIDED) {
            return RecordingListener.reply(reply.getAnswer().getDecision());
        }
        if (reply.hasMistake()) {
            return INVALID;
        }
        if (reply.hasKeyReused()) {
            return new Reply(Outcome.ERROR, null, null);
        }
        throw new NoAnswer();
    }

    private CoordinatorMachine healthy() {
        for (int tried = 0; tried < machines.size(); tried++) {
            turn = (turn + 1) % machines.size();
            if (machines.get(turn).isReachable()) {
                break;
            }
        }
        return machines.get(turn);
    }

    CompletableFuture<ShardReply> request(String building, ShardRequest request) {
        return request(healthy(), building, request);
    }

    private CompletableFuture<ShardReply> request(CoordinatorMachine machine, String building, ShardRequest request) {
        return ask(machine, node -> {
            CompletableFuture<ShardReply> reply = new CompletableFuture<>();
            node.request(building, request, reply::complete);
            return reply;
        });
    }

    private <T> CompletableFuture<T> ask(
            CoordinatorMachine machine, Function<Coordinator, CompletableFuture<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        clock.after(LATENCY_US, () -> {
            Coordinator node = machine.node().orElse(null);
            SimulatedProcess process = machine.process();
            if (node == null) {
                answer.completeExceptionally(new NoAnswer());
            } else {
                process.deliver(() -> carryBack(process, question.apply(node), answer));
            }
        });
        return answer;
    }

    private <T> void carryBack(SimulatedProcess process, CompletableFuture<T> given, CompletableFuture<T> heard) {
        CompletableFuture<T> unused = given.whenComplete((value, failure) -> {
            if (!process.isDead()) {
                clock.after(
                        LATENCY_US,
                        failure == null ? () -> heard.complete(value) : () -> heard.completeExceptionally(failure));
            }
        });
    }

    /** No outcome yet: ask again. */
    private static final class NoAnswer extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoAnswer() {
            super("the coordinator gave no answer", null, false, false);
        }
    }
}
