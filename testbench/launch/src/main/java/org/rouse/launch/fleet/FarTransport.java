package org.rouse.launch.fleet;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.scenario.Settings;
import org.rouse.simulation.play.WireConnection;

/** Holds back what goes to other coordinators for as long as the scenario's wire would take. */
final class FarTransport implements Transport {
    private final Transport near;
    private final Loop loop;
    private final Settings.Wire wire;
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Far> coordinators = new HashMap<>();

    private record Far(WireConnection connection, Queue<Runnable> onTheWay) {}

    FarTransport(Transport near, Loop loop, Settings.Wire wire) {
        this.near = near;
        this.loop = loop;
        this.wire = wire;
    }

    @Override
    public String self() {
        return near.self();
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        if (!Transport.isCoordinator(node) || node.equals(self())) {
            near.send(node, mailbox, message);
            return;
        }
        loop.execute(() -> {
            Far far =
                    coordinators.computeIfAbsent(node, first -> new Far(new WireConnection(wire), new ArrayDeque<>()));
            far.onTheWay.add(() -> near.send(node, mailbox, message));
            long nowUs = loop.nowUs();
            // Timers that are due together may run in any order, so each takes the oldest message.
            loop.after(
                    far.connection.arrivalUs(nowUs, random) - nowUs,
                    () -> far.onTheWay.remove().run());
        });
    }

    @Override
    public void listen(String mailbox, Loop receiversLoop, Receiver receiver) {
        near.listen(mailbox, receiversLoop, receiver);
    }

    @Override
    public boolean isGone(String node) {
        return near.isGone(node);
    }
}
