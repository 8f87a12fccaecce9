package org.rouse.simulation.play;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.rouse.platform.Loop;
import org.rouse.record.FaultLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Wan;
import org.rouse.site.Place;
import org.rouse.site.SiteDevice;

/** Strikes a scenario's faults when they are due, undoes them, and records whom they really hit. */
final class Faults {
    /** A fault for a leader or follower waits, in these steps, until there is one. */
    private static final long SEEK_AGAIN_US = 50_000;

    private final Loop loop;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Recorder recorder;
    private final Triggers triggers;
    private final Map<Hit, Integer> inForce = new HashMap<>();
    private long zeroUs;
    private int toBeUndone;
    private long healedUs;
    private boolean struck;
    private boolean stopped;

    Faults(Loop loop, Scenario scenario, Cluster cluster, Recorder recorder, Triggers triggers) {
        this.loop = loop;
        this.scenario = scenario;
        this.cluster = cluster;
        this.recorder = recorder;
        this.triggers = triggers;
    }

    void play(long newZeroUs) {
        zeroUs = newZeroUs;
        List<Fault> faults = scenario.settings().faults();
        if (faults.stream().anyMatch(fault -> fault.action() == Fault.Action.ROLLBACK)) {
            at(scenario.settings().warmup(), cluster::copyDisks);
        }
        for (Fault fault : faults) {
            Runnable strike = () -> strike(fault);
            if (fault.trigger() instanceof Fault.At fixed) {
                at(fixed.time(), strike);
            } else if (fault.trigger() instanceof Fault.Locked locked) {
                at(locked.after(), () -> triggers.onLocked(locked.rule(), loop.wallUs(), strike));
            } else if (fault.trigger() instanceof Fault.Decided decided) {
                at(decided.after(), () -> triggers.onDecided(decided.rule(), loop.wallUs(), strike));
            }
        }
    }

    /** Whether all that will be undone has been. */
    boolean areOver() {
        return toBeUndone == 0;
    }

    boolean haveStruck() {
        return struck;
    }

    void stop() {
        stopped = true;
    }

    private void at(Duration time, Runnable task) {
        loop.after(zeroUs + time.toNanos() / 1000 - loop.nowUs(), task);
    }

    private void strike(Fault fault) {
        if (stopped) {
            return;
        }
        List<Hit> hits = hits(fault).orElse(null);
        if (hits == null) {
            loop.after(SEEK_AGAIN_US, () -> strike(fault));
            return;
        }
        struck = true;
        hits.forEach(this::begin);
        if (fault.lasts() != null) {
            toBeUndone++;
            loop.after(fault.lasts().toNanos() / 1000, () -> {
                toBeUndone--;
                healedUs = loop.nowUs();
                if (!stopped) {
                    hits.forEach(this::end);
                }
            });
        }
    }

    private void begin(Hit hit) {
        if (inForce.merge(hit, 1, Integer::sum) == 1) {
            apply(hit, true);
        }
    }

    private void end(Hit hit) {
        if (inForce.merge(hit, -1, Integer::sum) == 0) {
            inForce.remove(hit);
            apply(hit, false);
        }
    }

    private void apply(Hit hit, boolean begins) {
        recorder.write(new FaultLine(loop.wallUs(), !begins, hit.action().toString(), hit.target(), hit.name()));
        cluster.fault(hit.target(), hit.name(), hit.action(), begins);
    }

    private Optional<List<Hit>> hits(Fault fault) {
        if (fault.target() instanceof Fault.Gateway gateway) {
            return Optional.of(hits(fault, FaultLine.Target.GATEWAY, List.of(gateway.name())));
        }
        if (fault.target() instanceof Fault.SiteLine line) {
            return Optional.of(hits(fault, FaultLine.Target.LINE, List.of(line.name())));
        }
        if (fault.target() instanceof Fault.Devices devices) {
            List<String> names = scenario.devices(devices.glob()).stream()
                    .map(SiteDevice::name)
                    .toList();
            return Optional.of(hits(fault, FaultLine.Target.DEVICE, names));
        }
        return coordinators(fault.target()).map(names -> hits(fault, FaultLine.Target.COORDINATOR, names));
    }

    private static List<Hit> hits(Fault fault, FaultLine.Target target, List<String> names) {
        return names.stream().map(name -> new Hit(target, name, fault.action())).toList();
    }

    private Optional<List<String>> coordinators(Fault.Target target) {
        if (target instanceof Fault.Coordinator one) {
            return Optional.of(List.of(Play.coordinator(one.number())));
        }
        if (target instanceof Fault.Leader of) {
            return Optional.ofNullable(cluster.leaderOf(of.building())).map(List::of);
        }
        if (target instanceof Fault.Follower of) {
            return Optional.ofNullable(cluster.leaderOf(of.building()))
                    .flatMap(leader -> cluster.membersOf(of.building()).stream()
                            .filter(member -> !member.equals(leader) && isUnharmed(member))
                            .findFirst())
                    .map(List::of);
        }
        Predicate<Place> isHit = target instanceof Fault.Room room
                ? room.place()::equals
                : place ->
                        !(target instanceof Fault.WholeSite site) || site.name().equals(place.site());
        return Optional.of(Wan.of(scenario).places().entrySet().stream()
                .filter(node -> isHit.test(node.getValue()))
                .map(Map.Entry::getKey)
                .toList());
    }

    private boolean isUnharmed(String coordinator) {
        return inForce.keySet().stream().noneMatch(hit -> hit.name().equals(coordinator));
    }

    private record Hit(FaultLine.Target target, String name, Fault.Action action) {}

    /** How long ago the last fault was undone. */
    long healedForUs() {
        return loop.nowUs() - healedUs;
    }
}
