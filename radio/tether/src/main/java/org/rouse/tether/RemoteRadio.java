package org.rouse.tether;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.HardwareId;
import org.rouse.wire.WakeAddress;

/** A gateway's radio on one cell, at the far end of a socket. Everything is called on the gateway's loop. */
public final class RemoteRadio implements GatewayRadio {
    /**
     * A frame says how old its samples were when it left. One that has since waited this long for a paused or overloaded
     * gateway would make an expired event look new. It is dropped, and its device repeats it.
     */
    private static final long LONGEST_WAIT_US = 1_000_000;

    /** Three seconds' worth. They are counted, and not timed, so that a pause of the gateway is not held against the radio. */
    private static final int MOST_UNANSWERED = 6;

    /** A driver that leaves so many greetings unanswered has stood still, or may have. One may only be on its way. */
    private static final int UNANSWERED_IN_A_STANDSTILL = 2;

    /** A driver has read the frames that queued during its standstill by then. It dates them as if they had just come. */
    private static final long DRAINS_US = 100_000;

    private final Loop loop;
    private final CellLink link;
    private @Nullable Listener listener;
    private @Nullable Runnable pinger;
    private boolean pingedSinceGreeting;
    private boolean driverDatesFrames;
    private boolean muted;
    private int unanswered;
    private long heardUs;
    private long stoodFromUs;
    private long drainedUs = Long.MIN_VALUE;
    private long waitedUs;
    private int payloadLimitBytes = Frame.LEAST_PAYLOAD_LIMIT_BYTES;

    public RemoteRadio(Loop loop, String cell, String gateway, DatagramSink hub) {
        this.loop = loop;
        heardUs = loop.nowUs();
        this.link = new CellLink(loop, cell, HardwareId.of(gateway), hub);
    }

    /** Until the cell has said, it is what every radio can carry. */
    @Override
    public int payloadLimitBytes() {
        return payloadLimitBytes;
    }

    @Override
    public boolean isPresent() {
        return unanswered <= MOST_UNANSWERED;
    }

    @Override
    public int mayHaveWaitedMs() {
        return (int) (Math.min(waitedUs, LONGEST_WAIT_US) / 1_000);
    }

    /** The first call attaches it to the cell. */
    @Override
    public void listen(Listener newListener) {
        if (listener == null) {
            link.stayAttached(this::greet);
        }
        listener = newListener;
    }

    /** A ping is a greeting. It stands in for the next regular one, whose answer could not be told from its own. */
    @Override
    public void ping(Runnable answered) {
        pinger = answered;
        pingedSinceGreeting = true;
        attach();
    }

    @Override
    public void setMuted(boolean wanted) {
        if (wanted != muted) {
            muted = wanted;
            attach();
        }
    }

    private void greet() {
        boolean isAnswered = pingedSinceGreeting && pinger == null;
        unanswered += isPresent() && !isAnswered ? 1 : 0;
        if (!pingedSinceGreeting) {
            attach();
        }
        pingedSinceGreeting = false;
    }

    /** A driver that dates no frames knows only the plain greeting. One that has gone may come back as such a driver. */
    private void attach() {
        driverDatesFrames &= isPresent();
        if (!driverDatesFrames) {
            link.send(new Datagram.Attach(Datagram.UNDATED));
        }
        link.send(new Datagram.Attach(loop.nowUs()));
        if (muted) {
            link.send(new Datagram.Mute());
        }
    }

    @Override
    public void send(long ticket, Frame frame, List<Long> hardwareIds) {
        link.send(new Datagram.SendDown(ticket, frame, hardwareIds));
    }

    @Override
    public void wake(long ticket, List<WakeAddress> addresses) {
        link.send(new Datagram.Call(ticket, addresses));
    }

    /** Returns false, having done nothing, if the datagram is malformed or for another radio. */
    public boolean receive(byte[] datagram) {
        return link.open(datagram).filter(this::receive).isPresent();
    }

    boolean receive(Datagram.Body body) {
        if (listener == null) {
            return false;
        }
        long nowUs = loop.nowUs();
        if (unanswered >= UNANSWERED_IN_A_STANDSTILL) {
            stoodFromUs = heardUs;
            drainedUs = nowUs + DRAINS_US;
        }
        if (body instanceof Datagram.Arrived arrived) {
            boolean dated = arrived.atUs() != Datagram.UNDATED;
            driverDatesFrames |= dated;
            waitedUs = nowUs - Math.min(dated ? arrived.atUs() : nowUs, nowUs < drainedUs ? stoodFromUs : nowUs);
            if (waitedUs <= LONGEST_WAIT_US) {
                listener.received(arrived.frame(), arrived.hops());
            }
        } else if (body instanceof Datagram.Attached attached) {
            payloadLimitBytes = attached.payloadLimitBytes();
            Runnable answered = pinger;
            pinger = null;
            if (answered != null) {
                answered.run();
            }
        } else if (body instanceof Datagram.Sent sent && sent.isCall()) {
            listener.callSent(sent.ticket(), sent.left(), sent.tookUs());
        } else if (body instanceof Datagram.Sent sent) {
            listener.frameSent(sent.ticket(), sent.left(), sent.tookUs());
        } else {
            return false;
        }
        unanswered = 0;
        heardUs = nowUs;
        return true;
    }
}
