package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.LogSizes;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.site.Place;

/** Coordinators with real shards and logs, on one virtual clock. */
final class TestCluster {
    static final String ADMIN_SECRET = "first secret";
    static final long SECOND_US = 1_000_000;

    final VirtualClock clock = new VirtualClock(1_800_000_000L * SECOND_US);
    /** Says by its mailbox whether a message is lost. */
    Predicate<String> loses = mailbox -> false;

    /** The same, by the node that it is for too. */
    BiPredicate<String, String> losesTo = (node, mailbox) -> false;

    /** This node gets no directory, from its peers or from the catalog's log. */
    String withholdsDirectoryFrom = "";

    /** Moves the nodes' clocks on without running anything, as a pause of their processes does. */
    long skippedUs;

    /** A node's clocks and timers throw when they are used from a stack that this picks. Its frames are given as "Class.method". */
    @Nullable
    Predicate<List<String>> plantedError;

    /** The errors that a leader may contain. Any other fails the test. */
    Class<? extends Throwable> expectedError = PlantedError.class;

    int containedErrors;
    private Consumer<Decision> onDecision = decision -> {};

    /** It goes with each transaction, and so puts that in the audit. */
    String reason = "";

    /** How much longer a message takes, by its sender and mailbox. */
    ToLongBiFunction<String, String> delayUs = (from, mailbox) -> 0;

    /** What each node has measured of its links. */
    Delays measured = Delays.NONE;

    /** How far the nodes' date and time are ahead. */
    long wallAheadUs;
    /** How much further some nodes' are. */
    final Map<String, Long> ownWallAheadUs = new HashMap<>();

    /** When the certificates expire that every node has seen. */
    final Map<String, Instant> certificateExpiries = new HashMap<>();

    /** For the nodes that start from now on. */
    LogSizes logSizes = LogSizes.DEFAULT;

    long heapBytes = Long.MAX_VALUE;
    /** How long a node's work in the background waits. */
    LongSupplier backgroundUs = () -> 0;

    /** Whether their cluster file has a row for the first. */
    boolean listsTheFirst = true;
    /** Where their cluster file puts the coordinators. */
    final Map<String, Place> places = new HashMap<>();
    /** The sites whose lines are down. */
    final Set<String> linesDown = new HashSet<>();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, SpareLoop> spareLoops = new HashMap<>();
    private final boolean hasSpareLoops;
    private NodeSettings settings;
    private final Map<String, Life> lives = new HashMap<>();
    private final Map<Integer, CoordinatorNode> nodes = new HashMap<>();
    private final Map<Integer, SimulatedDisk> disks = new HashMap<>();

    TestCluster(int founders, int replicas) {
        this(founders, replicas, false);
    }

    /** With spare loops, the leader of a site's only building has one to itself. */
    TestCluster(int founders, int replicas, boolean hasSpareLoops) {
        this(founders, replicas, hasSpareLoops, Release.CURRENT);
    }

    /** One founder in each place, which is written as "site/room". */
    TestCluster(int replicas, List<String> places) {
        this(places.size(), replicas, false, Release.CURRENT, places);
    }

    /** The last founder runs the given release. */
    TestCluster(int founders, int replicas, boolean hasSpareLoops, Release last) {
        this(founders, replicas, hasSpareLoops, last, List.of());
    }

    private TestCluster(int founders, int replicas, boolean hasSpareLoops, Release last, List<String> where) {
        for (int i = 0; i < where.size(); i++) {
            String[] parts = where.get(i).split("/", -1);
            places.put(name(i + 1), new Place(parts[0], parts[1]));
        }
        this.hasSpareLoops = hasSpareLoops;
        List<String> names =
                IntStream.rangeClosed(1, founders).mapToObj(TestCluster::name).toList();
        settings = new NodeSettings(names, replicas, TokenGrant.hash(ADMIN_SECRET));
        IntStream.range(1, founders).forEach(this::start);
        start(founders, last);
        clock.advance(2 * SECOND_US);
    }

