package org.rouse.proxy;

import org.rouse.messages.proto.WrittenOutputs;

/**
 * What a gateway keeps of one piece of equipment across restarts: the flash that the equipment lacks, and what it has
 * been written. Writes become durable in order, and each then calls back on the gateway's loop. After a failure none does.
 */
public interface EquipmentStore {
    /** As it was when the store was opened. */
    byte[] readFlash(int offset, int length);

    void writeFlash(int offset, byte[] bytes, Runnable done);

    WrittenOutputs readOutputs();

    void writeOutputs(WrittenOutputs outputs, Runnable done);

    /** Finishes the writes that were asked for, and calls back no more. */
    void close();
}
