package org.rouse.chip;

import org.teavm.interop.Address;
import org.teavm.interop.Import;
import org.teavm.interop.Unmanaged;

/** The functions of drivers.h. Only {@link #collect} moves objects, so an array's address holds for the length of any other. */
@Unmanaged
final class Drivers {
    private Drivers() {}

    @Import(name = "chip_uptime_us")
    static native long uptimeUs();

    /** It may end sooner, and does as soon as the serial line has a byte. */
    @Import(name = "chip_sleep_until")
    static native void sleepUntil(long uptimeUs);

    /** Negative if no byte waits. */
    @Import(name = "chip_serial_read")
    static native int serialRead();

    @Import(name = "chip_serial_write")
    static native void serialWrite(int octet);

    /** The random source's next byte, or negative if it has none yet. */
    @Import(name = "chip_noise")
    static native int noise();

    /** A byte of the page that an installer has written. */
    @Import(name = "chip_installation")
    static native int installation(int offset);

    @Import(name = "chip_flash_pages")
    static native int flashPages();

    @Import(name = "chip_flash_read")
    static native void flashRead(int offset, Address to, int length);

    @Import(name = "chip_flash_write")
    static native void flashWrite(int offset, Address from, int length);

    @Import(name = "chip_flash_erase")
    static native void flashErase(int page, boolean lastSlice);

    /** On the debugger's console. */
    @Import(name = "chip_say")
    static native void say(int character);

    @Import(name = "chip_halt")
    static native void halt(int status);

    /** It wraps round, and is true only if the emulator counts them. */
    @Import(name = "chip_instructions")
    static native int instructions();

    /** The most that has ever been used. */
    @Import(name = "chip_stack_bytes")
    static native int stackBytes();

    /** From the debugger's file {@code trace}. Returns how many bytes there were. */
    @Import(name = "chip_trace_read")
    static native int traceRead(Address to, int length);

    /** Starts the image afresh, with the last few bytes of the trace still to be read. It does not return. */
    @Import(name = "chip_restart_replay")
    static native void restartReplay(int unreadBytes);

    /** To the debugger's file {@code results}. */
    @Import(name = "chip_result_write")
    static native void resultWrite(int word);

    @Import(name = "chip_heap_free_bytes")
    static native int heapFreeBytes();

    /** It wraps round. */
    @Import(name = "chip_heap_allocated_bytes")
    static native int heapAllocatedBytes();

    @Import(name = "chip_heap_live_bytes")
    static native int heapLiveBytes();

    /** The part of {@link #instructions} that has gone on collections. */
    @Import(name = "chip_collecting_instructions")
    static native int collectingInstructions();

    @Import(name = "chip_collect")
    static native void collect();
}
