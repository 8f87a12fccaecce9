package org.rouse.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.rouse.device.Board;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.modbus.Bus;
import org.rouse.modbus.EquipmentStore;
import org.rouse.modbus.Wiring;
import org.rouse.platform.Loop;

/** A drive's registers, and the disk of the gateway that hosts it. What a killed gateway had under way is lost. */
final class FakeDrive {
    private static final long TIMEOUT_US = 1_000_000;
    private static final long SYNC_US = 3_000;

    final Map<String, Integer> registers = new HashMap<>();
    /** As "gateway table address words". */
    final List<String> writes = new ArrayList<>();

    final List<Long> readsUs = new ArrayList<>();
    final Map<Integer, Files> disk = new HashMap<>();
    boolean answers = true;
    boolean refusesReads;
    boolean refusesWrites;
    long oneWayUs = 5_000;
    boolean diskIsFull;
    boolean diskHangs;
    int ceiling = Integer.MAX_VALUE;
    Runnable afterWrite = () -> {};

    static final class Files {
        final byte[] flash = new byte[Board.FLASH_BYTES];
        WrittenOutputs outputs = WrittenOutputs.getDefaultInstance();
        long layout;

        Files copy() {
            Files copy = new Files();
            System.arraycopy(flash, 0, copy.flash, 0, flash.length);
            copy.outputs = outputs;
            copy.layout = layout;
            return copy;
        }
    }

    Wiring wiredTo(String gateway, Loop loop) {
        return new Wiring() {
            @Override
            public Bus connect(ModbusSpec equipment) {
                return new FakeBus(gateway, loop);
            }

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
                if (files.layout != layout) {
                    files.layout = layout;
                    Arrays.fill(files.flash, (byte) 0);
                }
                return new FakeStore(files, loop);
            }
        };
    }

    int holding(int address) {
        return registers.getOrDefault(Table.HOLDING + " " + address, 0);
    }

    private final class FakeBus implements Bus {
        private final String gateway;
        private final Loop loop;

        FakeBus(String gateway, Loop loop) {
            this.gateway = gateway;
            this.loop = loop;
        }

        @Override
        public void read(Table table, int address, int count, Consumer<Reply> then) {
            serve(refusesReads, then, () -> {
                readsUs.add(loop.nowUs());
                return IntStream.range(address, address + count)
                        .mapToObj(each -> registers.getOrDefault(table + " " + each, 0))
                        .toList();
            });
        }

        @Override
        public void write(Table table, int address, List<Integer> words, Consumer<Reply> then) {
            serve(refusesWrites, then, () -> {
                writes.add(gateway + " " + table + " " + address + " " + words);
                for (int index = 0; index < words.size(); index++) {
                    registers.put(table + " " + (address + index), Math.min(ceiling, words.get(index)));
                }
                afterWrite.run();
                return words;
            });
        }

        @Override
        public void close() {}

        private void serve(boolean refuses, Consumer<Reply> then, Supplier<List<Integer>> work) {
            loop.after(oneWayUs, () -> {
                if (!answers) {
                    loop.after(TIMEOUT_US, () -> then.accept(new Unanswered("timed out")));
                } else {
                    Reply reply = refuses ? new Refused("exception 4") : new Done(work.get());
                    loop.after(oneWayUs, () -> then.accept(reply));
                }
            });
        }
    }

    private final class FakeStore implements EquipmentStore {
        private final Files files;
        private final Loop loop;
        private final Queue<Runnable> syncs = new ArrayDeque<>();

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
            sync(() -> {
                files.outputs = outputs;
                done.run();
            });
        }

        @Override
        public void close() {}

        private void sync(Runnable done) {
            syncs.add(done);
            loop.after(SYNC_US, this::finishOldest);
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
