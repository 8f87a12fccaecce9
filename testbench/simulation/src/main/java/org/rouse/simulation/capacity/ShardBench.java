package org.rouse.simulation.capacity;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;

/** Plays the stimuli of a one-building scenario to its shard alone, as fast as it will go, and says what they cost. */
public final class ShardBench {
    private static final long SETTLING_US = 2_000_000;
    private static final long LAP_US = 10_000_000;

    private final Scenario scenario;
    private final VirtualClock clock;
    private final Map<String, IdealCell> gateways = new HashMap<>();
    private final LoneShard shard;

    /** What one stretch of the scenario cost the leader's loop and the log's. */
    public record Lap(long commits, long aborts, long leaderNs, long logNs, long messages, long loggedBytes) {
        Lap since(Lap start) {
            return new Lap(
                    commits - start.commits,
                    aborts - start.aborts,
                    leaderNs - start.leaderNs,
                    logNs - start.logNs,
                    messages - start.messages,
                    loggedBytes - start.loggedBytes);
        }
    }

    /** Throws {@link IllegalArgumentException} unless the site has one building. */
    public ShardBench(Scenario scenario, LongSupplier stopwatchNs) {
        if (scenario.site().buildings().size() != 1) {
            throw new IllegalArgumentException("the site must have one building; generate it with --buildings 1");
        }
        this.scenario = scenario;
        clock = new VirtualClock(scenario.settings().start().toEpochMilli() * 1000);
        BuildingPlan plan = Compression.plan(PlanCompiler.compile(scenario.site(), 1, List.of(), List.of(), List.of())
                .changedPlans()
                .get(0));
        shard = new LoneShard(plan, clock, stopwatchNs, this::deliver);
        SplittableRandom random = new SplittableRandom(scenario.settings().seed());
        plan.getCellsList().forEach(cell -> {
            String name = cell.getGateway();
            IdealCell ideal = new IdealCell(plan.getBuilding(), clock, random, new Uplink(name, shard), device -> {});
            ideal.setMembers(List.of(LoneShard.NODE));
            gateways.put(name, ideal);
        });
    }

    /**
     * Tells of every ten seconds of the scenario.
     *
     * @param warmLaps how many pass before the slowdown, so that the compiler can finish
     * @param slowdown the leader's work takes so many times its real time; with zero it never falls behind
     */
    public void play(int warmLaps, double slowdown, Consumer<Lap> laps) {
        clock.advance(SETTLING_US);
        for (SiteDevice device : scenario.site().devices()) {
            for (Point point : device.points()) {
                if (point.role() == Point.Role.SENSOR && point.initial() != null) {
                    gateway(device.name()).report(device.name(), point.name(), point.initial(), false);
                }
            }
        }
        clock.advance(SETTLING_US);
        long zeroUs = clock.nowUs();
        List<Stimulus> stimuli = scenario.stimuli();
        clock.advance(stimuli.isEmpty() ? 0 : stimuli.get(0).atUs());
        int next = 0;
        for (int lap = 1; next < stimuli.size(); lap++) {
            long endUs = (stimuli.get(next).atUs() / LAP_US + 1) * LAP_US;
            Lap start = totals();
            for (; next < stimuli.size() && stimuli.get(next).atUs() < endUs; next++) {
                Stimulus stimulus = stimuli.get(next);
                clock.advance(zeroUs + stimulus.atUs() - clock.nowUs());
                gateway(stimulus.device()).report(stimulus.device(), stimulus.point(), stimulus.value(), true);
            }
            clock.advance(next < stimuli.size() ? 0 : SETTLING_US);
            laps.accept(totals().since(start));
            shard.leadersLoop.slowDown(lap >= warmLaps ? slowdown : 0);
        }
    }

    private Lap totals() {
        return new Lap(
                shard.commits,
                shard.aborts,
                shard.leadersLoop.busyNs(),
                shard.logsLoop.busyNs(),
                shard.messages,
                shard.loggedBytes);
    }

    private IdealCell gateway(String device) {
        return requireNonNull(
                gateways.get(requireNonNull(scenario.site().device(device)).cell()));
    }

    /** What a gateway is told as another cell's backup is of no use here. */
    private void deliver(String node, ToGateway message) {
        if (node.equals(message.getCell())) {
            requireNonNull(gateways.get(node)).receive(LoneShard.NODE, message);
        }
    }

    private record Uplink(String self, LoneShard shard) implements Transport {
        @Override
        public void send(String node, String mailbox, byte[] message) {
            shard.hear(self, message);
        }

        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {}
    }
}
