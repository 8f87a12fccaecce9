package org.rouse.hardware.datagram;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.hardware.Antenna;
import org.rouse.hardware.SimulatedCell;
import org.rouse.hardware.Station;
import org.rouse.platform.Loop;
import org.rouse.tether.Datagram;
import org.rouse.tether.DatagramCodec;
import org.rouse.tether.DatagramSink;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.HardwareId;
import org.rouse.wire.WakeAddress;

/**
 * The cells behind one socket, for gateways and lone devices in other processes. Each is answered where its latest
 * datagram came from. Everything is called on the cells' loop.
 */
public final class CellHub {
    private final Map<Long, SimulatedCell> cells = new HashMap<>();
    private final Map<Address, Guest> guests = new HashMap<>();
    private final Loop loop;
    private long dropped;

    public CellHub(Loop loop) {
        this.loop = loop;
    }

    /** Only the named gateways, the devices that the cell was told run elsewhere, and new units of its devices can attach. */
    public void host(SimulatedCell cell, List<String> gateways) {
        long cellId = HardwareId.of(cell.name());
        cells.put(cellId, cell);
        for (String gateway : gateways) {
            Address address = new Address(cellId, HardwareId.of(gateway));
            GatewayGuest guest = new GatewayGuest(address, cell.attach());
            guest.radio.listen(guest);
            guests.put(address, guest);
        }
    }

    public void receive(byte[] bytes, DatagramSink from) {
        Datagram datagram = DatagramCodec.decode(bytes).orElse(null);
        Guest guest = datagram == null ? null : guest(datagram);
        if (datagram != null && guest != null && guest.take(datagram.body())) {
            guest.peer = from;
            if (guest instanceof GatewayGuest gateway && datagram.body() instanceof Datagram.Attach) {
                guest.tell(new Datagram.Attached(gateway.radio.payloadLimitBytes()));
            }
        } else {
            dropped++;
        }
    }

    /** How many datagrams were malformed, or from a radio that is not expected. */
    public long dropped() {
        return dropped;
    }

    private @Nullable Guest guest(Datagram datagram) {
        Address address = new Address(datagram.cell(), datagram.radio());
        Guest known = guests.get(address);
        SimulatedCell cell = cells.get(address.cell());
        if (known != null || cell == null) {
            return known;
        }
        DeviceGuest device = new DeviceGuest(address, cell.format().payloadLimitBytes());
        long name = datagram.body() instanceof Datagram.Fit fit ? fit.deviceName() : 0;
        device.antenna = cell.admit(name, address.radio(), device).orElse(null);
        if (device.antenna == null) {
            return null;
        }
        guests.put(address, device);
        return device;
    }

    private record Address(long cell, long radio) {}

    private abstract static class Guest {
        private final Address address;
        private @Nullable DatagramSink peer;

        Guest(Address address) {
            this.address = address;
        }

        /** Returns whether such a guest may send this. */
        abstract boolean take(Datagram.Body body);

        final void tell(Datagram.Body body) {
            if (peer != null) {
                peer.send(DatagramCodec.encode(new Datagram(address.cell(), address.radio(), body)));
            }
        }
    }

    private final class GatewayGuest extends Guest implements GatewayRadio.Listener {
        private final GatewayRadio radio;
        private boolean dates;
        private long clockAheadUs;

        GatewayGuest(Address address, GatewayRadio radio) {
            super(address);
            this.radio = radio;
        }

        @Override
        boolean take(Datagram.Body body) {
            if (body instanceof Datagram.SendDown down && down.frame().payloadBytes() <= radio.payloadLimitBytes()) {
                radio.send(down.ticket(), down.frame(), down.hardwareIds());
                return true;
            }
            if (body instanceof Datagram.Call call) {
                radio.wake(call.ticket(), call.addresses());
                return true;
            }
            if (body instanceof Datagram.Mute) {
                radio.setMuted(true);
                return true;
            }
            if (body instanceof Datagram.Attach attach) {
                radio.setMuted(false);
                dates = attach.clockUs() != Datagram.UNDATED;
                clockAheadUs = dates ? attach.clockUs() - loop.nowUs() : 0;
                return true;
            }
            return false;
        }

        @Override
        public void received(Frame frame, int hops) {
            tell(new Datagram.Arrived(frame, hops, dates ? loop.nowUs() + clockAheadUs : Datagram.UNDATED));
        }

        @Override
        public void frameSent(long ticket, boolean left, long tookUs) {
            tell(new Datagram.Sent(ticket, false, left, tookUs));
        }

        @Override
        public void callSent(long ticket, boolean left, long tookUs) {
            tell(new Datagram.Sent(ticket, true, left, tookUs));
        }
    }

    private static final class DeviceGuest extends Guest implements Station {
        private final int payloadLimitBytes;
        private @Nullable Antenna antenna;

        DeviceGuest(Address address, int payloadLimitBytes) {
            super(address);
            this.payloadLimitBytes = payloadLimitBytes;
        }

        @Override
        boolean take(Datagram.Body body) {
            if (body instanceof Datagram.SendUp up
                    && antenna != null
                    && up.frame().payloadBytes() <= payloadLimitBytes) {
                antenna.send(up.frame(), new Antenna.Sender() {
                    @Override
                    public boolean isHeard() {
                        return true;
                    }

                    @Override
                    public void sent(boolean left) {
                        tell(new Datagram.Sent(up.ticket(), false, left, 0));
                    }
                });
                return true;
            }
            return body instanceof Datagram.Fit;
        }

        @Override
        public void frameArrives(Frame frame) {
            tell(new Datagram.Arrived(frame, 0, Datagram.UNDATED));
        }

        @Override
        public void callArrives(List<WakeAddress> addresses) {
            tell(new Datagram.Call(0, addresses));
        }
    }
}
