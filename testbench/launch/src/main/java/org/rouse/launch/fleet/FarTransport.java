package org.rouse.launch.fleet;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Wan;
import org.rouse.simulation.play.WireConnection;

/** Holds back what a coordinator sends, and what gateways send it, for as long as the scenario's network would take. */
final class FarTransport implements Transport {
    private final Transport near;
    private final Loop loop;
    private final Wan wan;
    private final Map<String, Far> outgoing = new HashMap<>();

    private record Far(WireConnection connection, Queue<Runnable> onTheWay) {}

    FarTransport(Transport near, Loop loop, Wan wan) {
        this.near = near;
        this.loop = loop;
        this.wan = wan;
    }

    @Override
    public String self() {
        return near.self();
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        if (isNear(node)) {
            near.send(node, mailbox, message);
        } else {
            loop.execute(() -> hold(outgoing, node, loop, () -> near.send(node, mailbox, message)));
        }
    }

    private boolean isNear(String node) {
        return wan.between(self(), node).equals(Settings.Wire.PERFECT);
    }

    private void hold(Map<String, Far> byNode, String node, Loop on, Runnable delivery) {
        Far far = byNode.computeIfAbsent(
                node, first -> new Far(new WireConnection(wan.between(self(), node)), new ArrayDeque<>()));
        far.onTheWay.add(delivery);
        long nowUs = on.nowUs();
        // Timers that are due together may run in any order, so each takes the oldest message.
        on.after(
                far.connection.arrivalUs(nowUs, ThreadLocalRandom.current()) - nowUs,
                () -> far.onTheWay.remove().run());
    }

    @Override
    public void listen(String mailbox, Loop receiversLoop, Receiver receiver) {
        Map<String, Far> incoming = new HashMap<>();
        near.listen(mailbox, receiversLoop, (from, message) -> {
            if (Transport.isCoordinator(from) || isNear(from)) {
                receiver.receive(from, message);
            } else {
                hold(incoming, from, receiversLoop, () -> receiver.receive(from, message));
            }
        });
    }

    @Override
    public boolean isGone(String node) {
        return near.isGone(node);
    }
}
