package org.rouse.shard.clients;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;

/**
 * The alarm {@code left-out}, of which each device that is owed a command has one. Its detail stands for the gravest command that it has
 * told of. A higher priority, or another {@code safety} command, gives it a new detail. That makes it a new alarm, which nobody has
 * acknowledged or shelved.
 */
final class LeftOutAlarms {
    private static final String KIND = "left-out";
    private static final List<String> LESSER = List.of("comfort", "normal", "manual");

    /** A leader of an earlier release would close an alarm that has a detail, and lose its acknowledgement. */
    private static final int DETAIL_VERSION = 7;

    private final LeaderContext context;
    private final Map<String, String> details = new HashMap<>();

    LeftOutAlarms(LeaderContext context) {
        this.context = context;
        context.state().conditions().all().stream()
                .filter(alarm -> alarm.getKind().equals(KIND))
                .forEach(alarm -> details.put(alarm.getSubject(), alarm.getDetail()));
    }

    List<Alarm> all() {
        return of(context.state().staged().leftOutDevices());
    }

    /** Those of the devices whose parts have just been left out. */
    List<Alarm> after(List<StagedPart> parts) {
        Set<String> devices = new LinkedHashSet<>();
        for (StagedPart part : parts) {
            devices.add(part.getBag());
            details.computeIfPresent(part.getBag(), (device, told) -> graver(told, part));
        }
        return of(devices);
    }

    private List<Alarm> of(Collection<String> devices) {
        List<Alarm> alarms = new ArrayList<>();
        for (String device : devices) {
            List<StagedPart> owed = LeftOut.owedTo(context.state(), device);
            if (!owed.isEmpty()) {
                String detail = "";
                StagedPart gravest = owed.get(0);
                for (StagedPart part : owed) {
                    detail = graver(detail, part);
                    gravest = detail.equals(detail(part)) ? part : gravest;
                }
                String text = DeviceStory.owed(context.state(), gravest)
                        + (owed.size() > 1 ? " (and " + (owed.size() - 1) + " more)" : "");
                alarms.add(
                        DeviceAlarms.alarmSince(KIND, device, text, context.dateUs(gravest.getSinceSteadyUs()))
                                .toBuilder()
                                .setDetail(
                                        context.clusterVersion() < DETAIL_VERSION
                                                ? ""
                                                : details.getOrDefault(device, detail))
                                .build());
            }
        }
        return alarms;
    }

    private static String graver(String told, StagedPart part) {
        String detail = detail(part);
        return part.getUrgency() == Urgency.SAFETY
                        || (!told.startsWith("safety") && LESSER.indexOf(detail) > LESSER.indexOf(told))
                ? detail
                : told;
    }

    /** It names no owner, since a scoped client may see it. */
    private static String detail(StagedPart part) {
        String priority = Protos.word(part.getUrgency());
        return part.getUrgency() == Urgency.SAFETY
                ? priority + " "
                        + Integer.toHexString(
                                LeftOut.words(part).replace(part.getBag(), "").hashCode())
                : priority;
    }
}
