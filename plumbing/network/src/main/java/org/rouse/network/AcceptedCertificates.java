package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Which certificates a node still takes. One that is revoked, or of which a renewal has been seen, loses its connections. */
final class AcceptedCertificates {
    private static final AttributeKey<Boolean> SHOWN_OUT =
            AttributeKey.valueOf(AcceptedCertificates.class, "shown out");

    private final Map<String, Shown> renewals = new HashMap<>();
    private final Map<Channel, Shown> open = new HashMap<>();
    private final Map<String, Instant> expiries = new ConcurrentHashMap<>();
    private Map<String, Integer> least = Map.of();
    private Map<String, Long> issuedAfter = Map.of();

    private record Shown(String node, int generation, long issuedS) {
        Shown(String node, X509Certificate certificate) {
            this(node, Authority.generation(certificate), Authority.issuedS(certificate));
        }
    }

    AcceptedCertificates(String self, X509Certificate own) {
        expiries.put(self, own.getNotAfter().toInstant());
        if (Authority.generation(own) > 0) {
            renewals.put(self, new Shown(self, own));
        }
    }

    /** Throws {@link IllegalArgumentException} to turn the node away. */
    synchronized void admit(String node, X509Certificate certificate, Channel channel) {
        Shown shown = new Shown(node, certificate);
        if (!isGood(shown)) {
            throw new IllegalArgumentException("the certificate of " + node
                    + " is revoked or has been renewed; give it the new one from 'rouse init --renew'");
        }
        open.put(channel, shown);
        expiries.put(node, certificate.getNotAfter().toInstant());
        var unused = channel.closeFuture().addListener(closed -> forget(channel));
        if (shown.generation > newestShown(node)) {
            renewals.put(node, shown);
            showOut();
        }
    }

    /** Such a channel's thread may read more before it gets round to closing it. */
    static boolean isShownOut(Channel channel) {
        return channel.hasAttr(SHOWN_OUT);
    }

    synchronized void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {
        if (!least.equals(leastGenerations) || !issuedAfter.equals(issuedAfterS)) {
            issuedAfter = Map.copyOf(issuedAfterS);
            least = Map.copyOf(leastGenerations);
            showOut();
        }
    }

    synchronized Map<String, Integer> renewals() {
        return renewals.values().stream()
                .filter(this::isGood)
                .collect(Collectors.toUnmodifiableMap(Shown::node, Shown::generation));
    }

    Map<String, Instant> expiries() {
        return Collections.unmodifiableMap(expiries);
    }

    private synchronized void forget(Channel channel) {
        open.remove(channel);
    }

    private boolean isGood(Shown shown) {
        return shown.generation >= Math.max(least.getOrDefault(shown.node, 0), newestShown(shown.node))
                && shown.issuedS > issuedAfter.getOrDefault(shown.node, Long.MIN_VALUE);
    }

    private int newestShown(String node) {
        Shown newest = renewals.get(node);
        return newest == null ? 0 : newest.generation;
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
