package org.rouse.shard.state;

import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Owners;
import org.rouse.shard.proto.Holding;

/**
 * The holds whose owners the site no longer has on their outputs. An owner that comes back does not take one over, since it may have released all
 * its others meanwhile.
 *
 * <pre>
 * owned --an edit takes its claim away--> orphan --the claim returns--> abandoned, or to be released --a release or a new hold--> gone
 * </pre>
 *
 * <p>One is released if its owner holds nothing else, and either has stayed in the site or the device was out of service. Otherwise nothing shows
 * that the owner is done with it, so it stays, with its alarm.
 */
public final class OrphanHolds {
    private OrphanHolds() {}

    public static boolean isOrphan(Holding hold, DeviceSpec device) {
        Op op = hold.getOp();
        return !ActuatorHolds.isTimed(hold)
                && !op.getOwner().isEmpty()
                && !Owners.isClient(op.getOwner())
                && device.getClaimsList().stream()
                        .noneMatch(claim -> claim.getOwner().equals(op.getOwner())
                                && claim.getPriority() == op.getPriority()
                                && claim.getPoint().equals(ActuatorHolds.point(hold)));
    }

    /** Marks the device's holds as the plan goes from {@code old} to this spec. */
    static void follow(ShardState state, Plan old, DeviceSpec before, DeviceSpec spec) {
        state.device(spec.getName())
                .changeOutputs(output -> output.mapHolds(hold -> isOrphan(hold, before) && !isOrphan(hold, spec)
                        ? hold.toBuilder()
                                .setOp(hold.getOp().toBuilder()
                                        .setAbandoned(true)
                                        .setToBeReleased(hold.getOp().getToBeReleased()
                                                || isDone(hold.getOp().getOwner(), state, old, before)))
                                .build()
                        : hold));
    }

    private static boolean isDone(String owner, ShardState state, Plan old, DeviceSpec before) {
        boolean hasStayed = false;
        for (DeviceSpec other : old.devices().values()) {
            hasStayed |= other.getClaimsList().stream()
                    .anyMatch(claim -> claim.getOwner().equals(owner));
            DeviceState device = state.devices.get(other.getName());
            if (device != null
                    && device.holds().stream()
                            .anyMatch(hold -> hold.getOp().getOwner().equals(owner)
                                    && !hold.getOp().getAbandoned()
                                    && !ActuatorHolds.isTimed(hold)
                                    && !isOrphan(hold, other))) {
                return false;
            }
        }
        return hasStayed || before.getOutOfService();
    }
}
