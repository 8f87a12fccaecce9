package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.Map;

/** Which certificates a node still takes. One that is revoked, or of which a renewal has been seen, loses its connections. */
final class Doorlist {
    private static final AttributeKey<Boolean> SHOWN_OUT = AttributeKey.valueOf(Doorlist.class, "shown out");

    private final Map<String, Integer> renewals = new HashMap<>();
    private final Map<Channel, Shown> open = new HashMap<>();
    private Map<String, Integer> least = Map.of();

    private record Shown(String node, int generation) {}

    Doorlist(String self, int ownGeneration) {
        if (ownGeneration > 0) {
            renewals.put(self, ownGeneration);
        }
    }

    /** Throws {@link IllegalArgumentException} to turn the node away. */
    synchronized void admit(String node, int generation, Channel channel) {
        Shown shown = new Shown(node, generation);
        if (!isGood(shown)) {
            throw new IllegalArgumentException("the certificate of " + node
                    + " is revoked or has been renewed; give it the new one from 'rouse init --renew'");
        }
        open.put(channel, shown);
        var unused = channel.closeFuture().addListener(closed -> forget(channel));
        if (generation > renewals.getOrDefault(node, 0)) {
            renewals.put(node, generation);
            showOut();
        }
    }

    /** Such a channel's thread may read more before it gets round to closing it. */
    static boolean isShownOut(Channel channel) {
        return channel.hasAttr(SHOWN_OUT);
    }

    synchronized void admitFrom(Map<String, Integer> leastGenerations) {
        if (!least.equals(leastGenerations)) {
            least = Map.copyOf(leastGenerations);
            showOut();
        }
    }

    synchronized Map<String, Integer> renewals() {
        return Map.copyOf(renewals);
    }

    private synchronized void forget(Channel channel) {
        open.remove(channel);
    }

    private boolean isGood(Shown shown) {
        return shown.generation >= Math.max(least.getOrDefault(shown.node, 0), renewals.getOrDefault(shown.node, 0));
    }

    private void showOut() {
        Map.copyOf(open).forEach((channel, shown) -> {
            if (!isGood(shown)) {
                channel.attr(SHOWN_OUT).set(true);
                channel.pipeline()
                        .fireExceptionCaught(
                                new IllegalArgumentException("the certificate of " + shown.node + " has ended"));
            }
        });
    }
}
