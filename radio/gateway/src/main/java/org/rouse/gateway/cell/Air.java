package org.rouse.gateway.cell;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import org.rouse.platform.Loop;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.WakeAddress;

/** A cell's two channels, as a policy uses them. Each frame and call is reported exactly once. */
public final class Air {
    /** From a wake call's end until the device listens. */
    public static final long WAKING_US = 2_000;

    private static final long ACCESS_US = 1_300;
    private static final long BYTE_US = 32;

    private static final double USE_MEMORY_US = 10_000_000;
    private static final long REPORT_LOST_AFTER_US = 400_000;

    private final Loop loop;
    private final GatewayRadio radio;
    private final GatewayLink link;
    private final Channel frames = new Channel();
    private final Channel calls = new Channel();
    private int epoch;
    private long tickets;
    /** Airtime, which counts for less as it ages. */
    private double recentAirtimeUs;

    private long agedUs;

    /** Hears that a frame's first hop, or a call, is over. */
    public interface Sent {
        /** {@code left} is false if the channel was so busy that it was dropped. */
        void sent(boolean left);
    }

    Air(Loop loop, GatewayRadio radio, GatewayLink link) {
        this.loop = loop;
        this.radio = radio;
        this.link = link;
        agedUs = loop.nowUs();
    }

    /** How long a frame takes the data channel for each hop. */
    public static long hopUs(int payloadBytes) {
        return ACCESS_US + BYTE_US * (Frame.HEADER_BYTES + payloadBytes);
    }

    /** An empty frame, as large as the radio allows. */
    public DownlinkPacker newFrame() {
        return new DownlinkPacker(radio.payloadLimitBytes());
    }

    public void send(DownlinkPacker items, Collection<Peer> peers, Sent sent) {
        Frame frame = link.seal(epoch, items);
        count(frame, peers.stream().mapToInt(peer -> peer.path().hops()).max().orElse(1));
        radio.send(
                frames.await(sent), frame, peers.stream().map(Peer::hardwareId).toList());
    }

    public void wake(List<WakeAddress> addresses, Sent sent) {
        radio.wake(calls.await(sent), addresses);
    }

    void count(Frame frame, int hops) {
        age();
        recentAirtimeUs += (double) (hops * hopUs(frame.payloadBytes()));
    }

    /** Frames that never reached the gateway took the channel too, and are not in it. */
    int channelPercent() {
        age();
        return (int) Math.min(100, Math.round(100 * recentAirtimeUs / USE_MEMORY_US));
    }

    private void age() {
        recentAirtimeUs *= StrictMath.exp((double) (agedUs - loop.nowUs()) / USE_MEMORY_US);
        agedUs = loop.nowUs();
    }

    void setEpoch(int newEpoch) {
        epoch = newEpoch;
    }

    void frameSent(long ticket, boolean left) {
        frames.report(ticket, left);
    }

    void callSent(long ticket, boolean left) {
        calls.report(ticket, left);
    }

    private record Waiting(long ticket, long sinceUs, Sent sent) {}

    private final class Channel {
        private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
        private boolean watching;

        long await(Sent sent) {
            waiting.add(new Waiting(++tickets, loop.nowUs(), sent));
            watch();
            return tickets;
        }

        void report(long ticket, boolean left) {
            for (Waiting one : waiting) {
                if (one.ticket() == ticket) {
                    waiting.remove(one);
                    one.sent().sent(left);
                    return;
                }
            }
        }

        private void watch() {
            if (!watching && !waiting.isEmpty()) {
                watching = true;
                loop.after(waiting.element().sinceUs() + REPORT_LOST_AFTER_US - loop.nowUs(), this::giveUp);
            }
        }

        private void giveUp() {
            while (!waiting.isEmpty() && loop.nowUs() - waiting.element().sinceUs() >= REPORT_LOST_AFTER_US) {
                waiting.remove().sent().sent(false);
            }
            watching = false;
            watch();
        }
    }
}
