package org.rouse.shard.participant;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Limits;
import org.rouse.shard.battery.BatteryAdmission;
import org.rouse.shard.proto.Finding;
import org.rouse.shard.proto.Progress;

/** Stops a branch at a device where its rule's breaker is open, before anybody is woken or met. */
final class OpenBreakers {
    /** An attempt that has waited until it has less time left would spend a dear round on missing its deadline. */
    private static final long LEAST_TIME_FOR_A_ROUND_US = 1_000_000;

    /** The first round meets the breaker, and the second follows at once with a probe. */
    private static final int ROUNDS_BEFORE_A_WAIT = 2;

    private OpenBreakers() {}

    /** Why an open breaker stops the branch, or null if it may go on. A follow-up always may, and so may a look that wakes nobody. */
    static @Nullable Progress objection(
            BatteryAdmission batteryAdmission, Branch branch, Collection<DeviceSpec> devices) {
        if (branch.request.getFollowUp() || branch.request.getMeetsNobody()) {
            return null;
        }
        for (DeviceSpec device : devices) {
            if (!batteryAdmission.needsAProbe(device, branch.spender())) {
                continue;
            }
            Finding finding = branch.request.getFinding();
            long waitUs = batteryAdmission.openForUs(device, branch.spender(), finding);
            Progress.Builder stop = branch.progress(Progress.Status.UNREADY)
                    .setReason(Reason.BUDGET)
                    .setBag(device.getName())
                    .setDetail("it keeps failing, and is held back for " + (waitUs / 1_000_000 + 1)
                            + " s to spare the device's battery");
            if (branch.request.getWouldProbe()) {
                return stop.setBreakerOpen(true).build();
            }
            if (branch.request.getForClient() && finding != Finding.AILING && waitUs > branch.timeUs) {
                return stop.setStatus(Progress.Status.FAILED).build();
            }
            if (waitUs > 0 || hasWaitedTooLong(branch)) {
                return stop.setStaysOpen(true).build();
            }
        }
        return null;
    }

    /** A wide round may need all of the usual deadline, so its rule leaves it to the next attempt. */
    private static boolean hasWaitedTooLong(Branch branch) {
        boolean wide = branch.request.getWidth() >= WideRounds.FEWEST_DEVICES && !branch.request.getForClient();
        return branch.round > ROUNDS_BEFORE_A_WAIT
                && branch.timeUs < (wide ? Limits.DEADLINE.toNanos() / 1000 : LEAST_TIME_FOR_A_ROUND_US);
    }
}
