package org.rouse.shard.clients;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.OrphanHolds;

/** The alarms about devices that an edit of the site has left behind, though they work on. */
final class SiteAlarms {
    private SiteAlarms() {}

    static List<Alarm> list(LeaderContext context, DeviceAlarms maker) {
        List<Alarm> alarms = new ArrayList<>();
        List<DeviceState> roll = context.state().roll();
        for (int index = 0; index < roll.size(); index++) {
            DeviceState state = roll.get(index);
            if (state.awaitsHandover()) {
                DeviceSpec device = context.plan().source().getDevices(index);
                alarms.add(maker.alarm(
                        "handover",
                        device.getName(),
                        "its unit is not served until " + String.join(", ", device.getFormerBuildingsList())
                                + " has let it go; see the status for a shard without a leader",
                        state.diagnosedUs() == 0 ? context.steadyUs() : state.diagnosedUs()));
            }
            boolean unsettled = state.fits() && state.fitting().getOtherSettings();
            if (!unsettled && state.holds().isEmpty()) {
                continue;
            }
            DeviceSpec device = context.plan().source().getDevices(index);
            if (unsettled) {
                alarms.add(maker.alarm(
                        "settings",
                        device.getName(),
                        "it goes by another wake period, receiver, allowance or deadband than the site's; install it again",
                        state.fitting().getSinceSteadyUs()));
            }
            state.holds().stream()
                    .filter(hold -> hold.getOp().getAbandoned() || OrphanHolds.isOrphan(hold, device))
                    .findFirst()
                    .ifPresent(hold -> alarms.add(maker.alarm(
                            "orphan",
                            device.getName(),
                            hold.getOp().getOwner() + " holds its " + ActuatorHolds.point(hold)
                                    + (OrphanHolds.isOrphan(hold, device)
                                            ? ", and the site no longer has that owner"
                                            : ", by a hold that an edit abandoned")
                                    + "; see 'rouse holds'",
                            hold.getSinceSteadyUs())));
        }
        return alarms;
    }
}
