package org.rouse.shard.participant;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.FormerGateway;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Leased;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.Value;

/**
 * Keeps a gateway that is cut off from undoing a commit on equipment that has been moved away from it.
 *
 * <p>Such a gateway cannot tell a move from a loss of the coordinators, so it ends the timed holds that it knows, by writing the value
 * under them. That is harmless as long as nothing else is committed to those points. So they take no commands until the holds are
 * over, the gateway has been heard to give the equipment up, or an operator says that it is off.
 */
final class FormerGateways {
    private FormerGateways() {}

    /** Call it before a new gateway can join the equipment, since a join forgets the brief holds. */
    static void noteMove(LeaderContext context, DeviceSpec device) {
        DeviceState state = context.state().device(device.getName());
        String former = state.leased().getGateway();
        if (former.isEmpty()
                || former.equals(device.getCell())
                || state.leased().getFormersList().stream()
                        .anyMatch(known -> known.getGateway().equals(former))) {
            return;
        }
        FormerGateway.Builder moved = FormerGateway.newBuilder().setGateway(former);
        // A hold that is still pending may be begun until the lease is over.
        long leaseEndsUs = context.steadyUs() + Leases.OUTLASTED_US;
        for (Holding hold : state.holds()) {
            if (ActuatorHolds.isTimed(hold)) {
                long untilUs = ActuatorHolds.endsUs(hold, leaseEndsUs) + Leases.OUTLASTED_US;
                moved.addPoints(ActuatorHolds.point(hold))
                        .setUntilSteadyUs(Math.max(moved.getUntilSteadyUs(), untilUs));
            }
        }
        record(context, device, state.leased().toBuilder().addFormers(moved));
    }

    static void forget(LeaderContext context, DeviceSpec device, Predicate<String> isHarmless) {
        Leased leased = context.state().device(device.getName()).leased();
        List<FormerGateway> left = leased.getFormersList().stream()
                .filter(former -> !isHarmless.test(former.getGateway()))
                .toList();
        if (left.size() < leased.getFormersCount()) {
            record(context, device, leased.toBuilder().clearFormers().addAllFormers(left));
        }
    }

    /** Why this point takes no command now, or null. */
    static @Nullable String objection(LeaderContext context, DeviceSpec device, Value point) {
        for (FormerGateway former :
                context.state().device(device.getName()).leased().getFormersList()) {
            long leftUs = former.getUntilSteadyUs() - context.steadyUs();
            if (leftUs > 0
                    && point instanceof Value.Text name
                    && former.getPointsList().contains(name.text())) {
                return "for " + (leftUs / 1_000_000 + 1) + " s more its former gateway " + former.getGateway()
                        + " may end a hold on " + name.text() + "; once that is switched off, run: rouse hand-back "
                        + device.getName() + " --old-gateway-is-off";
            }
        }
        return null;
    }

    private static void record(LeaderContext context, DeviceSpec device, Leased.Builder leased) {
        context.log().record(Fact.newBuilder().setLeased(leased.setDevice(device.getName())));
    }
}
