package org.rouse.proxy;

import java.util.function.Supplier;
import org.rouse.messages.proto.WrittenOutputs;

/** Keeps the disk's record of the outputs up to date, with one write under way at a time, so that nothing piles up behind a disk that hangs. */
final class OutputFile {
    private final EquipmentStore store;
    private final Supplier<WrittenOutputs> contents;
    private final Runnable onSaved;
    private WrittenOutputs written;
    private boolean isWriting;
    private boolean mayBeStale;

    OutputFile(EquipmentStore store, Supplier<WrittenOutputs> contents, Runnable onSaved) {
        this.store = store;
        this.contents = contents;
        this.onSaved = onSaved;
        written = store.readOutputs();
    }

    void touch() {
        mayBeStale = true;
    }

    boolean isSaved() {
        return !isWriting && !mayBeStale;
    }

    /** It goes behind any write that is under way, and nobody waits for it. */
    void writeLast() {
        WrittenOutputs last = contents.get();
        if (!last.equals(written)) {
            store.writeOutputs(last, () -> {});
        }
    }

    void flush() {
        if (!mayBeStale || isWriting) {
            return;
        }
        mayBeStale = false;
        WrittenOutputs next = contents.get();
        if (!next.equals(written)) {
            written = next;
            isWriting = true;
            store.writeOutputs(next, () -> {
                isWriting = false;
                onSaved.run();
            });
        }
    }
}
