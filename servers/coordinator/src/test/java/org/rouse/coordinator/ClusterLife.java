package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.name;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/**
 * Years of a cluster, by the documented steps, in an order that a seed picks. Each event begins as soon as the status allows it, and
 * after each the bags, the history and the keys' answers must be what clients were told.
 */
final class ClusterLife {
    private static final int MOST_NODES = 7;
    private static final List<String> BUILDINGS = List.of("b1", "b2", "b3");

    private final SplittableRandom random;
    private final TestOperator site;
    private final TestCluster cluster;
    private final TreeSet<Integer> members = new TreeSet<>();
    private final List<String> story = new ArrayList<>();
    private final List<OldDisk> oldDisks = new ArrayList<>();
    /** Every commit that the bags should show, oldest first. */
    private List<Told> kept = new ArrayList<>();
    /** Every commit since the founding that no forcing has lost. */
    private final List<Told> recorded = new ArrayList<>();

    /** Every commit that the audit must have. Only the loss of the cluster takes any away, and a restore adds its backup's. */
    private final Set<Told> audited = new HashSet<>();
    /** A member that returns after a forcing may still have these in its audit. */
    private final Set<String> forcedAway = new HashSet<>();

    private Set<Told> auditedInBackup = Set.of();
    private List<BackupPiece> backup;
    private List<Told> backedUp = List.of();
    private int replicas;
    private int founding;
    private int keys;

    private record Told(String building, String key, Decision decision) {}

    private record OldDisk(int node, int founding, SimulatedDisk disk) {}

    ClusterLife(long seed) {
        random = new SplittableRandom(seed);
        replicas = random.nextBoolean() ? 3 : 5;
        site = new TestOperator(replicas, replicas, BUILDINGS.size());
        cluster = site.cluster;
        cluster.reason = "for the audit";
        IntStream.rangeClosed(1, replicas).forEach(members::add);
        site.restartWithSmallSizes(numbers(members));
        cluster.list(MOST_NODES, replicas);
        backup = site.backUp(1);
    }

    List<String> story() {
        return story;
    }

    void live(int events) {
        for (int event = 0; event < events; event++) {
            commit(any(members), 1 + random.nextInt(40));
            int copied = any(members);
            oldDisks.add(new OldDisk(copied, founding, cluster.disk(copied).copy()));
            switch (random.nextInt(11)) {
                case 0, 1 -> grow();
                case 2 -> shrink();
                case 3 -> changeReplicas();
                case 4, 5 -> replaceDisk();
                case 6, 7 -> bringBack(any(oldDisks));
                case 8 -> backUpOrRestore();
                case 9 -> loseCluster();
                default -> force();
            }
            check();
        }
    }

    private void grow() {
        List<Integer> spare = IntStream.rangeClosed(1, MOST_NODES)
                .boxed()
                .filter(node -> !members.contains(node))
                .toList();
        if (!spare.isEmpty()) {
            int node = any(spare);
            story.add("add " + node);
            cluster.disk(node).wipe();
            site.add(any(members), node);
            members.add(node);
        }
    }

    private void shrink() {
        if (members.size() == replicas) {
            grow();
        }
        int node = any(members);
        boolean dead = random.nextBoolean();
        story.add("remove " + (dead ? "dead " : "") + node);
        if (dead) {
            stop(node);
        }
        members.remove(node);
        site.remove(any(members), node);
        site.kill(node);
    }

    private void changeReplicas() {
        replicas = replicas == 3 ? 5 : 3;
        while (members.size() < replicas) {
            grow();
        }
        story.add("replicas " + replicas);
        cluster.await(cluster.node(any(members)).setReplicas(replicas, "admin"));
    }

    private void replaceDisk() {
        int node = any(members);
        story.add("wipe " + node);
        stop(node);
        cluster.disk(node).wipe();
        start(node);
    }

    private void bringBack(OldDisk old) {
        story.add((old.founding == founding ? "old" : "foreign") + " disk on " + old.node);
        boolean member = members.contains(old.node);
        if (member) {
            stop(old.node);
        }
        cluster.swapDisk(old.node, old.disk.copy());
        site.start(old.node);
        if (!member || old.founding != founding) {
            site.waitS(random.nextDouble(5));
            assertThat(site.put(old.node, any(BUILDINGS), "never").hasAnswer())
                    .as("an outsider answers")
                    .isFalse();
            site.wipe(old.node);
            if (member) {
                start(old.node);
            }
        }
    }

    private void backUpOrRestore() {
        if (random.nextInt(3) > 0) {
            story.add("back up");
            backup = backUp(any(members));
            backedUp = List.copyOf(kept);
            auditedInBackup = Set.copyOf(audited);
        } else {
            story.add("restore");
            restore(any(members));
        }
    }

    /** Like a client, it asks again if a change of leader has disturbed it. */
    private List<BackupPiece> backUp(int via) {
        try {
            return site.backUp(via);
        } catch (CompletionException refusal) {
            assertThat(refusal).hasMessageContaining("disturbed the backup");
            return site.backUp(via);
        }
    }

    /** The fifth of the new cluster comes in the middle, with the disk of the lost one if it had one. */
    private void loseCluster() {
        story.add("lose and restore");
        site.kill(numbers(members));
        SimulatedDisk lost = cluster.disk(5).copy();
        boolean hadDisk = members.contains(5);
        IntStream.rangeClosed(1, MOST_NODES).forEach(node -> cluster.disk(node).wipe());
        replicas = 5;
        founding++;
        recorded.clear();
        audited.clear();
        members.clear();
        cluster.list(5, 5);
        members.addAll(List.of(1, 2, 3, 4));
        site.start(numbers(members));
        site.waitS(10);
        if (hadDisk) {
            cluster.swapDisk(5, lost);
        }
        site.start(5);
        restore(any(members));
        site.wipe(5);
        cluster.list(MOST_NODES, replicas);
        start(5);
        members.add(5);
    }

