package org.rouse.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.rouse.gateway.Gateway;
import org.rouse.hardware.SimulatedCell;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.WakeAddress;

/** A gateway, with a radio on its own cell and on each that it backs up. */
final class GatewayMachine extends SimulatedNode {
    /** There and back between a gateway and its radio. */
    private static final long RADIO_ROUND_TRIP_US = 200;

    private final List<SimulatedCell> cells;
    private final Function<String, CellSecret> secrets;
    private final BiFunction<Loop, Transport, Gateway> program;
    private final List<SimulatedCell.Port> ports = new ArrayList<>();

    private final Set<String> deadRadios = new HashSet<>();
    private BooleanSupplier losesDatagram = () -> false;
    private long radioRoundTripUs = RADIO_ROUND_TRIP_US;
    private byte[] marks = {};
    private byte[] directory = {};
    private byte[] work = {};

    GatewayMachine(
            String name,
            VirtualClock clock,
            SimulatedNetwork network,
            List<SimulatedCell> cells,
            Function<String, CellSecret> secrets,
            BiFunction<Loop, Transport, Gateway> program) {
        super(name, clock, network);
        this.cells = cells;
        this.secrets = secrets;
        this.program = program;
    }

    @Override
    void boot(SimulatedProcess process, Transport transport) {
        Gateway gateway = program.apply(process, transport);
        gateway.keepMarks(marks, written -> marks = written);
        gateway.keepDirectory(directory, written -> directory = written);
        gateway.keepWork(work, written -> work = written);
        for (SimulatedCell cell : cells) {
            SimulatedCell.Port port = cell.attach();
            ports.add(port);
            gateway.attach(
                    cell.name(),
                    new Radio(port, process, () -> !deadRadios.contains(cell.name())),
                    secrets.apply(cell.name()));
        }
        gateway.start();
    }

    /** A dead radio neither sends, hears nor reports. */
    void setRadioDead(String cell, boolean dead) {
        if (dead) {
            deadRadios.add(cell);
        } else {
            deadRadios.remove(cell);
        }
    }

    /** From now on the link to each of its radios takes that much longer, and loses the datagrams that the supplier says. */
    void degradeRadioLink(long slowerUs, BooleanSupplier loses) {
        radioRoundTripUs = RADIO_ROUND_TRIP_US + slowerUs;
        losesDatagram = loses;
    }

    @Override
    void crashed() {
        ports.forEach(SimulatedCell.Port::detach);
        ports.clear();
    }

    private final class Radio implements GatewayRadio {
        private final GatewayRadio port;
        private final SimulatedProcess process;
        private final BooleanSupplier works;

        Radio(GatewayRadio port, SimulatedProcess process, BooleanSupplier works) {
            this.port = port;
            this.process = process;
            this.works = works;
        }

        private void report(Runnable datagram) {
            if (!losesDatagram.getAsBoolean()) {
                process.after(radioRoundTripUs, datagram);
            }
        }

        @Override
        public void ping(Runnable answered) {
            if (!losesDatagram.getAsBoolean()) {
                report(answered);
            }
        }

        @Override
        public int payloadLimitBytes() {
            return port.payloadLimitBytes();
        }

        @Override
        public void setMuted(boolean muted) {
            port.setMuted(muted);
        }

        @Override
        public void listen(Listener listener) {
            port.listen(new Listener() {
                @Override
                public void received(Frame frame, int hops) {
                    if (works.getAsBoolean()) {
                        report(() -> listener.received(frame, hops));
                    }
                }

                @Override
                public void frameSent(long ticket, boolean left, long tookUs) {
                    report(() -> listener.frameSent(ticket, left, tookUs));
                }

                @Override
                public void callSent(long ticket, boolean left, long tookUs) {
                    report(() -> listener.callSent(ticket, left, tookUs));
                }
            });
        }

        @Override
        public void send(long ticket, Frame frame, List<Long> hardwareIds) {
            if (works.getAsBoolean() && !losesDatagram.getAsBoolean()) {
                port.send(ticket, frame, hardwareIds);
            }
        }

        @Override
        public void wake(long ticket, List<WakeAddress> addresses) {
            if (works.getAsBoolean() && !losesDatagram.getAsBoolean()) {
                port.wake(ticket, addresses);
            }
        }
    }

    void wipeDisk() {
        marks = new byte[0];
        directory = new byte[0];
        work = new byte[0];
    }
}
