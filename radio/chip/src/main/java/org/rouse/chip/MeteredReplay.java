package org.rouse.chip;

import org.jspecify.annotations.Nullable;
import org.rouse.device.trace.TraceCodes;
import org.rouse.device.trace.TracePlayer;
import org.teavm.interop.Address;

/**
 * Replays the debugger's trace, and writes three words of results for each turn: its codes, with its event's in the low four
 * bits; the firmware's instructions; and the bytes that it allocated. A collection and the end have rows too. Each power cut
 * in the trace restarts the image.
 *
 * <p>Unlike a device, it collects only when the heap is full. So collections strike in the middle of turns, which tests more.
 */
final class MeteredReplay implements TracePlayer.Deck {
    private final byte[] length = new byte[Short.BYTES];
    private boolean turnHasEnded;
    private int instructions;
    private int allocatedBytes;

    void run() {
        TracePlayer player = new TracePlayer(this);
        for (int before = 0; player.playTurn(); before = Drivers.collectingInstructions()) {
            if (Drivers.collectingInstructions() != before) {
                row(TraceCodes.COLLECTION, Drivers.collectingInstructions() - before, Drivers.heapLiveBytes());
            }
        }
        row(TraceCodes.REPLAY_ENDS, 0, Drivers.stackBytes());
    }

    @Override
    public byte @Nullable [] next() {
        int found = Drivers.traceRead(Address.ofData(length), length.length);
        if (found == 0) {
            return null;
        }
        byte[] record = new byte[(length[0] & 0xFF) << 8 | (length[1] & 0xFF)];
        if (found < length.length || Drivers.traceRead(Address.ofData(record), record.length) < record.length) {
            throw new IllegalStateException("the trace ends in the middle of a record");
        }
        if (turnHasEnded && record.length > 0 && record[0] == TraceCodes.LOAD) {
            row(TraceCodes.REPLAY_ENDS, 0, Drivers.stackBytes());
            Drivers.restartReplay(length.length + record.length);
        }
        turnHasEnded = false;
        return record;
    }

    @Override
    public void firmwareRuns() {
        allocatedBytes -= Drivers.heapAllocatedBytes();
        instructions -= Drivers.instructions() - Drivers.collectingInstructions();
    }

    @Override
    public void firmwarePauses() {
        instructions += Drivers.instructions() - Drivers.collectingInstructions();
        allocatedBytes += Drivers.heapAllocatedBytes();
    }

    @Override
    public void turnEnded(int event, int codes) {
        row(event | codes, instructions, allocatedBytes);
        turnHasEnded = true;
        instructions = 0;
        allocatedBytes = 0;
    }

    private static void row(int codes, int instructions, int bytes) {
        Drivers.resultWrite(codes);
        Drivers.resultWrite(instructions);
        Drivers.resultWrite(bytes);
    }
}