    static String name(int number) {
        return "coordinator-" + number;
    }

    static int number(String name) {
        return Integer.parseInt(name.substring(name.indexOf('-') + 1));
    }

    CoordinatorNode node(int number) {
        return Objects.requireNonNull(nodes.get(number));
    }

    SimulatedDisk disk(int number) {
        return disks.computeIfAbsent(number, n -> new SimulatedDisk(clock, random.split()));
    }

    Life life(int number) {
        return Objects.requireNonNull(lives.get(name(number)));
    }

    private boolean isCut(String from, String to) {
        String here = places.getOrDefault(from, Place.UNSTATED).site();
        String there = places.getOrDefault(to, Place.UNSTATED).site();
        return !here.equals(there) && (linesDown.contains(here) || linesDown.contains(there));
    }

    private static boolean bringsDirectory(String mailbox, byte[] message) {
        try {
            return mailbox.equals("raft/(catalog)")
                    || (mailbox.equals("peers")
                            && Set.of(Gossip.KindCase.DIRECTORY, Gossip.KindCase.DIFFERENCE)
                                    .contains(Gossip.parser()
                                            .parseFrom(message, 1, message.length - 1)
                                            .getKindCase()));
        } catch (InvalidProtocolBufferException unreadable) {
            throw new AssertionError(unreadable);
        }
    }

    /** For a node that is down. */
    void swapDisk(int number, SimulatedDisk other) {
        disks.put(number, other);
    }

    /** Changes the cluster file, and the option, that nodes start with from now on. */
    void list(int coordinators, int replicas) {
        List<String> names = IntStream.rangeClosed(1, coordinators)
                .mapToObj(TestCluster::name)
                .toList();
        settings = new NodeSettings(names, replicas, settings.firstTokenHash());
    }

    /** The cluster file of the nodes that start from now on. */
    void listOnly(int... numbers) {
        settings = new NodeSettings(
                IntStream.of(numbers).mapToObj(TestCluster::name).toList(),
                settings.replicas(),
                settings.firstTokenHash());
    }

    /** Empties every node, and starts them on credentials that came with this first token. */
    void startAgainFrom(String firstSecret) {
        settings = new NodeSettings(settings.founders(), settings.replicas(), TokenGrant.hash(firstSecret));
        List<Integer> all = List.copyOf(nodes.keySet());
        all.forEach(this::kill);
        all.forEach(node -> disk(node).wipe());
        all.forEach(this::start);
        clock.advance(5 * SECOND_US);
    }

    SpareLoop spareLoop(int number) {
        return Objects.requireNonNull(spareLoops.get(number));
    }

    void start(int number) {
        start(number, Release.CURRENT);
    }

    void start(int number, Release release) {
        Life life = connect(name(number));
        spareLoops.put(number, new SpareLoop(life));
        List<Loop> loops = hasSpareLoops ? List.of(life, life, spareLoop(number)) : List.of(life, life);
        NodeResources resources = new NodeResources(
                loops,
                life,
                task -> life.after(backgroundUs.getAsLong(), task),
                life,
                disk(number),
                random.split(),
                heapBytes,
                () -> 0);
        nodes.put(
                number,
                CoordinatorNode.start(
                        new NodeSettings(
                                settings.founders(),
                                settings.replicas(),
                                settings.firstTokenHash(),
                                logSizes,
                                release,
                                listsTheFirst,
                                Map.copyOf(places)),
                        resources,
                        new NodeListener() {
                            @Override
                            public void decided(Decision decision) {
                                onDecision.accept(decision);
                            }

                            @Override
                            public void contained(String group, Throwable error) {
                                if (!expectedError.isInstance(error)) {
                                    NodeListener.super.contained(group, error);
                                }
                                containedErrors++;
                            }

                            @Override
                            public void fatal(String why) {
                                throw new AssertionError(why);
                            }
                        }));
    }

