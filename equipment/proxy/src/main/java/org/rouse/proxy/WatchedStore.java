package org.rouse.proxy;

import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;

/** Notices a disk that has stopped. Nothing can be written to the equipment or said of it meanwhile, however well it answers. */
final class WatchedStore implements EquipmentStore {
    private static final long LOOK_EVERY_US = 1_000_000;
    /** Looks are counted, so that a gateway which was itself paused does not blame its disk. */
    private static final int LOOKS_FOR_A_HANG = 5;

    private final EquipmentStore store;
    private final Loop loop;
    private final Runnable whileHung;
    private int unfinished;
    private int looksInVain;
    private boolean looking;
    private boolean closed;

    /** {@code whileHung} is run at each look that finds it so. */
    WatchedStore(EquipmentStore store, Loop loop, Runnable whileHung) {
        this.store = store;
        this.loop = loop;
        this.whileHung = whileHung;
    }

    boolean hangs() {
        return looksInVain >= LOOKS_FOR_A_HANG;
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        return store.readFlash(offset, length);
    }

    @Override
    public void writeFlash(int offset, byte[] bytes, Runnable done) {
        store.writeFlash(offset, bytes, watched(done));
    }

    @Override
    public WrittenOutputs readOutputs() {
        return store.readOutputs();
    }

    @Override
    public void writeOutputs(WrittenOutputs outputs, Runnable done) {
        store.writeOutputs(outputs, watched(done));
    }

    @Override
    public void close() {
        closed = true;
        store.close();
    }

    private Runnable watched(Runnable done) {
        unfinished++;
        if (!looking) {
            looking = true;
            loop.after(LOOK_EVERY_US, this::look);
        }
        return () -> {
            unfinished--;
            looksInVain = 0;
            done.run();
        };
    }

    private void look() {
        looking = unfinished > 0 && !closed;
        if (looking) {
            looksInVain++;
            loop.after(LOOK_EVERY_US, this::look);
            if (hangs()) {
                whileHung.run();
            }
        }
    }
}
