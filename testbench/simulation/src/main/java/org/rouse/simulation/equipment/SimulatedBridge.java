package org.rouse.simulation.equipment;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.modbus.ModbusNetwork;
import org.rouse.platform.Loop;
import org.rouse.simulation.equipment.SimulatedDrive.Ailment;
import org.rouse.simulation.equipment.SimulatedDrive.Response;

/**
 * A Modbus TCP server with a serial line behind it, on which one request is served at a time. A drive with a port of its own is a bridge of one
 * unit. A request that has reached the bridge is carried out even if its connection has gone.
 */
public final class SimulatedBridge {
    private static final int HEADER_BYTES = 7;
    private static final int MOST_QUEUED = 16;
    private static final long ONE_WAY_US = 400;
    private static final long LINE_TIMEOUT_US = 700_000;
    private static final long LATEST_US = 3_000_000;
    /** Below the shortest time-out that a trial gives a gateway. */
    private static final long IN_TIME_US = 900_000;
    /** A register of the unit whose answer was crossed with ours. As a value it is none that a trial uses. */
    private static final int STRANGE_WORD = 0x4747;

    /** What a bridge says for a unit that does not answer. */
    public enum Absence {
        SILENCE,
        /** Exception 0A, at once. */
        NO_PATH,
        /** Exception 0B, after the line's time-out. */
        NO_RESPONSE
    }

    /** {@code closes} is whether it closes the connection after each answer. */
    public record Habits(int connections, boolean closes, Absence absence) {
        public static final Habits SOUND = new Habits(4, false, Absence.SILENCE);
    }

    /** The process at the other end of a connection. */
    public record Peer(Loop loop, BooleanSupplier isDead, BooleanSupplier isRunning) {}

    private record Request(Link link, ByteBuffer frame, long sentUs) {
        int unit() {
            return Byte.toUnsignedInt(frame.get(HEADER_BYTES - 1));
        }

        ByteBuffer pdu() {
            return frame.slice(HEADER_BYTES, frame.limit() - HEADER_BYTES);
        }
    }

    private final Loop clock;
    private final RandomGenerator random;
    private final Habits habits;
    private final Map<Integer, SimulatedDrive> units = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private final Queue<Request> line = new ArrayDeque<>();

    private long wastedUs;

    public SimulatedBridge(Loop clock, RandomGenerator random, Habits habits) {
        this.clock = clock;
        this.random = random;
        this.habits = habits;
    }

    public void attach(int unit, SimulatedDrive drive) {
        units.put(unit, drive);
    }

    public ModbusNetwork.Connection connect(Peer peer, ModbusNetwork.Listener listener) {
        Link link = new Link(peer, listener);
        clock.after(ONE_WAY_US, () -> {
            links.removeIf(other -> other.isReset || other.peer.isDead.getAsBoolean());
            if (links.size() < habits.connections) {
                links.add(link);
                link.tell(listener::opened);
            } else {
                link.tell(() -> listener.closed("connection refused"));
            }
        });
        return link;
    }

    /** How long units that did not answer have held the line. */
    public long wastedUs() {
        return wastedUs;
    }

    /** As when a switch or the bridge itself restarts. */
    public void dropConnections() {
        List.copyOf(links).forEach(Link::close);
    }

    private void queue(Request request) {
        if (line.size() < MOST_QUEUED) {
            line.add(request);
            if (line.size() == 1) {
                begin(request);
            }
        }
    }

    private void begin(Request request) {
        SimulatedDrive drive = units.get(request.unit());
        if (drive != null) {
            drive.observer().asked();
        }
        if (drive == null || !drive.hears()) {
            giveUp(request);
            return;
        }
        long lateUs = drive.has(Ailment.LATE) ? random.nextLong(LATEST_US) : 0;
        long beforeUs = random.nextBoolean() ? lateUs : 0;
        long halfUs = drive.answerUs() / 2;
        clock.after(halfUs + beforeUs, () -> {
            if (!drive.hears()) {
                giveUp(request);
            } else if (drive.has(Ailment.CROSSED)) {
                finish(request, request.unit() + 1, strangersAnswer(request.pdu()), () -> {});
            } else {
                carryOut(request, drive, halfUs + lateUs - beforeUs);
            }
        });
    }

    private void carryOut(Request request, SimulatedDrive drive, long answerInUs) {
        long readUs = clock.wallUs();
        Response response = drive.serve(request.pdu(), request.sentUs);
        if (drive.has(Ailment.MUTE)) {
            giveUp(request);
            return;
        }
        clock.after(
                answerInUs,
                () -> finish(request, request.unit(), response.pdu(), () -> {
                    if (clock.wallUs() - request.sentUs < IN_TIME_US && request.link.peer.isRunning.getAsBoolean()) {
                        response.shows().forEach(point -> drive.observer().shown(point, readUs));
                    }
                }));
    }

    private void giveUp(Request request) {
        int function = request.pdu().get(0);
        ByteBuffer answer =
                switch (habits.absence) {
                    case SILENCE -> null;
                    case NO_PATH -> SimulatedDrive.exception(function, 0x0A).pdu();
                    case NO_RESPONSE -> SimulatedDrive.exception(function, 0x0B).pdu();
                };
        long waitUs = habits.absence == Absence.NO_PATH ? ONE_WAY_US : LINE_TIMEOUT_US;
        wastedUs += waitUs;
        clock.after(waitUs, () -> finish(request, request.unit(), answer, () -> {}));
    }

    private static ByteBuffer strangersAnswer(ByteBuffer request) {
        int function = request.get(0);
        return function > 4
                ? request.slice(0, 5)
                : SimulatedDrive.reading(
                        function, Collections.nCopies(Short.toUnsignedInt(request.getShort(3)), STRANGE_WORD));
    }

    private void finish(Request request, int unit, @Nullable ByteBuffer pdu, Runnable onReceipt) {
        Link link = request.link;
        if (pdu != null && links.contains(link)) {
            byte[] frame = ByteBuffer.allocate(HEADER_BYTES + pdu.limit())
                    .putInt(request.frame.getInt(0))
                    .putShort((short) (pdu.limit() + 1))
                    .put((byte) unit)
                    .put(pdu)
                    .array();
            link.tell(() -> {
                onReceipt.run();
                link.listener.received(frame);
            });
            if (habits.closes) {
                links.remove(link);
                clock.after(random.nextLong(4 * ONE_WAY_US), link::close);
            }
        }
        line.remove();
        if (!line.isEmpty()) {
            begin(line.element());
        }
    }

    private final class Link implements ModbusNetwork.Connection {
        private final Peer peer;
        private final ModbusNetwork.Listener listener;
        private boolean isReset;

        Link(Peer peer, ModbusNetwork.Listener listener) {
            this.peer = peer;
            this.listener = listener;
        }

        @Override
        public void send(byte[] frame) {
            Request request = new Request(this, ByteBuffer.wrap(frame.clone()), clock.wallUs());
            clock.after(ONE_WAY_US, () -> {
                if (!isReset && links.contains(this)) {
                    queue(request);
                }
            });
        }

        @Override
        public void reset() {
            isReset = true;
        }

        void close() {
            links.remove(this);
            tell(() -> listener.closed("closed by the equipment"));
        }

        void tell(Runnable news) {
            peer.loop.after(ONE_WAY_US, () -> {
                if (!isReset) {
                    news.run();
                }
            });
        }
    }
}
