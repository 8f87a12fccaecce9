package org.rouse.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.device.flash.RingLayout;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.modbus.ModbusAdapter;
import org.rouse.modbus.ModbusNetwork;
import org.rouse.platform.Loop;
import org.rouse.proxy.EquipmentDisk;
import org.rouse.proxy.EquipmentHost;
import org.rouse.proxy.EquipmentStore;

/** A drive's registers, and the disk of the gateway that hosts it. What a killed gateway had under way is lost. */
final class FakeDrive {
    private static final long TIMEOUT_US = 1_000_000;

    final Map<String, Integer> registers = new HashMap<>();
    /** As "gateway table address words". */
    final List<String> writes = new ArrayList<>();

    final List<Long> readsUs = new ArrayList<>();
    final Map<Integer, Files> disk = new HashMap<>();
    boolean answers = true;
    boolean refusesReads;
    boolean refusesWrites;
    int refusesWritesAt = -1;
    long oneWayUs = 5_000;
    long syncUs = 3_000;
    boolean diskIsFull;
    boolean diskHangs;
    int ceiling = Integer.MAX_VALUE;
    Runnable afterWrite = () -> {};

    static final class Files {
        byte[] flash = new byte[0];
        WrittenOutputs outputs = WrittenOutputs.getDefaultInstance();
        long layout;

        Files copy() {
            Files copy = new Files();
            copy.flash = flash.clone();
            copy.outputs = outputs;
            copy.layout = layout;
            return copy;
        }
    }

    EquipmentHost hostAt(String gateway, Loop loop, RandomGenerator random) {
        ModbusNetwork network = (host, port, listener) -> new FakeConnection(gateway, loop, listener);
        return new EquipmentHost(gateway, loop, random, List.of(new ModbusAdapter(network, loop)), diskAt(loop));
    }

    EquipmentDisk diskAt(Loop loop) {
        return new EquipmentDisk() {
            @Override
            public boolean isReady(DeviceSpec device, long layout) {
                return !diskIsFull;
            }

            @Override
            public EquipmentStore open(DeviceSpec device, long layout) {
                if (diskIsFull) {
                    throw new UncheckedIOException(new IOException("no space left on device"));
                }
                Files files = disk.computeIfAbsent(device.getAddress(), first -> new Files());
                if (files.layout != layout || files.flash.length == 0) {
                    files.layout = layout;
                    files.flash =
                            new byte[RingLayout.of(device.getPointsCount()).bytes()];
                }
                return new FakeStore(files, loop);
            }
        };
    }

    int holding(int address) {
        return registers.getOrDefault(Table.HOLDING + " " + address, 0);
    }

    private final class FakeConnection implements ModbusNetwork.Connection {
        private final String gateway;
        private final Loop loop;
        private final ModbusNetwork.Listener listener;
        private boolean isReset;

        FakeConnection(String gateway, Loop loop, ModbusNetwork.Listener listener) {
            this.gateway = gateway;
            this.loop = loop;
            this.listener = listener;
            after(0, listener::opened);
        }

        @Override
        public void send(byte[] frame) {
            after(oneWayUs, () -> {
                if (answers) {
                    ByteBuffer answer = ByteBuffer.allocate(260).put(frame, 0, 7);
                    serve(ByteBuffer.wrap(frame).position(7), answer);
                    answer.putShort(4, (short) (answer.position() - 6));
                    after(oneWayUs, () -> listener.received(Arrays.copyOf(answer.array(), answer.position())));
                }
            });
        }

        @Override
        public void reset() {
            isReset = true;
        }

        /** Functions 3, 4 and 6. */
        private void serve(ByteBuffer request, ByteBuffer answer) {
            byte function = request.get();
            char address = request.getChar();
            char operand = request.getChar();
            String table = function == 4 ? "INPUT " : "HOLDING ";
            if (function == 6 ? (refusesWrites || address == refusesWritesAt) : refusesReads) {
                answer.put((byte) (function | 0x80)).put((byte) 4);
            } else if (function == 6) {
                writes.add(gateway + " " + table + (int) address + " " + List.of((int) operand));
                registers.put(table + (int) address, Math.min(ceiling, operand));
                afterWrite.run();
                answer.put(function).putChar(address).putChar(operand);
            } else if (function == 3 || function == 4) {
                readsUs.add(loop.nowUs());
                answer.put(function).put((byte) (2 * operand));
                IntStream.range(address, address + operand)
                        .forEach(each -> answer.putShort(
                                registers.getOrDefault(table + each, 0).shortValue()));
            } else {
                answer.put((byte) (function | 0x80)).put((byte) 1);
            }
        }

        private void after(long delayUs, Runnable action) {
            loop.after(delayUs, () -> {
                if (!isReset) {
                    action.run();
                }
            });
        }
    }

    private final class FakeStore implements EquipmentStore {
        private final Files files;
        private final Loop loop;
        private final Queue<Runnable> syncs = new ArrayDeque<>();

        /** A real disk makes this write before it opens the files again. */
        private @Nullable WrittenOutputs lastAsked;

        FakeStore(Files files, Loop loop) {
            this.files = files;
            this.loop = loop;
        }

        @Override
        public byte[] readFlash(int offset, int length) {
            return Arrays.copyOfRange(files.flash, offset, offset + length);
        }

        @Override
        public void writeFlash(int offset, byte[] bytes, Runnable done) {
            sync(() -> {
                System.arraycopy(bytes, 0, files.flash, offset, bytes.length);
                done.run();
            });
        }

        @Override
        public WrittenOutputs readOutputs() {
            return files.outputs;
        }

        @Override
        public void writeOutputs(WrittenOutputs outputs, Runnable done) {
            lastAsked = outputs;
            sync(() -> {
                files.outputs = outputs;
                done.run();
            });
        }

        @Override
        public void close() {
            files.outputs = lastAsked == null ? files.outputs : lastAsked;
        }

        private void sync(Runnable done) {
            syncs.add(done);
            loop.after(syncUs, this::finishOldest);
        }

        private void finishOldest() {
            if (diskHangs) {
                loop.after(TIMEOUT_US, this::finishOldest);
            } else {
                syncs.remove().run();
            }
        }
    }
}
