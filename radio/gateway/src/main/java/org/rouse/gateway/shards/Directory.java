package org.rouse.gateway.shards;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/**
 * Keeps the newest list of this gateway's cells and their shards, by asking those shards' members in turn. While nobody answers it asks more
 * widely, since behind a line that is down only a few of all the coordinators can be reached.
 *
 * <p>Each coordinator that is asked costs both ends a handshake and a connection. So a gateway that has no shards yet stays with the one that answered, and later with a few.
 */
public final class Directory {
    public static final String MAILBOX = "directory";

    private static final long FIRST_ASK_EVERY_US = 200_000;
    private static final long ASK_EVERY_US = 2_000_000;
    private static final int WIDENS_AFTER_ASKS = 5;
    private static final int MOST_DOUBLINGS = 5;
    private static final int STAYS_FOR_ASKS = 25;
    private static final int FEW = 3;

    private final Loop loop;
    private final Transport transport;
    private final Consumer<GatewayDirectory> changed;
    private final List<String> firstFew;
    private List<String> coordinators;
    private GatewayDirectory current = GatewayDirectory.getDefaultInstance();
    private List<String> members = List.of();
    private int turn;
    private int unanswered;
    private long asksWithoutShards;
    private @Nullable String answerer;

    public Directory(
            Loop loop,
            Transport transport,
            RandomGenerator random,
            List<String> coordinators,
            Consumer<GatewayDirectory> changed) {
        if (coordinators.isEmpty()) {
            throw new IllegalArgumentException("a gateway needs the name of at least one coordinator");
        }
        this.loop = loop;
        this.transport = transport;
        this.changed = changed;
        this.coordinators = List.copyOf(coordinators);
        this.turn = random.nextInt(coordinators.size());
        this.firstFew = IntStream.rangeClosed(turn + 1, turn + FEW)
                .mapToObj(index -> coordinators.get(index % coordinators.size()))
                .toList();
    }

    public GatewayDirectory current() {
        return current;
    }

    /** Asks now, and from then on by itself. */
    public void keepAsking() {
        int widenings = unanswered++ / WIDENS_AFTER_ASKS;
        List<String> asked = widenings > 0 || answerer == null
                ? coordinators
                : members.isEmpty() ? withoutShards(answerer) : members;
        int count = widenings > 0 && current.getVersion() == 0
                ? Math.min(asked.size(), 1 << Math.min(widenings, MOST_DOUBLINGS))
                : 1;
        AskDirectory ask = AskDirectory.newBuilder()
                .setVersion(current.getVersion())
                .setWantsAnswer(true)
                .build();
        for (int sent = 0; sent < count; sent++) {
            transport.send(asked.get(Math.floorMod(++turn, asked.size())), MAILBOX, ask.toByteArray());
        }
        // On round times of day, like the heartbeats of a session at rest.
        loop.after(
                current.getCellsCount() == 0
                        ? FIRST_ASK_EVERY_US
                        : ASK_EVERY_US - Math.floorMod(loop.wallUs(), ASK_EVERY_US),
                this::keepAsking);
    }

    /** A coordinator that has been removed or cut off goes on answering, and never learns of the cell. */
    private List<String> withoutShards(String lastAnswerer) {
        return ++asksWithoutShards < STAYS_FOR_ASKS
                ? List.of(lastAnswerer)
                : Stream.concat(firstFew.stream(), Stream.of(lastAnswerer))
                        .distinct()
                        .toList();
    }

    public void receive(String from, GatewayDirectory directory) {
        answerer = from;
        unanswered = 0;
        if (directory.getVersion() <= current.getVersion()) {
            return;
        }
        current = directory;
        if (directory.getCoordinatorsCount() > 0) {
            coordinators = directory.getCoordinatorsList();
        }
        members = directory.getShardsList().stream()
                .flatMap(shard -> shard.getMembersList().stream())
                .distinct()
                .toList();
        changed.accept(directory);
    }

    public boolean isCoordinator(String node) {
        return coordinators.contains(node);
    }
}
