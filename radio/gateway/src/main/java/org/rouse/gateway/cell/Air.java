package org.rouse.gateway.cell;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.wire.Brief;
import org.rouse.wire.DeviceLife;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.WakeAddress;

/**
 * A cell's two channels, as a policy uses them. Each frame and call is reported exactly once. While the link to the radio is slow or
 * lossy, that is done when it should be over, since devices listen for less time than the radio's own report may take.
 */
public final class Air {
    private static final double USE_MEMORY_US = 5_000_000;
    static final long REPORT_LOST_AFTER_US = 400_000;
    /** A radio behind a socket drops the frames that come later than this. */
    private static final long SLOWEST_LINK_US = 1_000_000;

    /** A radio that backs off may give a frame up after a few busy checks, which is no reason to lose it. */
    private static final int TRIES_FOR_THE_CHANNEL = 3;

    private static final long GAVE_UP_EARLY_US = 100_000;

    /** One late report may be from a pause that is over. */
    private static final int LATE_IN_A_ROW = 2;

    private final Loop loop;
    private final GatewayRadio radio;
    private final GatewayLink link;
    private final RadioTiming timing = new RadioTiming();
    private final Tickets frames = new Tickets();
    private final Tickets calls = new Tickets();
    private final ProcessorPressure strain;
    final OwnDelays delays;
    private final RadioWatch ofFrames;
    private final RadioWatch ofCalls;
    private int epoch;
    private boolean onStandby;
    private long tickets;

    private long newestCall;
    private long calledUs;
    private int lateCallReports;

