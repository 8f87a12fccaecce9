package org.rouse.shard.state;

import java.util.List;
import java.util.stream.Collectors;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Tuple;
import org.rouse.wire.DevicePool;

/** The events that never expire, which a device gets back in its snapshot after a pause. It could not tell the age of any other. */
public final class LastingEvents {
    public static final int FIRST_VERSION = 5;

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
                .filter(entry -> state.plan.role(device.getName(), entry.tuple()) == PointSpec.Role.EVENT
                        && device.getPoints(Plan.pointIndex(
                                                device, entry.tuple().get(0)))
                                        .getExpiresMs()
                                == 0)
                .toList();
    }

    /** In a new epoch, a lost commit may have taken any of them, unless a comparison has found them on the device. */
    public static boolean outlastAResume(ShardState state, DeviceSpec device) {
        return !state.device(device.getName()).mayDiffer()
                && ConfigurationCheck.hasRevision(state, device, Nameplate.TAKES_LASTING_EVENTS)
                && fit(state, device);
    }

    /** A device refuses a snapshot that it has no room for. */
    private static boolean fit(ShardState state, DeviceSpec device) {
        List<Entry> entries = state.shardBags.entries(device.getName());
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
