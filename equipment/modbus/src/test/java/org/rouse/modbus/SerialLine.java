package org.rouse.modbus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.platform.VirtualClock;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;

/** A bridge to a serial line of units with holding registers, and the adapter of a gateway that reaches it. */
final class SerialLine implements ModbusNetwork {
    private static final long REQUEST_US = 25_000;

    final VirtualClock clock = new VirtualClock(0);
    final ModbusAdapter adapter = new ModbusAdapter(this, clock);
    final Map<Integer, Integer> registers = new HashMap<>();
    /** As "unit function address operand". */
    final List<String> requests = new ArrayList<>();

    final Set<Integer> dead = new HashSet<>();
    long waitsForAUnitUs = 900_000;
    long wastedUs;
    /** The exception that a function gets, or zero. */
    IntUnaryOperator exceptions = function -> 0;

    UnaryOperator<byte[]> garbling = UnaryOperator.identity();
    boolean closesAfterEachAnswer;
    int connectionsMade;
    int connectionsOpen;

    private long freeFromUs;

    /** A unit whose points are holding registers from zero up. */
    static DeviceSpec.Builder unit(int id, int points) {
        DeviceSpec.Builder spec = DeviceSpec.newBuilder().setName("b1/unit-" + id);
        spec.getModbusBuilder().setHost("bridge.example").setPort(502).setUnit(id);
        for (int point = 0; point < points; point++) {
            spec.addPointsBuilder().setName("p" + point).setRole(PointSpec.Role.ACTUATOR);
            spec.getModbusBuilder()
                    .addRegistersBuilder()
                    .setPoint("p" + point)
                    .setAddress(point)
                    .setScale(Protos.data(Value.of(1)));
        }
        return spec;
    }

    Port connect(DeviceSpec.Builder spec) {
        return adapter.connect(spec.build());
    }

    void pass(long ms) {
        clock.advance(ms * 1_000);
    }

    @Override
    public Connection connect(String host, int port, Listener listener) {
        connectionsMade++;
        connectionsOpen++;
        return new Socket(listener);
    }

    private final class Socket implements Connection {
        private final Listener listener;
        private boolean isReset;
        private boolean isClosing;

        Socket(Listener listener) {
            this.listener = listener;
            after(1_000, listener::opened);
        }

        @Override
        public void send(byte[] frame) {
            if (isClosing) {
                return;
            }
            int unit = Byte.toUnsignedInt(frame[6]);
            long takesUs = dead.contains(unit) ? waitsForAUnitUs : REQUEST_US;
            wastedUs += dead.contains(unit) ? takesUs : 0;
            freeFromUs = Math.max(freeFromUs, clock.nowUs()) + takesUs;
            byte[] answer = garbling.apply(answer(frame, unit));
            after(freeFromUs - clock.nowUs(), () -> {
                isClosing = closesAfterEachAnswer;
                listener.received(answer);
                if (isClosing) {
                    after(2_000, () -> listener.closed("closed"));
                }
            });
        }

        @Override
        public void reset() {
            connectionsOpen -= isReset ? 0 : 1;
            isReset = true;
        }

        private void after(long delayUs, Runnable action) {
            clock.after(delayUs, () -> {
                if (!isReset) {
                    action.run();
                }
            });
        }
    }

    private byte[] answer(byte[] frame, int unit) {
        ByteBuffer request = ByteBuffer.wrap(frame);
        int function = frame[7];
        int address = request.getChar(8);
        int operand = request.getChar(10);
        requests.add(unit + " " + function + " " + address + " " + operand);
        ByteBuffer answer = ByteBuffer.allocate(260).put(frame, 0, 7);
        int exception = dead.contains(unit) ? 0x0B : exceptions.applyAsInt(function);
        if (exception != 0) {
            answer.put((byte) (function | 0x80)).put((byte) exception);
        } else if (function == 3) {
            answer.put((byte) function).put((byte) (2 * operand));
            for (int index = 0; index < operand; index++) {
                answer.putShort(registers.getOrDefault(address + index, 0).shortValue());
            }
        } else {
            for (int index = 0; index < (function == 16 ? operand : 1); index++) {
                registers.put(address + index, function == 16 ? request.getChar(13 + 2 * index) : operand);
            }
            answer.put(frame, 7, 5);
        }
        answer.putShort(4, (short) (answer.position() - 6));
        return Arrays.copyOf(answer.array(), answer.position());
    }
}