    /** Until then the relays may be busy with the gateway's own last frame. */
    private long ownUntilUs;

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
        ofFrames = new RadioWatch(loop, () -> onStandby);
        ofCalls = new RadioWatch(loop, () -> onStandby);
        strain = new ProcessorPressure(loop);
        delays = new OwnDelays(loop, radio, strain, timing.link());
        agedUs = loop.nowUs();
    }

    public ProcessorPressure strain() {
        return strain;
    }

    /** Whether the radio is gone, or has stopped sending. Its devices are then not to blame for their silence. */
    boolean isLost() {
        return !radio.isPresent() || ofFrames.isDead() || ofCalls.isDead();
    }

    /** Whether it is so far behind, or so often frozen, that devices are asleep again when it learns that their call has ended. */
    public boolean learnsOfCallsTooLate() {
        return lateCallReports == LATE_IN_A_ROW && !foresees();
    }

    /** What the gateway's lack of time asks of this device: see {@link ProcessorPressure#spacingUs}. */
    public long spacingUs(Peer peer) {
        return peer.isUrgent() ? 0 : strain.spacingUs();
    }

    public RadioTiming timing() {
        return timing;
    }

    /** The share of the last few seconds that the data channel was busy, with a guess at the frames that were lost. */
    public double use() {
        age();
        return recentAirtimeUs / USE_MEMORY_US;
    }

    int mayHaveWaitedMs() {
        return radio.mayHaveWaitedMs();
    }

    /** An empty frame, as large as the radio allows. */
    public OutgoingFrame newFrame() {
        return new OutgoingFrame(radio.payloadLimitBytes(), loop.nowUs());
    }

    public void send(OutgoingFrame frame, Sent sent) {
        used((double) frame.hops() * timing.hopUs(frame.sizeBytes()));
        List<Long> hardwareIds = new ArrayList<>(frame.peers.size());
        for (Peer peer : frame.peers) {
            hardwareIds.add(peer.hardwareId());
            peer.spoken.sent();
        }
        hand(
                link.seal(
                        epoch,
                        frame.packer,
                        address -> frame.peerAt(address).hardwareId(),
                        address -> markFor(frame, frame.peerAt(address))),
                hardwareIds,
                frame.hops(),
                TRIES_FOR_THE_CHANNEL,
                foresees() ? foreseeFrame(frame.sizeBytes(), sent) : sent);
    }

    private boolean foresees() {
        return timing.link().isBad(loop.nowUs());
    }

    /** Gives what is to hear the radio's report, which then only corrects the length of the queue. */
    private Sent foreseeFrame(int payloadBytes, Sent sent) {
        long handedUs = loop.nowUs();
        long hopUs = timing.hopUs(payloadBytes);
        loop.after(hopUs + timing.queueUs(), () -> {
            timing.frameReported(0);
            sent.sent(true);
        });
        return left -> {
            if (left) {
                timing.frameWaited(Math.max(0, loop.nowUs() - handedUs - hopUs - timing.lateUs()));
            }
        };
    }

    private int markFor(OutgoingFrame frame, Peer peer) {
        return frame.blank.contains(peer)
                ? DeviceLife.UNMARKED
                : peer.mark.next(
                        link, peer.hardwareId(), peer.mayBeInAnotherLife(loop.nowUs()), peer.parts().length > 0);
    }

    private void hand(Frame frame, List<Long> hardwareIds, int hops, int tries, Sent sent) {
        long handedUs = loop.nowUs();
        boolean alone = frames.waiting.isEmpty() && handedUs >= ownUntilUs;
        long ticket = frames.await(timing.hopUs(frame.payloadBytes()), (left, radioUs) -> {
            long tookUs = loop.nowUs() - handedUs;
            ownUntilUs = loop.nowUs() + (hops - 1) * timing.hopUs(frame.payloadBytes());
            timing.frameReported(tookUs - radioUs);
            if (left && alone) {
                timing.frameTook(radioUs, frame.payloadBytes());
            }
            if (!left) {
                ofFrames.failed(() -> hand(frame, hardwareIds, hops, 1, any -> {}));
            }
            if (!left && tries > 1 && tookUs < GAVE_UP_EARLY_US) {
                hand(frame, hardwareIds, hops, tries - 1, sent);
            } else {
                sent.sent(left);
            }
        });
        radio.send(ticket, frame, hardwareIds);
    }

    public void wake(List<WakeAddress> addresses, Sent sent) {
        boolean alone = calls.waiting.isEmpty() && addresses.size() == 1;
        boolean foreseen = foresees();
        if (foreseen) {
            loop.after(timing.callUs() + (addresses.size() - 1) * RadioTiming.ADDRESS_US, () -> sent.sent(true));
        }
        long ticket = calls.await(timing.callUs(), (left, radioUs) -> {
            if (left && alone) {
                timing.callTook(radioUs);
            }
            if (!left) {
                ofCalls.failed(() -> wake(addresses, any -> {}));
            }
            if (!foreseen) {
                sent.sent(left);
            }
        });
        newestCall = ticket;
        calledUs = loop.nowUs();
        radio.wake(ticket, addresses);
    }

    void used(double airtimeUs) {
        age();
        recentAirtimeUs += airtimeUs;
    }

    void setEpoch(int newEpoch) {
        epoch = newEpoch;
        onStandby = false;
        radio.setMuted(false);
    }

    /** On standby, all that it hears is for a take-over that may never come. So that is the first work to go. */
    void spare(boolean gatewayIsStrained) {
        radio.setMuted(onStandby && gatewayIsStrained);
    }

    void standBy() {
        onStandby = true;
    }

    void frameSent(long ticket, boolean left, long tookUs) {
        // Also if the report is late, which may be the gateway's own fault.
        if (left) {
            ofFrames.left();
        }
        frames.report(ticket, left, tookUs);
    }

    void callSent(long ticket, boolean left, long tookUs) {
        if (left) {
            ofCalls.left();
            boolean late = ticket != newestCall || loop.nowUs() - calledUs - tookUs >= Brief.AFTER_CALL_MS * 1_000L;
            lateCallReports = late ? Math.min(lateCallReports + 1, LATE_IN_A_ROW) : 0;
        }
        calls.report(ticket, left, tookUs);
    }

    private void age() {
        long nowUs = loop.nowUs();
        if (nowUs > agedUs) {
            recentAirtimeUs *= StrictMath.exp((double) (agedUs - nowUs) / USE_MEMORY_US);
            agedUs = nowUs;
        }
    }

    private interface Reported {
        void reported(boolean left, long radioUs);
    }

    private record Waiting(long ticket, long sinceUs, long usualUs, Reported then) {}

    /** What one channel has yet to report. */
    private final class Tickets {
        final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
        private boolean watching;
        /** One that was given up. Its report may yet come, over a link that is so slow. */
        private @Nullable Waiting overdue;

        long await(long usualUs, Reported then) {
            waiting.add(new Waiting(++tickets, loop.nowUs(), usualUs, then));
            watch();
            return tickets;
        }

        void report(long ticket, boolean left, long tookUs) {
            if (overdue != null && overdue.ticket() == ticket) {
                timing.link().answered(loop.nowUs() - overdue.sinceUs() - tookUs, loop.nowUs());
                overdue = null;
            }
            for (Waiting one : waiting) {
                if (one.ticket() == ticket) {
                    waiting.remove(one);
                    delays.exchanged(loop.nowUs() - one.sinceUs() - tookUs);
                    one.then().reported(left, Math.max(0, Math.min(tookUs, loop.nowUs() - one.sinceUs())));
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
                Waiting one = waiting.remove();
                boolean lost = delays.gaveUp(one.sinceUs());
                if (lost && (overdue == null || loop.nowUs() - overdue.sinceUs() > SLOWEST_LINK_US)) {
                    overdue = one;
                }
                // The wait for a lost report is no queue on the channel.
                one.then().reported(false, lost ? one.usualUs() : REPORT_LOST_AFTER_US);
            }
            watching = false;
            watch();
        }
    }
}
