package org.rouse.shard.home;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;

/** Says whether a later stage still has to wait for an output of this building, and asks after its device if so. */
final class AwaitedOutputs {
    private final LeaderContext context;
    private final Home home;
    private final Predicate<String> hasRefused;
    /** For one look, in which many may wait for the same. */
    private final Map<EarlierOutput, List<Output>> unmoved = new HashMap<>();

    /** {@code output} has no point if it cannot move before the rest of its device has caught up. */
    record Found(EarlierOutput output, boolean isStopped) {}

    AwaitedOutputs(Home home, Predicate<String> hasRefused) {
        context = home.context;
        this.home = home;
        this.hasRefused = hasRefused;
    }

    void forget() {
        unmoved.clear();
    }

    /** Null if the output stands at its committed value, or its device has been found absent since then. With no time, none is sought. */
    @Nullable
    Found find(EarlierOutput earlier, String waiter, @Nullable Long sinceUs) {
        String name = earlier.getDevice();
        DeviceSpec device = context.plan().devices().get(name);
        if (device == null) {
            return null;
        }
        List<Output> behind = unmoved.computeIfAbsent(
                earlier,
                any -> Lists.only(
                        context.outputs().inUse(name),
                        output -> (earlier.getPoint().isEmpty()
                                        || earlier.getPoint().equals(output.point()))
                                && !output.catchUp().isThere()));
        // A device applies its own parts in their order, and a snapshot has them all at once.
        if (name.equals(waiter)) {
            return behind.isEmpty() || earlier.getPoint().isEmpty()
                    ? null
                    : new Found(earlier, isStopped(name, behind));
        }
        if ((behind.isEmpty() && !hasAPartToApply(name)) || (sinceUs != null && isFoundAbsent(device, sinceUs))) {
            return null;
        }
        return new Found(
                home.participant.asksToJoin(name)
                        ? earlier.toBuilder().clearPoint().build()
                        : earlier,
                isStopped(name, behind));
    }

    /** Another building knows a device by the name that it had at the commit. */
    EarlierOutput underItsPresentName(EarlierOutput earlier) {
        return context.plan().devices().containsKey(earlier.getDevice())
                ? earlier
                : context.state().staged().all().stream()
                        .filter(part -> part.getCommittedAs().equals(earlier.getDevice()))
                        .map(part ->
                                earlier.toBuilder().setDevice(part.getBag()).build())
                        .findFirst()
                        .orElse(earlier);
    }

    private boolean isStopped(String device, List<Output> outputs) {
        return Lists.any(outputs, output -> home.participant.returning().isStopped(device, output.point()));
    }

    /** A delivery, or a stage that was sent before its device went absent. */
    private boolean hasAPartToApply(String name) {
        DeviceState device = context.state().device(name);
        return device.isCatchingUp()
                || Lists.any(
                        context.state().staged().on(name),
                        (StagedPart part) -> part.getIfAble()
                                && part.getOpsCount() == 0
                                && (part.getAwaitsJoin() || device.pending().containsKey(part.getNumber())));
    }

    /** Equipment shows a fault while it is kept from its old command, so only a refusal proves that it has one. */
    private boolean isFoundAbsent(DeviceSpec device, long sinceUs) {
        String name = device.getName();
        Fitness absence = LeftOut.absence(context.state(), name);
        if (absence == Fitness.OUT_OF_SERVICE || absence == Fitness.MISMATCH || home.participant.mustWaitToJoin(name)) {
            return true;
        }
        boolean isUnfit = (absence == Fitness.FAULT || absence == Fitness.OVERRIDE)
                && !home.participant.asksToJoin(name)
                && (!WiredSpecs.isWired(device)
                        || hasRefused.test(name)
                        || LeftOut.owedTo(context.state(), name).isEmpty());
        return home.participant.askAgain(device, sinceUs, isUnfit);
    }
}
