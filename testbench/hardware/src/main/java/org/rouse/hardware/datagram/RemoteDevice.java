package org.rouse.hardware.datagram;

import java.util.HashMap;
import java.util.Map;
import org.rouse.hardware.Agenda;
import org.rouse.hardware.Antenna;
import org.rouse.hardware.Bench;
import org.rouse.hardware.DeviceRack;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.FrameFormat;
import org.rouse.hardware.Physics;
import org.rouse.hardware.Station;
import org.rouse.platform.Loop;
import org.rouse.tether.Bundler;
import org.rouse.tether.CellLink;
import org.rouse.tether.Datagram;
import org.rouse.tether.DatagramSink;
import org.rouse.wire.Frame;
import org.rouse.wire.HardwareId;

/**
 * One device in a process of its own. Its clock, flash and meter are here; its path and channels are in the cell that a
 * {@link CellHub} hosts. Everything is called on its loop.
 */
public final class RemoteDevice {
    /** If the cell's report on a frame has not come by then, the frame is taken as dropped. */
    private static final long REPORT_TIMEOUT_US = Physics.MAX_CHANNEL_WAIT_US + 50_000;

    private final Agenda agenda;
    private final FrameFormat format;
    private final CellLink link;
    private final DeviceRack rack;
    private final Station station;
    private final Map<Long, Antenna.Sender> unreported = new HashMap<>();
    private long tickets;

    public RemoteDevice(Loop loop, String cell, DeviceSetup setup, FrameFormat format, Bench bench, DatagramSink hub) {
        this.agenda = new Agenda(loop);
        this.format = format;
        this.link = new CellLink(loop, cell, setup.provisioning().hardwareId(), hub);
        this.rack = new DeviceRack(agenda, format, bench);
        this.station = rack.install(setup, this::send);
        loop.execute(() -> link.stayAttached(() ->
                link.send(new Datagram.Fit(HardwareId.of(setup.provisioning().name())))));
    }

    /** A rack of this one device. */
    public DeviceRack devices() {
        return rack;
    }

    /**
     * Ignores what is malformed or for another radio. The hub answers in bundles if another radio had this port before, as one that
     * was killed may have.
     */
    public void receive(byte[] bytes) {
        Bundler.unpack(bytes, this::take);
    }

    private void take(byte[] datagram) {
        Datagram.Body body = link.open(datagram).orElse(null);
        if (body instanceof Datagram.Arrived arrived) {
            agenda.input(() -> station.frameArrives(arrived.frame()));
        } else if (body instanceof Datagram.Call call) {
            agenda.input(() -> station.callArrives(call.addresses()));
        } else if (body instanceof Datagram.Sent sent) {
            agenda.input(() -> report(sent.ticket(), sent.left()));
        }
    }

    private void send(Frame frame, Antenna.Sender sender) {
        long ticket = ++tickets;
        unreported.put(ticket, sender);
        if (sender.isHeard()) {
            link.send(new Datagram.SendUp(ticket, frame));
            agenda.after(REPORT_TIMEOUT_US, () -> report(ticket, false));
        } else {
            agenda.after(format.airtimeUs(frame), () -> report(ticket, true));
        }
    }

    private void report(long ticket, boolean left) {
        Antenna.Sender sender = unreported.remove(ticket);
        if (sender != null) {
            sender.sent(left);
        }
    }
}
