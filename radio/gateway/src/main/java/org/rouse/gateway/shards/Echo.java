package org.rouse.gateway.shards;

import org.rouse.messages.proto.GatewayTimes;
import org.rouse.messages.proto.ToGateway;

/** The newest stamp of a leader's, which goes back to it so that it can time the round trip. */
final class Echo {
    private static final long LEAST_APART_US = 90_000;

    private long term;
    private long stampUs;
    private long readUs;
    private long sentUs = Long.MIN_VALUE / 2;

    void hear(ToGateway message, long nowUs) {
        if (message.hasSentUs()) {
            term = message.getTerm();
            stampUs = message.getSentUs();
            readUs = nowUs;
        }
    }

    boolean isDue(long nowUs) {
        return nowUs - sentUs >= LEAST_APART_US;
    }

    GatewayTimes.Builder addTo(GatewayTimes.Builder times, long nowUs) {
        sentUs = nowUs;
        return times.setTerm(term).setEchoUs(stampUs).setHeldUs(nowUs - readUs);
    }
}
