package org.rouse.coordinator.volumes;

import java.util.List;

/** How one sort of record is kept in volumes. Any thread may call it. */
public interface VolumeFormat<T> {
    /** It starts the names of the files and the mailboxes. */
    String name();

    /** Whether a node stops rather than lose some. */
    boolean isIrreplaceable();

    /** Roughly what the record takes until it is written. */
    int heapBytes(T record);

    /** The records are in the order of the log. */
    List<VolumeBlock> encode(List<T> records);

    /** The volumes are in the order of their last entries. A record that several have must come out once. */
    List<VolumeBlock> merge(List<Volume> volumes);
}
