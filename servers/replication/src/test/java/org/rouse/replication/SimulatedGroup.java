package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.rouse.platform.VirtualClock;

/** Hosts, a network with faults, and load, on one virtual clock. */
final class SimulatedGroup {
    static final String GROUP = "b01";
    static final LogSizes SMALL = new LogSizes(512, 16_000, 200, 4_096);
    static final long MS = 1_000;

    final VirtualClock clock = new VirtualClock(1_700_000_000_000_000L);
    final SplittableRandom random;
    final LogSizes logSizes;
    final List<Host> hosts = new ArrayList<>();
    final List<String> founders = new ArrayList<>();
    final Map<String, AppliedHistory> histories = new TreeMap<>(Map.of(GROUP, new AppliedHistory()));
    final Map<String, Long> extraDelayUs = new HashMap<>();
    int snapshotBytes = 3_000;
    Consumer<byte[]> tap = message -> {};
    double loss;
    long messages;
    long groupMessages;
    int largestMessageBytes;
    private final Set<List<String>> cuts = new HashSet<>();
    private final Map<List<String>, Long> lastArrivalUs = new HashMap<>();

    SimulatedGroup(int members, long seed, LogSizes logSizes) {
        random = new SplittableRandom(seed);
        this.logSizes = logSizes;
        for (int i = 0; i < members; i++) {
            founders.add(addHost().name);
        }
    }

    /** A group whose members have all rejoined and applied something. */
    static SimulatedGroup running(int members, long seed, LogSizes logSizes) {
        SimulatedGroup cluster = new SimulatedGroup(members, seed, logSizes);
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        return cluster;
    }

    Host addHost() {
        Host host = new Host("coordinator-" + (hosts.size() + 1), this);
        hosts.add(host);
        return host;
    }

    AppliedHistory history(String group) {
        return Objects.requireNonNull(histories.get(group));
    }

    AppliedHistory history() {
        return history(GROUP);
    }

    void send(String from, String to, String mailbox, byte[] message) {
        messages++;
        groupMessages += mailbox.equals(FailureDetector.MAILBOX) ? 0 : 1;
        tap.accept(message);
        largestMessageBytes = Math.max(largestMessageBytes, message.length);
        List<String> link = List.of(from, to);
        if (cuts.contains(link) || random.nextDouble() < loss) {
            return;
        }
        long delayUs = 200 + random.nextLong(100) + extraDelayUs.getOrDefault(from, 0L);
        long arrivalUs = lastArrivalUs.merge(link, clock.nowUs() + delayUs, Math::max);
        for (Host host : hosts) {
            if (host.name.equals(to)) {
                clock.after(arrivalUs - clock.nowUs(), () -> host.deliver(from, mailbox, message));
            }
        }
    }

    boolean refuses(String node, String dialler) {
        return !cuts.contains(List.of(node, dialler))
                && !cuts.contains(List.of(dialler, node))
                && hosts.stream().anyMatch(host -> host.name.equals(node) && !host.isUp());
    }

    void cut(Host from, Host to) {
        cuts.add(List.of(from.name, to.name));
    }

    void isolate(Host host) {
        for (Host other : hosts) {
            cut(host, other);
            cut(other, host);
        }
    }

    void reconnect() {
        cuts.clear();
    }

    Optional<Host> findLeader() {
        return hosts.stream()
                .filter(host -> host.isRunning() && host.machine().leadingTerm > 0)
                .max(Comparator.comparing(host -> host.machine().leadingTerm));
    }

    Host leader() {
        return findLeader().orElseThrow();
    }

    List<Host> followers() {
        return hosts.stream().filter(host -> !host.equals(leader())).toList();
    }

    /** Everyone who believes that they lead proposes, deposed or not. */
    void propose(String group, int bytes) {
        for (Host host : hosts) {
            CheckingMachine machine = host.machines.get(group);
            if (host.isRunning() && machine != null && machine.leadingTerm > 0) {
                machine.propose(Objects.requireNonNull(host.members.get(group)), bytes);
            }
        }
    }

    void load(long spanUs, long gapUs, int bytes) {
        for (long us = 0; us < spanUs; us += gapUs) {
            propose(GROUP, bytes);
            run(gapUs);
        }
    }

    void run(long spanUs) {
        clock.advance(spanUs);
        histories.values().forEach(history -> assertThat(history.violations).isEmpty());
    }

    /** Returns how long it took. */
    long await(String what, long limitUs, BooleanSupplier condition) {
        long startUs = clock.nowUs();
        while (!condition.getAsBoolean()) {
            if (clock.nowUs() - startUs > limitUs) {
                throw new AssertionError("Waited in vain for " + what + ":" + describe());
            }
            run(limitUs > 1_000 * MS ? MS : 50);
        }
        return clock.nowUs() - startUs;
    }

    /** Demands that every group commits something new, and that all of its running voters rejoin and apply it. */
    void settle() {
        for (String group : histories.keySet()) {
            AppliedHistory history = history(group);
            int before = history.size();
            for (int tries = 0; history.size() == before; tries++) {
                if (tries == 200) {
                    throw new AssertionError("No progress in " + group + ":" + describe());
                }
                propose(group, 10);
                run(100 * MS);
            }
            await("all of " + group + " to catch up", 20_000 * MS, () -> hasConverged(group));
        }
    }

    private boolean hasConverged(String group) {
        for (Host host : hosts) {
            Member member = host.members.get(group);
            if (host.isRunning() && member != null && member.status().role() == MemberStatus.Role.LEADER) {
                return hosts.stream()
                        .filter(voter -> voter.isRunning() && member.members().contains(voter.name))
                        .allMatch(voter -> member.status().ready().contains(voter.name)
                                && Objects.requireNonNull(voter.machines.get(group)).digest
                                        == history(group).digest());
            }
        }
        return false;
    }

    private String describe() {
        StringBuilder text = new StringBuilder();
        for (Host host : hosts) {
            host.members.forEach((group, member) ->
                    text.append("\n" + host.name + " " + group + " " + member.status() + " " + host.fatals));
        }
        return text.toString();
    }
}
