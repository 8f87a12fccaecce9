package org.rouse.shard.state;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.shard.proto.EventCheck;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Tuple;
import org.rouse.wire.DevicePool;

/** The events that never expire, which a device gets back in its snapshot after a pause or a restore. It could not tell the age of any other. */
public final class LastingEvents {
    public static final int FIRST_VERSION = 5;

    /** From here on each event is judged by itself, and those of a backup or of the pause are kept too. */
    static final int CHECKED_VERSION = 7;

    private static final int MOST_LISTED = 16;

    private LastingEvents() {}

    /** The text of the alarm for the events that a join has dropped. */
    public static String lossOf(List<Tuple> events) {
        return "it joined again without its waiting events: "
                + events.stream().limit(MOST_LISTED).map(Tuple::toString).collect(Collectors.joining(", "))
                + (events.size() > MOST_LISTED ? " and " + (events.size() - MOST_LISTED) + " more" : "");
    }

    public static List<Entry> of(ShardState state, DeviceSpec device) {
        return state.shardBags.entries(device.getName()).stream()
                .filter(entry -> isOne(state, device, entry))
                .toList();
    }

    public static boolean arePossibleOn(DeviceSpec device) {
        return device.getPointsList().stream().anyMatch(LastingEvents::areOf);
    }

    public static boolean areOf(PointSpec point) {
        return point.getRole() == PointSpec.Role.EVENT && point.getExpiresMs() == 0;
    }

    /** In a new epoch, a lost commit may have taken any of them, unless a comparison has found it on the device. */
    public static List<Entry> outlastingAResume(ShardState state, DeviceSpec device) {
        DeviceState known = state.device(device.getName());
        EventCheck check = known.eventCheck;
        return known.beforeResume == null || !canBeGivenBack(state, device, List.of())
                ? List.of()
                : of(state, device).stream()
                        .filter(event -> check == null
                                ? !known.mayDiffer
                                : check.getFoundList().contains(event.id()))
                        .toList();
    }

    /** Whether the device has to be asked before it joins, since its join would drop events that it may have. */
    public static boolean awaitAComparison(ShardState state, DeviceSpec device) {
        EventCheck check = state.device(device.getName()).eventCheck;
        return check != null
                && arePossibleOn(device)
                && (!check.getAnswered()
                        || of(state, device).stream()
                                .anyMatch(event -> !check.getFoundList().contains(event.id())));
    }

    /** The text of the alarm for events that a join drops and that the bag never had, or null. */
    public static @Nullable String unlistedLoss(ShardState state, DeviceSpec device) {
        EventCheck check = state.device(device.getName()).eventCheck;
        if (check != null && check.getHasOthers()) {
            return "it joined again without waiting events of which the building has no record";
        }
        return check != null && check.getLogInDoubt() && !check.getAnswered() && arePossibleOn(device)
                ? "it joined again before it could be asked for its waiting events, so any that it had are lost"
                : null;
    }

    /** Whether its snapshot can carry them, with these as well. A device refuses one that it has no room for. */
    public static boolean canBeGivenBack(ShardState state, DeviceSpec device, List<Entry> more) {
        List<Entry> entries = Stream.concat(state.shardBags.entries(device.getName()).stream(), more.stream())
                .filter(entry -> isOne(state, device, entry)
                        || state.plan.role(device.getName(), entry.tuple()) != PointSpec.Role.EVENT)
                .toList();
        return ConfigurationCheck.hasRevision(state, device, Nameplate.TAKES_LASTING_EVENTS)
                && fit(state, device, entries);
    }

    /** A new epoch begins, or a backup is loaded. What a comparison has found so far no longer counts. */
    static void doubt(ShardState state, DeviceSpec spec, boolean isLogInDoubt) {
        DeviceState device = state.device(spec.getName());
        EventCheck before = device.eventCheck;
        if (state.factVersion >= CHECKED_VERSION
                && (before != null || (device.incarnation > 0 && !device.mustJoin))
                && spec.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.EVENT)) {
            device.eventCheck = EventCheck.newBuilder()
                    .setIncarnation(before == null ? device.incarnation : before.getIncarnation())
                    .setLogInDoubt(isLogInDoubt || (before != null && before.getLogInDoubt()))
                    .build();
        }
    }

    static boolean isOne(ShardState state, DeviceSpec device, Entry entry) {
        return state.plan.role(device.getName(), entry.tuple()) == PointSpec.Role.EVENT
                && areOf(device.getPoints(Plan.pointIndex(device, entry.tuple().get(0))));
    }

    private static boolean fit(ShardState state, DeviceSpec device, List<Entry> entries) {
        int bytes = entries.stream()
                        .mapToInt(entry -> DevicePool.tupleBytes(entry.tuple().get(1)))
                        .sum()
                + state.device(device.getName()).holds().stream()
                        .mapToInt(hold -> DevicePool.holdBytes(
                                Protos.value(hold.getOp().getEntry().getTuple().getFields(1))))
                        .sum();
        return bytes <= DevicePool.FOR_EVENTS_BYTES
                && entries.stream()
                        .collect(Collectors.groupingBy(entry -> entry.tuple().get(0), Collectors.counting()))
                        .values()
                        .stream()
                        .allMatch(count -> count <= DevicePool.TUPLES_A_POINT);
    }
}
