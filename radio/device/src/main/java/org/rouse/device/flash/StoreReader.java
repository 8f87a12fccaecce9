package org.rouse.device.flash;

/** Finds what a {@link RecordStore} has left. It keeps no more than one record in RAM. */
interface StoreReader {
    /** Takes the changes of a checkpoint or a record. */
    interface Visitor {
        void visit(long position, byte[] changes, boolean isRecord);
    }

    /** Visits the newest whole checkpoint, if there is one, and every whole record after that. */
    void read(Visitor visitor);
}
