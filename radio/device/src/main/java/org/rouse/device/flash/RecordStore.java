package org.rouse.device.flash;

/**
 * Gives records and checkpoints their places, and writes them, one write at a time. Records are written in order, and a
 * checkpoint only after the records that it stands for, in small pieces when no record can be written.
 */
interface RecordStore {
    void append(byte[] record);

    /**
     * Makes the last record that the boot has read safe to rely on, before anything that is appended. Called first.
     *
     * @return whether that takes a write, for which the record counts as unwritten again
     */
    boolean resume(byte[] lastRecord);

    /** If so, {@link #checkpoint} must come before the next record. */
    boolean wantsCheckpoint();

    /** The changes stand for all records that have been appended, which end at this position. */
    void checkpoint(long position, byte[] changes);

    int unfinishedCheckpoints();

    /** Begins the next write, if there is one to do and none is under way. */
    void proceed();

    /** The write has ended. Returns whether it was the last of the oldest unwritten record. */
    boolean written();

    /** The radio is about to send, so the device is awake anyway, and no answer can come just yet. */
    void radioSends();
}
