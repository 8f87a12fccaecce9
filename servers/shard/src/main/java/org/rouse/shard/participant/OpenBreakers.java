package org.rouse.shard.participant;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.shard.battery.BatteryAdmission;
import org.rouse.shard.proto.Finding;
import org.rouse.shard.proto.Progress;

/** Stops a branch at a device where its rule's breaker is open, before anybody is woken or met. */
final class OpenBreakers {
    private OpenBreakers() {}

    /** Why an open breaker stops the branch, or null if it may go on. A follow-up always may, and so may a look that wakes nobody. */
    static @Nullable Progress objection(
            BatteryAdmission batteryAdmission, Branch branch, Collection<DeviceSpec> devices) {
        if (branch.kind.isFollowUp() || branch.request.getMeetsNobody()) {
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
            if (branch.kind == WorkKind.REQUEST && finding != Finding.AILING && waitUs > branch.timeUs) {
                return stop.setStatus(Progress.Status.FAILED).build();
            }
            if (waitUs > 0) {
                return stop.setStaysOpen(true).build();
            }
        }
        return null;
    }
}
