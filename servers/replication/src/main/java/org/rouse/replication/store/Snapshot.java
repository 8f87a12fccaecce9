package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.rouse.replication.proto.Piece;
import org.rouse.replication.proto.SnapshotHeader;

/** A group's state at one index, cut into pieces small enough to send. The first piece is the header, which names the files. */
public record Snapshot(List<Piece> pieces, List<SharedFile> files) {
    /** Shares the chunks' bytes. */
    public static Snapshot of(
            SnapshotHeader.Builder header, List<ByteString> chunks, List<SharedFile> files, int pieceBytes) {
        List<Piece> pieces = new ArrayList<>();
        for (ByteString chunk : chunks) {
            int from = 0;
            do {
                int to = Math.min(chunk.size(), from + pieceBytes);
                pieces.add(Piece.newBuilder()
                        .setData(chunk.substring(from, to))
                        .setEndsChunk(to == chunk.size())
                        .build());
                from = to;
            } while (from < chunk.size());
        }
        for (SharedFile file : files) {
            header.addSharedBuilder()
                    .setDigest(file.digest())
                    .setSizeBytes(file.sizeBytes())
                    .setPieces(file.sizeBytes() / pieceBytes + 1);
        }
        header.setVersion(files.isEmpty() ? Format.VERSION : Format.SHARING_VERSION)
                .setPieces(pieces.size() + 1);
        pieces.add(0, Piece.newBuilder().setHeader(header).build());
        return new Snapshot(pieces, files);
    }

    public SnapshotHeader header() {
        return pieces.get(0).getHeader();
    }

    public long index() {
        return header().getLast().getIndex();
    }

    public long bytes() {
        return pieces.stream().mapToLong(piece -> piece.getData().size()).sum();
    }

    public List<ByteString> chunks() {
        List<ByteString> chunks = new ArrayList<>();
        ByteString chunk = ByteString.EMPTY;
        for (Piece piece : pieces) {
            chunk = chunk.concat(piece.getData());
            if (piece.getEndsChunk()) {
                chunks.add(chunk);
                chunk = ByteString.EMPTY;
            }
        }
        return chunks;
    }
}
