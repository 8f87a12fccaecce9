package org.rouse.simulation.equipment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;
import org.rouse.proxy.EquipmentDisk;
import org.rouse.proxy.EquipmentStore;

/** The disk on which a gateway keeps its equipment's state. What a killed gateway had not synced is lost. */
public final class SimulatedEquipmentDisk {
    private static final long SYNC_US = 3_000;
    private static final long HUNG_US = 100_000;

    private final Map<Integer, Files> byAddress = new HashMap<>();
    private int hangs;

    private static final class Files {
        byte[] flash = new byte[0];
        WrittenOutputs outputs = WrittenOutputs.getDefaultInstance();
        long layout;
    }

    /** Hangs may overlap, so each beginning needs its own end. */
    public void hang(boolean begins) {
        hangs += begins ? 1 : -1;
    }

    public void wipe() {
        byAddress.clear();
    }

    /** The disk as one life of the gateway sees it. */
    public EquipmentDisk mountedBy(Loop process) {
        return new EquipmentDisk() {
            @Override
            public boolean isReady(DeviceSpec device, long layout) {
                return hangs == 0;
            }

            @Override
            public EquipmentStore open(DeviceSpec device, long layout) {
                if (hangs > 0) {
                    throw new UncheckedIOException(new IOException("the disk does not answer"));
                }
                Files files = byAddress.computeIfAbsent(device.getAddress(), first -> new Files());
                if (files.layout != layout) {
                    files.layout = layout;
                    files.flash = new byte[0];
                }
                return new Store(files, process);
            }
        };
    }

    private final class Store implements EquipmentStore {
        private final Files files;
        private final Loop process;
        private final Queue<Sync> syncs = new ArrayDeque<>();

        private record Sync(Runnable write, Runnable done) {}

        Store(Files files, Loop process) {
            this.files = files;
            this.process = process;
        }

        @Override
        public byte[] readFlash(int offset, int length) {
            return offset > files.flash.length
                    ? new byte[length]
                    : Arrays.copyOfRange(files.flash, offset, offset + length);
        }

        @Override
        public void writeFlash(int offset, byte[] bytes, Runnable done) {
            sync(done, () -> {
                if (files.flash.length < offset + bytes.length) {
                    files.flash = Arrays.copyOf(files.flash, 2 * (offset + bytes.length));
                }
                System.arraycopy(bytes, 0, files.flash, offset, bytes.length);
            });
        }

        @Override
        public WrittenOutputs readOutputs() {
            return files.outputs;
        }

        @Override
        public void writeOutputs(WrittenOutputs outputs, Runnable done) {
            sync(done, () -> files.outputs = outputs);
        }

        @Override
        public void close() {
            syncs.forEach(sync -> sync.write.run());
            syncs.clear();
        }

        private void sync(Runnable done, Runnable write) {
            syncs.add(new Sync(write, done));
            process.after(SYNC_US, this::finishOldest);
        }

        private void finishOldest() {
            if (syncs.isEmpty()) {
                return;
            }
            if (hangs > 0) {
                process.after(HUNG_US, this::finishOldest);
                return;
            }
            Sync oldest = syncs.remove();
            oldest.write.run();
            oldest.done.run();
        }
    }
}
