package org.rouse.device.link;

import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.battery.Account;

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

    private final Board board;
    private final Account account;
    private double wastedUs;
    private long calledUs = Long.MIN_VALUE / 2;
    private long maskedUntilUs;

    IdleCalls(Board board, Account account) {
        this.board = board;
        this.account = account;
    }

    void called() {
        long sinceUs = board.uptimeUs() - calledUs;
        calledUs = board.uptimeUs();
        wastedUs = Math.max(0, wastedUs - account.refillUs(sinceUs)) + Math.min(sinceUs, A_CALL_US);
        double overUs = wastedUs - Math.max(UNPACED_US, UNPACED_DAYS * account.dayUs());
        if (overUs > 0) {
            maskedUntilUs = calledUs + (long) (A_CALL_US * StrictMath.pow(2, overUs / A_CALL_US));
        }
    }

    /** A frame has come from the gateway that serves the cell, which paces its own calls. */
    void answered() {
        wastedUs = 0;
        maskedUntilUs = 0;
    }

    boolean areMasked() {
        return board.uptimeUs() < maskedUntilUs;
    }

    long nextUs() {
        return areMasked() ? maskedUntilUs : Uptime.NEVER;
    }
}
