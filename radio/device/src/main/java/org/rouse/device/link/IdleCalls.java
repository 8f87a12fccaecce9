package org.rouse.device.link;

import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.battery.EnergyAccount;

/**
 * Keeps wake calls that bring nothing from draining the battery.
 *
 * <p>A call says neither who makes it nor why, so a device must listen to each. But once many have
 * brought no frame of its gateway, it masks calls after each for twice as long as after the last. What they cost is
 * forgiven at the allowance, so the pause stops growing where the allowance pays for the calls that still come through.
 */
final class IdleCalls {
    private static final long A_CALL_US = Board.WAKING_US + RadioLink.AFTER_CALL_US;

    /** Loss alone can keep the frames of a few calls in a row from a device. */
    private static final long UNPACED_US = 4 * A_CALL_US;
    /** In days of the allowance. */
    private static final double UNPACED_DAYS = 0.15;

    /** Ending a mask wakes the device once, so it must save several calls. */
    private static final long WORTH_A_TIMER_US = 60 * Uptime.MS;

    private final Board board;
    private final EnergyAccount energyAccount;
    private double wastedUs;
    private long calledUs = Long.MIN_VALUE / 2;
    private long maskedUntilUs;
    private long ignoredUntilUs;

    IdleCalls(Board board, EnergyAccount energyAccount) {
        this.board = board;
        this.energyAccount = energyAccount;
    }

    void called() {
        long sinceUs = board.uptimeUs() - calledUs;
        calledUs = board.uptimeUs();
        wastedUs = Math.max(0, wastedUs - energyAccount.refillUs(sinceUs)) + Math.min(sinceUs, A_CALL_US);
        double overUs = wastedUs - Math.max(UNPACED_US, UNPACED_DAYS * energyAccount.dayUs());
        if (overUs > 0) {
            maskedUntilUs = calledUs + (long) (A_CALL_US * StrictMath.pow(2, overUs / A_CALL_US));
        }
    }

    /** Calls mean nothing to it until then. Those that go on for the rest of a crowd would each wake it. */
    void ignoreUntil(long untilUs) {
        ignoredUntilUs = untilUs - board.uptimeUs() > WORTH_A_TIMER_US ? untilUs - Board.WAKING_US : ignoredUntilUs;
    }

    /** A frame has come from the gateway that serves the cell, which paces its own calls. */
    void answered() {
        wastedUs = 0;
        maskedUntilUs = 0;
        ignoredUntilUs = 0;
    }

    /** Whether the device is most likely awake for a call. */
    boolean wasJustCalled() {
        return board.uptimeUs() - calledUs < 2 * A_CALL_US;
    }

    boolean areMasked() {
        return board.uptimeUs() < Math.max(maskedUntilUs, ignoredUntilUs);
    }

    long nextUs() {
        return areMasked() ? Math.max(maskedUntilUs, ignoredUntilUs) : Uptime.NEVER;
    }
}
