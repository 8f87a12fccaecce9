package org.rouse.tether;

import java.util.Optional;
import org.rouse.platform.Loop;
import org.rouse.wire.HardwareId;

/** A remote radio's line to its cell. It keeps announcing itself, so either end may restart. */
public final class CellLink {
    private static final long ATTACH_PERIOD_US = 500_000;

    private final Loop loop;
    private final long cell;
    private final long radio;
    private final DatagramSink peer;

    public CellLink(Loop loop, String cell, long radio, DatagramSink peer) {
        this.loop = loop;
        this.cell = HardwareId.of(cell);
        this.radio = radio;
        this.peer = peer;
    }

    /** Later greetings fall on round times of day, like the heartbeats of a session at rest, so one wake serves a whole process. */
    public void stayAttached(Runnable greeting) {
        greeting.run();
        long pastRoundUs = Math.floorMod(loop.wallUs() + ATTACH_PERIOD_US / 2, ATTACH_PERIOD_US) - ATTACH_PERIOD_US / 2;
        loop.after(ATTACH_PERIOD_US - pastRoundUs, () -> stayAttached(greeting));
    }

    public void send(Datagram.Body body) {
        peer.send(DatagramCodec.encode(new Datagram(cell, radio, body)));
    }

    /** Empty if the datagram is malformed or for another radio. */
    public Optional<Datagram.Body> open(byte[] bytes) {
        return DatagramCodec.decode(bytes)
                .filter(datagram -> datagram.cell() == cell && datagram.radio() == radio)
                .map(Datagram::body);
    }
}
