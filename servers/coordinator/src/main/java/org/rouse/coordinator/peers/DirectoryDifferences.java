package org.rouse.coordinator.peers;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.DirectoryDifference;
import org.rouse.shard.state.Hashes;

/**
 * The last few directories of this node, so that a peer that has one of them is sent only what differs. A directory is compared entry by entry as it
 * is encoded, such as one shard or one cell, so a new field needs nothing here.
 */
final class DirectoryDifferences {
    private static final int KEPT = 8;

    private final NavigableMap<Long, ByteString> byVersion = new TreeMap<>();
    private final Map<Long, DirectoryDifference> toTheNewest = new HashMap<>();

    void follow(Directory directory) {
        byVersion.put(directory.getVersion(), directory.toByteString());
        toTheNewest.clear();
        if (byVersion.size() > KEPT) {
            byVersion.pollFirstEntry();
        }
    }

    /** Null if that version is forgotten. Version zero differs from node to node. */
    @Nullable
    DirectoryDifference since(long version) {
        ByteString earlier = byVersion.get(version);
        return earlier == null || version == 0
                ? null
                : toTheNewest.computeIfAbsent(
                        version, first -> between(earlier, byVersion.lastEntry().getValue()));
    }

    /** Null if the difference was made for another directory, as one of the same version from before a forced recovery. */
    static @Nullable Directory apply(Directory own, DirectoryDifference difference) {
        ByteString earlier = own.toByteString();
        ByteString result = ByteString.EMPTY;
        try {
            for (DirectoryDifference.Piece piece : difference.getPiecesList()) {
                result = result.concat(piece.getFresh())
                        .concat(earlier.substring(piece.getThenFrom(), piece.getThenFrom() + piece.getThenBytes()));
            }
            byte[] bytes = result.toByteArray();
            return Hashes.of(bytes) == difference.getHash() ? Directory.parseFrom(bytes) : null;
        } catch (IndexOutOfBoundsException | InvalidProtocolBufferException misfit) {
            return null;
        }
    }

    private static DirectoryDifference between(ByteString earlier, ByteString later) {
        Map<ByteString, Integer> offsets = new HashMap<>();
        forEachEntry(earlier, offsets::putIfAbsent);
        DirectoryDifference.Builder difference =
                DirectoryDifference.newBuilder().setHash(Hashes.of(later.toByteArray()));
        difference.addPiecesBuilder();
        forEachEntry(later, (entry, at) -> {
            Integer from = offsets.get(entry);
            DirectoryDifference.Piece.Builder last = difference.getPiecesBuilder(difference.getPiecesCount() - 1);
            if (from == null) {
                difference.addPiecesBuilder().setFresh(entry);
            } else if (last.getThenBytes() == 0) {
                last.setThenFrom(from).setThenBytes(entry.size());
            } else if (from == last.getThenFrom() + last.getThenBytes()) {
                last.setThenBytes(last.getThenBytes() + entry.size());
            } else {
                difference.addPiecesBuilder().setThenFrom(from).setThenBytes(entry.size());
            }
        });
        return difference.build();
    }

    private static void forEachEntry(ByteString message, ObjIntConsumer<ByteString> action) {
        CodedInputStream in = message.newCodedInput();
        try {
            while (!in.isAtEnd()) {
                int from = in.getTotalBytesRead();
                in.skipField(in.readTag());
                action.accept(message.substring(from, in.getTotalBytesRead()), from);
            }
        } catch (IOException e) {
            throw new IllegalStateException("a directory that this node encoded cannot be read", e);
        }
    }
}
