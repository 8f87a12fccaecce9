package org.rouse.simulation.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.SimulatedNetwork;
import org.rouse.simulation.search.TargetedFaults.Blow;
import org.rouse.simulation.search.TargetedFaults.Fate;
import org.rouse.simulation.search.TargetedFaults.Strike;
import org.rouse.simulation.search.TargetedFaults.Weather;

/** Reads every message of one run, and carries an {@link TargetedFaults} out. */
final class FaultInjector implements SimulatedNetwork.Wiretap {
    private static final long LONGEST_WAIT_FOR_A_STRIKE_US = 600_000;

    private final Contention workload;
    private final TargetedFaults targetedFaults;
    private final Consumer<String> trace;
    private final List<Seen> seen = new ArrayList<>();
    private final MessageWords words = new MessageWords();
    private final Dice dice = new Dice(1);
    private final Map<String, Long> deposedUntilUs = new HashMap<>();
    private final Map<Weather, Long> weatherSinceUs = new HashMap<>();
    private final Set<Strike> fallen = new HashSet<>();
    private final Set<String> down = new HashSet<>();
    private boolean diskWiped;
    private long zeroUs;

    @SuppressWarnings("NullAway.Init")
    private SimulatedCampus campus;

    record Seen(long atUs, String about) {}

    FaultInjector(Contention workload, TargetedFaults targetedFaults, Consumer<String> trace) {
        this.workload = workload;
        this.targetedFaults = targetedFaults;
        this.trace = trace;
    }

    /** Call at time 0. */
    void begin(SimulatedCampus running) {
        campus = running;
        zeroUs = campus.loop().nowUs();
        campus.network().tap(this);
        hit(Target.DEVICE, Contention.DEAD_LAMP, Fault.Action.KILL, Contention.DURATION_MS);
    }

    List<Seen> seen() {
        return seen;
    }

    @Override
    public List<Long> delaysUs(String from, String to, String mailbox, byte[] message) {
        if (isDeposed(from, mailbox) || isDeposed(to, mailbox)) {
            return List.of();
        }
        String about = words.of(from, to, mailbox, message);
        if (about == null) {
            return SimulatedNetwork.Meddler.UNTOUCHED;
        }
        seen.add(new Seen(nowUs(), about));
        Fate fate = weatherFor(about);
        for (Strike strike : targetedFaults.strikes()) {
            if (nowUs() >= strike.fromUs() && MessageWords.hasAll(about, strike.words()) && fallen.add(strike)) {
                fate = strike.fate() == Fate.ARRIVES ? fate : strike.fate();
                List<String> victims =
                        switch (strike.whom()) {
                            case TargetedFaults.SENDER -> List.of(from);
                            case TargetedFaults.RECEIVER -> List.of(to);
                            case TargetedFaults.BOTH_LEADERS -> List.of("b1", "b2");
                            default -> List.of(strike.whom());
                        };
                campus.loop()
                        .after(
                                strike.afterUs(),
                                () -> victims.forEach(whom -> strike(strike.blow(), whom, strike.forMs())));
            }
        }
        trace.accept(nowUs() + " us: " + from + " to " + to + ": " + about + (fate == Fate.ARRIVES ? "" : " " + fate));
        return switch (fate) {
            case ARRIVES -> SimulatedNetwork.Meddler.UNTOUCHED;
            case LOST -> List.of();
            case DELAYED -> List.of((long) dice.between(0, 400_000));
            case LAGS -> List.of(900_000L);
            case STALLS -> List.of((long) dice.between(1_000_000, 3_000_000));
            case REPEATED -> List.of(0L, (long) dice.between(0, 2_500_000));
        };
    }

    private Fate weatherFor(String about) {
        Fate fate = Fate.ARRIVES;
        for (Weather weather : targetedFaults.weather()) {
            if (nowUs() >= weather.fromUs()
                    && MessageWords.hasAll(about, weather.words())
                    && lasts(weather)
                    && dice.chance(weather.share())) {
                fate = weather.fate();
            }
        }
        return fate;
    }

    private boolean lasts(Weather weather) {
        if (weather.forMs() == 0) {
            return fallen.isEmpty() && nowUs() < weather.fromUs() + LONGEST_WAIT_FOR_A_STRIKE_US;
        }
        if (weatherSinceUs.putIfAbsent(weather, nowUs()) == null) {
            noteLoss(weather.forMs());
        }
        return nowUs() - weatherSinceUs.getOrDefault(weather, 0L) < weather.forMs() * 1000L;
    }

    private void strike(Blow blow, String whom, int forMs) {
        String node = workload.buildings().contains(whom) ? campus.leaderOf(whom) : whom;
        if (node == null) {
            return;
        }
        trace.accept(nowUs() + " us: " + blow + " " + node + " for " + forMs + " ms");
        Target target = node.endsWith("/gw") ? Target.GATEWAY : node.contains("/") ? Target.DEVICE : Target.COORDINATOR;
        if (blow == Blow.DEPOSE) {
            deposedUntilUs.put(node + " raft/" + whom, nowUs() + forMs * 1000L);
            noteLoss(forMs);
        } else if (blow == Blow.EDIT) {
            CompletableFuture<?> unused = campus.apply(workload.edited());
        } else if (blow == Blow.WIPE && target != Target.DEVICE) {
            // A group is promised to survive one empty disk at a time, and a gateway has none.
            boolean wipes = target == Target.COORDINATOR && !diskWiped;
            diskWiped |= wipes;
            hit(target, node, wipes ? Fault.Action.WIPE : Fault.Action.KILL, forMs);
        } else if (blow.action != null) {
            hit(target, node, blow.action, forMs);
        }
    }

    private void hit(Target target, String name, Fault.Action action, int forMs) {
        if (down.add(name)) {
            campus.strike(target, name, action, true);
            campus.loop().after(forMs * 1000L, () -> {
                campus.strike(target, name, action, false);
                down.remove(name);
            });
        }
    }

    private void noteLoss(int forMs) {
        campus.note(Target.COORDINATOR, "coordinators", "lossy", true);
        campus.loop().after(forMs * 1000L, () -> campus.note(Target.COORDINATOR, "coordinators", "lossy", false));
    }

    private boolean isDeposed(String node, String mailbox) {
        return !deposedUntilUs.isEmpty() && nowUs() < deposedUntilUs.getOrDefault(node + " " + mailbox, 0L);
    }

    private long nowUs() {
        return campus.loop().nowUs() - zeroUs;
    }
}
