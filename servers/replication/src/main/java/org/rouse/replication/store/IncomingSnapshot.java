package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.replication.proto.Piece;
import org.rouse.replication.proto.SharedFileName;
import org.rouse.replication.proto.SnapshotHeader;

/**
 * A leader's snapshot as its pieces arrive. Each shared file goes to the disk once it is whole, and one that the disk has already is
 * passed over. So a member that needs a second snapshot, because the log moved on during the first, is sent only what is new.
 */
public final class IncomingSnapshot {
    private static final int MOST_UNWRITTEN_PIECES = 64;

    private final GroupFiles disk;
    private final List<Piece> own = new ArrayList<>();
    private final List<SharedFile> files = new ArrayList<>();
    private final Map<ByteString, SharedFile> byDigest = new HashMap<>();
    private final ArrayDeque<Unwritten> unwritten = new ArrayDeque<>();
    private SnapshotHeader header = SnapshotHeader.getDefaultInstance();
    private ByteString partOfAFile = ByteString.EMPTY;
    private int piecesOfAFile;
    private int next;

    private record Unwritten(SharedFile file, int endPiece) {}

    IncomingSnapshot(GroupFiles disk) {
        this.disk = disk;
    }

    /** The number of the piece that it needs. */
    public int next() {
        return next;
    }

    /** What the leader is told. It lags {@link #next} while the disk is slower than the network, which holds the leader back. */
    public int acknowledged() {
        unwritten.removeIf(waiting -> !waiting.file.isInHeap());
        return unwritten.isEmpty() ? next : Math.min(next, unwritten.element().endPiece + MOST_UNWRITTEN_PIECES);
    }

    public void add(Piece piece) {
        if (next++ == 0) {
            begin(piece.getHeader());
        }
        if (own.size() < header.getPieces()) {
            own.add(piece);
        } else {
            addToFile(piece.getData());
        }
        while (own.size() == header.getPieces() && !isWhole()) {
            SharedFileName name = header.getShared(files.size());
            SharedFile held = byDigest.get(name.getDigest());
            if (held == null) {
                break;
            }
            files.add(held);
            next += name.getPieces();
        }
    }

    public boolean isWhole() {
        return next > 0 && own.size() == header.getPieces() && files.size() == header.getSharedCount();
    }

    public Snapshot whole() {
        return new Snapshot(List.copyOf(own), List.copyOf(files));
    }

    /** Those that it has, or counts on. */
    public Collection<SharedFile> files() {
        return byDigest.values();
    }

    private void begin(SnapshotHeader first) {
        header = first;
        Map<ByteString, SharedFile> held = disk.byDigest();
        header.getSharedList().forEach(name -> byDigest.computeIfAbsent(name.getDigest(), held::get));
        // Snapshots that never arrive whole must not fill the disk.
        disk.deleteUnneeded();
    }

    private void addToFile(ByteString data) {
        SharedFileName name = header.getShared(files.size());
        partOfAFile = partOfAFile.concat(data);
        if (++piecesOfAFile == name.getPieces()) {
            SharedFile file = SharedFile.received(partOfAFile, name.getDigest());
            partOfAFile = ByteString.EMPTY;
            piecesOfAFile = 0;
            files.add(file);
            byDigest.put(name.getDigest(), file);
            unwritten.add(new Unwritten(file, next));
            disk.receive(file);
        }
    }
}
