package org.rouse.shard.outputs;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ShardState;

/** A building's outputs at one moment of the steady clock. */
public record BuildingOutputs(ShardState state, long nowUs, Claims claims) {
    /** What only a leader knows, as one transaction finds it. */
    public interface Claims {
        /** Those of other transactions, in the order in which they will be decided. */
        List<Claim> on(String bag);

        /** The number of the transaction's own part on the device. */
        long partNumber(String device);

        /** When the device last answered a call. */
        long answeredUs(String device);

        /** Whether the output's catch-up cannot go on, as when an interlock forbids it. */
        default boolean isStopped(String device, String point) {
            return false;
        }
    }

    /** By the log alone, for those who show or order outputs and command none. */
    public static BuildingOutputs of(ShardState state, long nowUs) {
        return new BuildingOutputs(state, nowUs, new Claims() {
            @Override
            public List<Claim> on(String bag) {
                return List.of();
            }

            @Override
            public long partNumber(String device) {
                return state.device(device).nextNumber();
            }

            @Override
            public long answeredUs(String device) {
                return nowUs;
            }
        });
    }

    public Output get(String device, String point) {
        return new Output(this, device, point);
    }

    /** The output, slot or sensor that an effect on a device names. */
    public Output get(Effect effect) {
        return get(effect.bag(), Ops.point(effect));
    }

    /** The device's outputs, or none if it {@link #isFree}. */
    public List<Output> inUse(String device) {
        return state.plan().devices().containsKey(device) && !isFree(device) ? all(device) : List.of();
    }

    List<Output> all(String device) {
        return spec(device).getPointsList().stream()
                .filter(point -> point.getRole() == PointSpec.Role.ACTUATOR)
                .map(point -> get(device, point.getName()))
                .toList();
    }

    DeviceSpec spec(String device) {
        return requireNonNull(state.plan().devices().get(device));
    }

    /** Whether nothing holds, latches, interlocks or claims any of the device's points, nothing is owed to one, and it is in service. */
    boolean isFree(String device) {
        return state.device(device).hasPlainOutputs()
                && state.staged().on(device).isEmpty()
                && !state.plan().interlocks().names(device)
                && state.serviceMarks().of(device) == null
                && claims.on(device).isEmpty();
    }
}
