package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.LostCommand;
import org.rouse.messages.proto.Op;
import org.rouse.rules.AbleLines;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.CatchUp;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Ops;

/**
 * Keeps a device that has lost its commands from being given them again until it has caught up. A blank radio device waits for its
 * snapshot, and restarted equipment for its lease. Only an output whose catch-up is stopped, as by an interlock, gets what it had.
 *
 * <p>No log has what is stopped. A new leader finds that out by trying, and keeps the device waiting until then.
 */
public final class ReturningDevices {
    private final LeaderContext context;
    private final Map<String, Long> awaitedUs = new HashMap<>();
    private Set<List<String>> stopped = Set.of();
    private Set<List<String>> unreleased = Set.of();

    ReturningDevices(LeaderContext context) {
        this.context = context;
    }

    /** Takes the outputs whose catch-up cannot go on, each as its device and its point. */
    public void noteStopped(Set<List<String>> outputs) {
        stopped = outputs;
        awaitedUs.keySet().retainAll(context.state().staged().leftOutDevices());
    }

    /** The same for the outputs whose ended hold an interlock keeps from being released. */
    public void noteUnreleased(Set<List<String>> outputs) {
        unreleased = outputs;
    }

    /** Whether a command or a join has waited for the device's catch-up since this time. */
    public boolean isAwaited(String device, long sinceUs) {
        return awaitedUs.getOrDefault(device, Long.MIN_VALUE) > sinceUs;
    }

    void awaited(String device) {
        if (context.state().staged().leftOutDevices().contains(device)) {
            awaitedUs.put(device, context.steadyUs());
        }
    }

    public boolean isStopped(String device, String point) {
        return stopped.contains(List.of(device, point)) || unreleased.contains(List.of(device, point));
    }

    /** Wired equipment joins at once, since a snapshot moves nothing there without a lease. */
    boolean keepsFromJoining(DeviceSpec device) {
        String name = device.getName();
        if (WiredSpecs.isWired(device) || !context.state().device(name).fits()) {
            return false;
        }
        return !inDoubt(name).isEmpty()
                || (LeftOut.isBehind(context.state(), name)
                        && context.outputs().inUse(name).stream()
                                .anyMatch(output -> output.catchUp().isUnderWay() && !isStopped(name, output.point())));
    }

    /**
     * A delivery that has committed may have yet to reach the gateway, which then still wants the old value. A command with no value is
     * either that of an output which has none, or one that a gateway of release 0.5.0 is about to replace.
     */
    boolean withholds(DeviceSpec device, LostCommand lost) {
        String name = device.getName();
        if (inDoubt(name).stream().map(Ops::point).anyMatch(lost.getPoint()::equals)) {
            return true;
        }
        DeviceState state = context.state().device(name);
        if (!(LeftOut.isBehind(context.state(), name) || state.isCatchingUp()) || isStopped(name, lost.getPoint())) {
            return false;
        }
        Output output = context.outputs().get(name, lost.getPoint());
        CatchUp catchUp = output.catchUp();
        return lost.hasValue()
                ? !catchUp.commits(Protos.value(lost.getValue())) && (catchUp.isUnderWay() || state.isCatchingUp())
                : catchUp.isUnderWay() || (state.isCatchingUp() && output.committed() != null);
    }

    /** The commands that are left out of a promise, which another building may have committed. */
    private List<Op> inDoubt(String device) {
        return context.state().prepared().stream()
                .flatMap(promise -> promise.getOpsList().stream())
                .filter(op -> AbleLines.isOwed(op.getStage()) && op.getBag().equals(device))
                .toList();
    }
}
