package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Piece;

/** A snapshot as numbered pieces for one member. Its shared files are read in the background, one at a time. */
public final class OutgoingSnapshot {
    private final Snapshot snapshot;
    private final GroupStore store;
    private final Executor background;
    /** The number of each file's first piece, and then the count of all pieces. */
    private final int[] starts;

    private int loadedFile = -1;
    private ByteString loaded = ByteString.EMPTY;
    private boolean loading;

    public OutgoingSnapshot(Snapshot snapshot, GroupStore store, Executor background) {
        this.snapshot = snapshot;
        this.store = store;
        this.background = background;
        starts = new int[snapshot.files().size() + 1];
        starts[0] = snapshot.pieces().size();
        for (int file = 0; file < snapshot.files().size(); file++) {
            starts[file + 1] = starts[file] + snapshot.header().getShared(file).getPieces();
        }
    }

    public long index() {
        return snapshot.index();
    }

    public List<SharedFile> files() {
        return snapshot.files();
    }

    public int pieces() {
        return starts[starts.length - 1];
    }

    /** Null if it has to be read first. The member then takes a step once it has been. */
    public @Nullable Piece piece(int number) {
        if (number < starts[0]) {
            return snapshot.pieces().get(number);
        }
        int found = Arrays.binarySearch(starts, number);
        int file = found >= 0 ? found : -found - 2;
        if (file != loadedFile) {
            load(file);
            return null;
        }
        long part = (long) number - starts[file];
        int parts = starts[file + 1] - starts[file];
        return Piece.newBuilder()
                .setData(loaded.substring(
                        (int) (loaded.size() * part / parts), (int) (loaded.size() * (part + 1) / parts)))
                .build();
    }

    private void load(int file) {
        if (!loading) {
            loading = true;
            store.inBackground(() -> whole(snapshot.files().get(file)), background, bytes -> {
                loading = false;
                loadedFile = bytes.isPresent() ? file : -1;
                loaded = bytes.orElse(ByteString.EMPTY);
            });
        }
    }

    /** Empty if the sending has been given up and the file deleted, or if the file is damaged and the node has halted. */
    private static Optional<ByteString> whole(SharedFile file) {
        try {
            return Optional.of(file.read(0, file.sizeBytes()));
        } catch (IOException failure) {
            return Optional.empty();
        }
    }
}
