package org.rouse.gateway.shards;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/** Keeps the newest list of this gateway's cells and their shards, by asking the coordinators in turn. */
public final class Directory {
    public static final String MAILBOX = "directory";

    private static final long FIRST_ASK_EVERY_US = 200_000;
    private static final long ASK_EVERY_US = 2_000_000;

    private final Loop loop;
    private final Transport transport;
    private final Consumer<GatewayDirectory> changed;
    private List<String> coordinators;
    private GatewayDirectory current = GatewayDirectory.getDefaultInstance();
    private int turn;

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
    }

    public GatewayDirectory current() {
        return current;
    }

    /** Asks now, and from then on by itself. */
    public void keepAsking() {
        turn = (turn + 1) % coordinators.size();
        AskDirectory ask =
                AskDirectory.newBuilder().setVersion(current.getVersion()).build();
        transport.send(coordinators.get(turn), MAILBOX, ask.toByteArray());
        loop.after(current.getCellsCount() == 0 ? FIRST_ASK_EVERY_US : ASK_EVERY_US, this::keepAsking);
    }

    public void receive(GatewayDirectory directory) {
        if (directory.getVersion() <= current.getVersion()) {
            return;
        }
        current = directory;
        transport.admitFrom(directory.getLeastGenerationsMap(), directory.getIssuedAfterSMap());
        if (directory.getCoordinatorsCount() > 0) {
            coordinators = directory.getCoordinatorsList();
        }
        changed.accept(directory);
    }

    public boolean isCoordinator(String node) {
        return coordinators.contains(node);
    }
}
