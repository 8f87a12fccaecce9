package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.CatchUp;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * Delivers the commands that were {@linkplain LeftOut left out} of their commits, once their device is back. Each output takes the steps of
 * its {@link CatchUp} one by one, once its {@link ReturnOrder} allows. The steps of one part go in one follow-up, unless that is stopped.
 */
public final class LateCommands {
    private static final long LOOK_EVERY_US = 250_000;

    private final LeaderContext context;
    private final Home home;
    private final ReturnOrder order;
    private final Map<List<?>, LateDelivery> deliveries = new LinkedHashMap<>();
    private long nextLookUs;
    /** One more look forgets what the last one found. */
    private boolean wasOwed;

    public LateCommands(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
        order = new ReturnOrder(home, this::hasRefused);
    }

    public ReturnOrder order() {
        return order;
    }

    public void tick() {
        boolean isOwed = !context.state().staged().leftOutDevices().isEmpty();
        if ((isOwed || wasOwed) && context.steadyUs() >= nextLookUs && context.halted() == null) {
            nextLookUs = context.steadyUs() + LOOK_EVERY_US;
            wasOwed = isOwed;
            look();
        }
        if (isOwed) {
            context.ticker().within(LOOK_EVERY_US);
        }
    }

    private void look() {
        deliveries
                .values()
                .removeIf(delivery ->
                        !delivery.isRunning() && !(delivery.isOwed() && mayTakeCommands(delivery.device())));
        Map<String, Map<String, CatchUp>> back = new LinkedHashMap<>();
        for (String device : List.copyOf(context.state().staged().leftOutDevices())) {
            for (StagedPart part : List.copyOf(context.state().staged().on(device))) {
                if (LeftOut.is(part) && !part.getSuperseded().isEmpty()) {
                    FollowUps.recordSuperseded(home, part);
                }
            }
            if (mayTakeCommands(device)) {
                back.put(device, catchUps(device));
            }
        }
        order.review(back);
        back.forEach(this::deliver);
        Set<String> moving = deliveries.values().stream()
                .filter(LateDelivery::isGoingAhead)
                .map(LateDelivery::device)
                .collect(Collectors.toSet());
        Set<List<String>> stopped = new HashSet<>();
        back.forEach((device, outputs) -> outputs.forEach((point, catchUp) -> {
            if (order.waitsInVain(device, point)
                    || (mayMove(device, point, catchUp)
                            && catchUp.isStopped(this::isStopped)
                            && !mayBeFreed(device, moving))) {
                stopped.add(List.of(device, point));
            }
        }));
        home.participant.returning().noteStopped(stopped);
    }

    /** Takes a device's next steps without waiting for the next look. */
    void goOn(String device) {
        context.agenda().soon(() -> {
            if (mayTakeCommands(device) && context.halted() == null) {
                deliver(device, catchUps(device));
            }
        });
    }

    /** Whether these ops of the part are still the next of their outputs. */
    boolean areNext(StagedPart part, List<Op> ops) {
        return wanted(part.getBag(), catchUps(part.getBag())).containsKey(key(part, ops));
    }

    private void deliver(String device, Map<String, CatchUp> outputs) {
        wanted(device, outputs).forEach((key, step) -> deliveries
                .computeIfAbsent(key, any -> new LateDelivery(home, this, step.part(), step.ops()))
                .begin());
    }

