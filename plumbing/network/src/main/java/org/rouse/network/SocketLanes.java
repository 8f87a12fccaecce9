package org.rouse.network;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spreads a node's accepted connections over threads. The first few hundred stay with its reactor, where nothing is handed over. One
 * thread cannot serve the messages of many more cells than that, so the rest go to <b>lanes</b>: reactors of one thread and no loop.
 */
final class SocketLanes {
    /** At the peak, so many cells keep a thread's sockets about a third busy. See journal/decisions/processor-time/node-time.md. */
    static final int CONNECTIONS_A_LANE = 400;

    private final Reactor main;
    private final int connectionsALane;
    private final List<Lane> lanes = new ArrayList<>();

    private record Lane(Reactor reactor, AtomicInteger connections) {}

    SocketLanes(Reactor main, int connectionsALane) {
        this.main = main;
        this.connectionsALane = connectionsALane;
        lanes.add(new Lane(main, new AtomicInteger()));
    }

    /** The connection stays with its thread for life. */
    synchronized void register(Channel connection) {
        Lane least = Collections.min(lanes, Comparator.comparingInt(lane -> lane.connections.get()));
        if (least.connections.get() >= connectionsALane && lanes.size() < main.mostLanes()) {
            least = new Lane(main.lane("sockets-" + lanes.size()), new AtomicInteger());
            lanes.add(least);
        }
        AtomicInteger connections = least.connections;
        connections.incrementAndGet();
        var unused = connection.closeFuture().addListener(closed -> connections.decrementAndGet());
        var unusedToo = least.reactor.sockets.register(connection);
    }

    synchronized int count() {
        return lanes.size();
    }
}
