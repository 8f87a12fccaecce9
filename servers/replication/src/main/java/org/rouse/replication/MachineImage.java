package org.rouse.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import org.rouse.replication.store.SharedFile;

/**
 * A machine's state for a snapshot. The chunks are written with each snapshot, and a file only with the first that has it. A file that
 * one image leaves out may be deleted, so no later one may have it.
 */
public record MachineImage(List<ByteString> chunks, List<SharedFile> files) {
    public static MachineImage of(List<ByteString> chunks) {
        return new MachineImage(chunks, List.of());
    }
}