    private void throwIfPlanted() {
        if (plantedError != null
                && plantedError.test(StackWalker.getInstance().walk(frames -> frames.map(frame -> frame.getClassName()
                                        .substring(frame.getClassName().lastIndexOf('.') + 1)
                                + "." + frame.getMethodName())
                        .takeWhile(frame -> !frame.startsWith("VirtualClock."))
                        .toList()))) {
            throw new PlantedError();
        }
    }

    private static final class PlantedError extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    void onDecision(Consumer<Decision> listener) {
        onDecision = listener;
    }

    void kill(int number) {
        Objects.requireNonNull(lives.get(name(number))).dead = true;
        disk(number).crash();
    }

    Life connect(String name) {
        Life life = new Life(name);
        lives.put(name, life);
        return life;
    }

    <T> T await(CompletableFuture<T> answer) {
        runUntil(answer::isDone, 130);
        return answer.join();
    }

    void runUntil(BooleanSupplier condition, int mostSeconds) {
        long untilUs = clock.nowUs() + mostSeconds * SECOND_US;
        while (!condition.getAsBoolean()) {
            assertThat(clock.nowUs()).as("the time by which it should happen").isLessThan(untilUs);
            clock.advance(10_000);
        }
    }

    CompletableFuture<ShardReply> send(int via, String building, ShardRequest.Builder request) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        node(via).request(building, request.build(), answer -> {
            assertThat(reply.complete(answer)).as("answered only once").isTrue();
        });
        return reply;
    }

    CompletableFuture<ShardReply> submit(int via, String building, String key, String lines) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key)
                .setLines(lines)
                .setDeadlineMs(10_000)
                .setWhy(reason);
        return send(via, building, ShardRequest.newBuilder().setSubmit(submit));
    }

    ClusterStatus status(int via) {
        return await(node(via).status());
    }

    /** One life of a node: its loop, and its end of the network. */
    final class Life implements Loop, Transport {
        final List<byte[]> unclaimed = new ArrayList<>();
        Map<String, Integer> leastGenerations = Map.of();
        Map<String, Long> issuedAfterS = Map.of();
        private final String name;
        private final Map<String, Receiver> mailboxes = new HashMap<>();
        private boolean dead;

        Life(String name) {
            this.name = name;
        }

        @Override
        public long nowUs() {
            throwIfPlanted();
            return clock.nowUs() + skippedUs;
        }

        @Override
        public long wallUs() {
            throwIfPlanted();
            return clock.wallUs() + wallAheadUs + ownWallAheadUs.getOrDefault(name, 0L);
        }

        @Override
        public void execute(Runnable task) {
            after(0, task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            throwIfPlanted();
            return clock.after(delayUs, () -> {
                if (!dead) {
                    task.run();
                }
            });
        }

        @Override
        public String self() {
            return name;
        }

        @Override
        public void send(String node, String mailbox, byte[] message) {
            Life to = lives.get(node);
            if (!dead
                    && to != null
                    && !loses.test(mailbox)
                    && !isCut(name, node)
                    && !losesTo.test(node, mailbox)
                    && !(node.equals(withholdsDirectoryFrom) && bringsDirectory(mailbox, message))) {
                to.after(200 + delayUs.applyAsLong(name, mailbox), () -> to.mailboxes
                        .getOrDefault(mailbox, (from, bytes) -> to.unclaimed.add(bytes))
                        .receive(name, message));
            }
        }

        @Override
        public Delays delays(String node) {
            return measured;
        }

        @Override
        public Map<String, Instant> certificateExpiries() {
            return certificateExpiries;
        }

        @Override
        public void admitFrom(Map<String, Integer> generations, Map<String, Long> seconds) {
            leastGenerations = generations;
            issuedAfterS = seconds;
        }

        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {
            mailboxes.put(mailbox, receiver);
        }
    }
}
