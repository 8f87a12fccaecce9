package org.rouse.verification.checks;

import java.util.List;
import org.rouse.record.DeviceLine;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;

/** What is allowed of a device that the record says was given other points than the site's. */
final class Mismatches {
    private Mismatches() {}

    static boolean hasHadOne(History history, DeviceHistory device, long byUs) {
        return history.outages().on(device, "mismatch").touches(-Spans.FOREVER_US, byUs);
    }

    /** Whether the snapshot is the empty one that such a device gets. Nothing may commit on it before the next. */
    static boolean onlyParks(History history, DeviceHistory device, DeviceLine restore) {
        List<DeviceLine> restores = device.restores();
        int next = restores.indexOf(restore) + 1;
        long nextFloor = next < restores.size() ? restores.get(next).number() : Long.MAX_VALUE;
        return restore.held().isEmpty()
                && hasHadOne(history, device, restore.atUs())
                && device.parts().stream()
                        .noneMatch(part -> part.number() >= restore.number() && part.number() < nextFloor);
    }

    /** Only a blank device, or one that has had other points, has cause to join and so to lose its events. */
    static boolean hadCauseToJoin(History history, DeviceHistory device, DeviceLine restore) {
        int earlier = device.restores().indexOf(restore);
        long joinedUs = earlier == 0 ? 0 : device.restores().get(earlier - 1).atUs();
        return restore.atUs() <= 0
                || hasHadOne(history, device, restore.atUs())
                || device.wipes().stream().anyMatch(wipe -> joinedUs <= wipe.atUs() && wipe.atUs() <= restore.atUs());
    }

    static boolean endsParked(History history, DeviceHistory device) {
        List<DeviceLine> restores = device.restores();
        return !restores.isEmpty() && onlyParks(history, device, restores.get(restores.size() - 1));
    }
}
