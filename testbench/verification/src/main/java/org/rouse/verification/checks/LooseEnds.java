package org.rouse.verification.checks;

import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** Looks for locks, parts and matches that have been waiting for a while when a record ends. */
public final class LooseEnds {
    private static final long A_WHILE_US = 3 * Times.SECOND_US / 2;

    private LooseEnds() {}

    public static boolean areTied(History history) {
        long sinceUs = history.endUs() - A_WHILE_US;
        for (DeviceHistory device : history.devices()) {
            if (device.locks().stream()
                            .anyMatch(
                                    lock -> lock.ended() == null && lock.taken().atUs() < sinceUs)
                    || device.parts().stream()
                            .anyMatch(part -> !part.applied() && part.commit().decidedUs() < sinceUs)) {
                return false;
            }
        }
        return !NoMatchForgotten.endsOwing(history, sinceUs);
    }
}