    /** The survivor misses some commits. The others come back afterwards, with their disks or without. */
    private void force() {
        int survivor = any(members);
        story.add("force " + survivor);
        settle();
        site.waitS(1);
        site.kill(survivor);
        List<Integer> others = members.stream().filter(node -> node != survivor).toList();
        List<Told> missed = commit(any(others), random.nextInt(10));
        site.waitS(random.nextDouble(7));
        site.kill(numbers(others));
        site.start(survivor);
        site.waitS(15);
        List<String> forced = site.force(survivor);
        story.add("forced " + forced);
        List<Told> lost =
                missed.stream().filter(told -> forced.contains(told.building)).toList();
        kept.removeAll(lost);
        recorded.removeAll(lost);
        lost.forEach(told -> {
            audited.remove(told);
            forcedAway.add(told.key);
        });
        List<String> paused = BUILDINGS.stream().filter(forced::contains).toList();
        paused.forEach(
                building -> assertThat(site.put(survivor, building, "never").getUnavailable())
                        .contains("forced"));
        if (random.nextBoolean()) {
            cluster.disk(any(others)).wipe();
        }
        site.start(numbers(others));
        site.waitS(5);
        paused.forEach(building -> site.resume(survivor, building));
    }

    private void restore(int via) {
        site.restore(via, backup);
        BUILDINGS.forEach(building -> site.resume(via, building));
        kept = new ArrayList<>(backedUp);
        audited.addAll(auditedInBackup);
    }

    private void stop(int node) {
        int via = any(members);
        cluster.runUntil(() -> cluster.status(via).margin().safeToRestart().contains(name(node)), 120);
        site.kill(node);
        site.waitS(random.nextDouble(4));
    }

    private void start(int node) {
        site.start(node);
        cluster.runUntil(cluster.node(node)::hasRejoined, 60);
    }

    private void settle() {
        int via = any(members);
        cluster.runUntil(
                () -> {
                    ClusterStatus status = cluster.status(via);
                    return status.margin().safeToRestart().size() == members.size()
                            && status.margin().failuresToSpare() == replicas / 2
                            && status.buildings().stream()
                                    .allMatch(building -> building.members().size() == replicas);
                },
                120);
    }

    /** A transaction that a change of leader aborts is left out. */
    private List<Told> commit(int via, int count) {
        List<Told> all = new ArrayList<>();
        for (int sent = 0; sent < count; sent++) {
            String building = any(BUILDINGS);
            String key = "k" + ++keys;
            ShardReply reply = answer(via, building, key);
            if (TestOperator.isCommitted(reply)) {
                all.add(new Told(building, key, reply.getAnswer().getDecision()));
            }
        }
        kept.addAll(all);
        recorded.addAll(all);
        audited.addAll(all);
        return all;
    }

    private ShardReply answer(int via, String building, String key) {
        ShardReply reply = site.put(via, building, key);
        for (int tries = 0; tries < 20 && !reply.hasAnswer(); tries++) {
            site.waitS(1);
            reply = site.put(via, building, key);
        }
        assertThat(reply.hasAnswer()).as("%s", reply).isTrue();
        return reply;
    }

    private void check() {
        int via = any(members);
        cluster.runUntil(cluster.node(via)::hasRejoined, 60);
        Map<String, Told> newest = new HashMap<>();
        kept.stream().filter(recorded::contains).forEach(told -> newest.put(told.building, told));
        for (String building : BUILDINGS) {
            Told last = newest.get(building);
            if (last != null && cluster.clock.wallUs() - last.decision.getProposedUs() < 500 * TestCluster.SECOND_US) {
                assertThat(answer(via, building, last.key)
                                .getAnswer()
                                .getDecision()
                                .getTxn())
                        .isEqualTo(last.decision.getTxn());
            }
            assertThat(notes(via, building)).as("the bag of " + building).isEqualTo(keysOf(kept, building));
            assertThat(site.history(via, building, Recall.newBuilder()))
                    .as("the history of " + building)
                    .isEqualTo(keysOf(recorded, building));
            assertThat(site.auditedCommits(via, building))
                    .as("the audit of " + building)
                    .filteredOn(key -> !forcedAway.contains(key))
                    .isEqualTo(keysOf(
                            audited.stream()
                                    .sorted(Comparator.comparingLong(told -> told.decision.getProposedUs()))
                                    .toList(),
                            building));
        }
        assertThat(recorded).extracting(told -> told.decision.getTxn()).doesNotHaveDuplicates();
    }

    private List<String> notes(int via, String building) {
        ReadBag.Builder read = ReadBag.newBuilder().setBag(building + "/notes").setLimit(1_000);
        ShardReply reply = cluster.await(
                cluster.send(via, building, ShardRequest.newBuilder().setRead(read)));
        assertThat(reply.hasContents()).as("%s", reply).isTrue();
        return reply.getContents().getBags(0).getEntriesList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()).get(0).toString().replace("\"", ""))
                .toList();
    }

    private static List<String> keysOf(List<Told> commits, String building) {
        return commits.stream()
                .filter(told -> told.building.equals(building))
                .map(Told::key)
                .toList();
    }

    private <T> T any(Collection<T> choices) {
        return requireNonNull(List.copyOf(choices).get(random.nextInt(choices.size())));
    }

    private static int[] numbers(Collection<Integer> nodes) {
        return nodes.stream().mapToInt(Integer::intValue).toArray();
    }
}