    private Map<List<?>, CatchUp.Step> wanted(String device, Map<String, CatchUp> outputs) {
        Map<Stage, List<CatchUp.Step>> byPart = new LinkedHashMap<>();
        outputs.forEach((point, catchUp) -> next(device, point, catchUp)
                .forEach(step -> byPart.computeIfAbsent(step.part().getStage(), any -> new ArrayList<>())
                        .add(step)));
        Map<List<?>, CatchUp.Step> wanted = new LinkedHashMap<>();
        for (List<CatchUp.Step> steps : byPart.values()) {
            StagedPart part = steps.get(0).part();
            CatchUp.Step together = new CatchUp.Step(
                    part,
                    Lists.only(
                            part.getOpsList(),
                            op -> Lists.any(steps, step -> step.ops().contains(op))));
            if (context.clusterVersion() < LeftOut.CATCH_UP_VERSION) {
                wanted.put(key(part, part.getOpsList()), new CatchUp.Step(part, part.getOpsList()));
            } else {
                boolean apart = isStopped(together) || Lists.any(steps, this::isStopped);
                (apart ? steps : List.of(together)).forEach(step -> wanted.put(key(part, step.ops()), step));
            }
        }
        return context.clusterVersion() < LeftOut.CATCH_UP_VERSION ? oneAtATime(wanted, byPart) : wanted;
    }

    /** Older entries strike off a whole part. Parts whose every op is next go first. */
    private static Map<List<?>, CatchUp.Step> oneAtATime(
            Map<List<?>, CatchUp.Step> wanted, Map<Stage, List<CatchUp.Step>> byPart) {
        Map<List<?>, CatchUp.Step> whole = new LinkedHashMap<>(wanted);
        whole.values()
                .removeIf(all -> all.ops().stream().map(Ops::point).distinct().count()
                        > byPart.getOrDefault(all.part().getStage(), List.of()).size());
        return whole.isEmpty()
                ? wanted.entrySet().stream().limit(1).collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))
                : whole;
    }

    private List<CatchUp.Step> next(String device, String point, CatchUp catchUp) {
        return mayMove(device, point, catchUp) ? catchUp.next(this::isStopped) : List.of();
    }

    private boolean mayMove(String device, String point, CatchUp catchUp) {
        return catchUp.isThere() || order.allows(device, point, catchUp);
    }

    private Map<String, CatchUp> catchUps(String device) {
        Map<String, CatchUp> outputs = new LinkedHashMap<>();
        for (StagedPart part : LeftOut.owedTo(context.state(), device)) {
            part.getOpsList()
                    .forEach(op -> outputs.computeIfAbsent(
                            Ops.point(op),
                            point -> context.outputs().get(device, point).catchUp()));
        }
        return outputs;
    }

    private boolean isStopped(CatchUp.Step step) {
        boolean goesWhole = context.clusterVersion() < LeftOut.CATCH_UP_VERSION;
        LateDelivery delivery =
                deliveries.get(key(step.part(), goesWhole ? step.part().getOpsList() : step.ops()));
        return delivery != null && delivery.isStopped();
    }

    /** Whether another device of one of its interlocks is about to move. */
    private boolean mayBeFreed(String device, Set<String> moving) {
        return context.plan().interlocks().on(device).stream()
                .flatMap(interlock -> interlock.devices().stream())
                .filter(other -> !other.equals(device) && mayTakeCommands(other))
                .anyMatch(other -> moving.contains(other)
                        || (context.state().device(other).isCatchingUp()
                                && LeftOut.absence(context.state(), other) == null));
    }

    private boolean hasRefused(String device) {
        return deliveries.values().stream()
                .anyMatch(delivery -> delivery.device().equals(device) && delivery.hasFailed());
    }

    /**
     * Wired equipment that shows a fault or an override may still take a stop, or a command that outranks it. Only its gateway knows. What a
     * blank device has said of itself is from an earlier life.
     */
    private boolean mayTakeCommands(String device) {
        DeviceSpec spec = context.plan().devices().get(device);
        Fitness absence = LeftOut.absence(context.state(), device);
        if (spec == null || absence == Fitness.OUT_OF_SERVICE || absence == Fitness.MISMATCH) {
            return false;
        }
        return absence == null
                || home.participant.asksToJoin(device)
                || (WiredSpecs.isWired(spec) && (absence == Fitness.FAULT || absence == Fitness.OVERRIDE));
    }

    /** A hold stays the same command when a newer one passes it. */
    static List<?> key(StagedPart part, List<Op> ops) {
        return List.of(
                part.getStage(),
                ops.stream().map(op -> op.toBuilder().clearBeneath().build()).toList());
    }
}
