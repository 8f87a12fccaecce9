package org.rouse.shard.state;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.TupleData;
import org.rouse.rules.Fitness;
import org.rouse.tuples.Tuple;

/** Where the actuators of wired equipment stand, by their gateway's last reading. */
public final class ActuatorPositions {
    private ActuatorPositions() {}

    /** Empty while the equipment is unheard, since an old reading would pass for the present one. */
    public static List<TupleData> of(ShardState state, DeviceSpec device) {
        if (!WiredSpecs.isWired(device) || !areCurrent(state, device)) {
            return List.of();
        }
        return state.device(device.getName()).leased().getOutputsList().stream()
                .filter(KnownOutput::hasSeen)
                .map(output -> Protos.data(Tuple.point(output.getPoint(), Protos.value(output.getSeen()))))
                .toList();
    }

    public static boolean areCurrent(ShardState state, DeviceSpec device) {
        Fitness shown = HealthFacts.toAPerson(state, device, HealthFacts.shown(state, device.getName()));
        return shown != null
                && shown != Fitness.UNREACHABLE
                && shown != Fitness.MISMATCH
                && shown != Fitness.SILENT
                && state.device(device.getName()).leased().getGateway().equals(device.getCell());
    }
}
