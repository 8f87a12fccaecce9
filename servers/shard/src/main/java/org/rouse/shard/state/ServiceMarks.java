package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.ServiceMark;

/** The devices that operators have taken out of service. A mark stands until a fact ends it, so every replica sees it end at one place. */
public final class ServiceMarks {
    private final Map<String, ServiceMark> byDevice = new TreeMap<>();

    public boolean isEmpty() {
        return byDevice.isEmpty();
    }

    public Collection<ServiceMark> all() {
        return Collections.unmodifiableCollection(byDevice.values());
    }

    public @Nullable ServiceMark of(String device) {
        return byDevice.get(device);
    }

    /** Whether the device's commands count as saying {@code if able}. */
    public boolean leavesOut(String device) {
        ServiceMark mark = of(device);
        return mark != null && mark.getLeaveOut();
    }

    /** Who made the mark, and why. */
    public static String words(ServiceMark mark) {
        return mark.getBy() + " has taken it out of service"
                + (mark.getLeaveOut() ? ", and commands go ahead without it" : "") + ": " + mark.getWhy();
    }

    void note(ServiceMark mark) {
        if (mark.hasUntilSteadyUs()) {
            byDevice.put(mark.getDevice(), mark);
        } else {
            forget(mark.getDevice());
        }
    }

    void forget(String device) {
        byDevice.remove(device);
    }

    /** A unit that has left the site has its mark under a name that no device can have. */
    void move(String from, String to) {
        ServiceMark mark = byDevice.remove(from);
        if (mark != null) {
            note(mark.toBuilder().setDevice(to).build());
        }
    }

    void rename(Map<String, String> renames) {
        List<ServiceMark> marks = List.copyOf(all());
        byDevice.clear();
        marks.forEach(mark -> note(mark.toBuilder()
                .setDevice(renames.getOrDefault(mark.getDevice(), mark.getDevice()))
                .build()));
    }

    void saveTo(BuildingImage.Oversight.Builder oversight, long steadyUs) {
        all().forEach(mark -> oversight.addOutOfService(shifted(mark, -steadyUs)));
    }

    /** Somebody may be at work on a device now, so the marks that are here stay. */
    void restore(BuildingImage.Oversight oversight, Plan plan, long steadyUs) {
        oversight.getOutOfServiceList().stream()
                .filter(mark ->
                        plan.devices().containsKey(mark.getDevice()) || DroppedOutputs.isAUnit(mark.getDevice()))
                .forEach(mark -> byDevice.putIfAbsent(mark.getDevice(), shifted(mark, steadyUs)));
    }

    private static ServiceMark shifted(ServiceMark mark, long byUs) {
        return mark.toBuilder().setUntilSteadyUs(mark.getUntilSteadyUs() + byUs).build();
    }
}
