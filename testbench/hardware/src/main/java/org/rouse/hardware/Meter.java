package org.rouse.hardware;

import java.util.Arrays;
import org.rouse.device.Provisioning;
import org.rouse.record.Energy;

/** A device's energy counters. They belong to the test bench, so a power cut does not clear them. */
final class Meter {
    private static final double SECONDS_A_DAY = 86_400;

    private long extraUs;
    private long unavoidableUs;
    private long wakeCalls;
    private long framesSent;
    private long flashWrites;
    private long flashBytes;
    private final int[] erases = new int[Physics.FLASH_PAGES];
    private long earlierUs;

    /** One that starts from zero, and remembers what transactions have cost so far. */
    Meter next() {
        Meter next = new Meter();
        next.earlierUs = earlierUs + extraUs - unavoidableUs;
        return next;
    }

    void awake(long spanUs) {
        extraUs += spanUs;
    }

    /** Only firmware knows why it was awake. It cannot claim more than was measured. */
    void claimUnavoidable(long spanUs) {
        unavoidableUs = Math.min(extraUs, unavoidableUs + spanUs);
    }

    void wakeCall() {
        wakeCalls++;
    }

    void frameSent() {
        framesSent++;
    }

    void flashWrite(int bytes) {
        flashWrites++;
        flashBytes += bytes;
    }

    void flashErase(int page) {
        erases[page]++;
    }

    Energy read(long atUs, Provisioning device) {
        return new Energy(
                atUs,
                device.name(),
                extraUs / 1000.0,
                microcoulombs(extraUs),
                device.allowanceUa() * SECONDS_A_DAY,
                wakeCalls,
                framesSent,
                flashWrites,
                microcoulombs(unavoidableUs),
                flashBytes,
                Arrays.stream(erases).max().orElse(0),
                microcoulombs(earlierUs));
    }

    private static double microcoulombs(long awakeUs) {
        return awakeUs * Physics.AWAKE_MA / 1000;
    }
}
