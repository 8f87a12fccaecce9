package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** The seed picks the faults. Run more with {@code -Dseeds=10000}, and from another start with {@code -DfirstSeed}. */
class SeededFaultsTest {
    @Test
    void underRandomFaultsNoAppliedEntryIsLostOrChangedAndHealingBringsProgress() {
        long first = Long.getLong("firstSeed", 0);
        List<String> failures = LongStream.range(first, first + Long.getLong("seeds", 150))
                .parallel()
                .mapToObj(SeededFaultsTest::failureOf)
                .filter(failure -> !failure.isEmpty())
                .toList();
        assertThat(failures.stream().limit(4))
                .as("%d seeds failed", failures.size())
                .isEmpty();
    }

    @Test
    void oneSeedGivesOneRun() {
        SimulatedGroup once = new Run(7, false).play();
        SimulatedGroup again = new Run(7, false).play();
        assertThat(again.messages).isEqualTo(once.messages);
        assertThat(again.history().digest()).isEqualTo(once.history().digest());
        assertThat(again.history().leaders).isEqualTo(once.history().leaders);
    }

    private static String failureOf(long seed) {
        try {
            new Run(seed, false).play();
            new Run(seed, true).play();
            return "";
        } catch (AssertionError | RuntimeException failure) {
            return "seed " + seed + ": " + failure;
        }
    }

    /** Three storms. In each, one host's disk may be wiped or rolled back any number of times. */
    private static final class Run {
        private final SimulatedGroup cluster;
        private final SplittableRandom random;
        private final boolean changesMembers;
        private final boolean isIdle;
        private List<String> wanted;

        Run(long seed, boolean isIdle) {
            this.isIdle = isIdle;
            cluster = new SimulatedGroup(seed % 2 == 0 ? 3 : 5, seed, SimulatedGroup.SMALL);
            random = cluster.random;
            cluster.histories.put("b02", new AppliedHistory());
            wanted = cluster.founders;
            changesMembers = random.nextInt(3) == 0;
            if (changesMembers) {
                cluster.addHost();
                cluster.addHost();
            }
        }

        SimulatedGroup play() {
            cluster.hosts.forEach(Host::start);
            for (int storm = 0; storm < 3; storm++) {
                storm(anyHost());
                heal();
            }
            for (Host host : cluster.hosts) {
                assertThat(host.fatals).allMatch(message -> message.startsWith("Cannot write"));
            }
            return cluster;
        }

        private void storm(Host forgetful) {
            SimulatedDisk old = forgetful.disk.copy();
            cluster.loss = random.nextInt(3) == 0 ? random.nextDouble(0.2) : 0;
            long meanGapUs = (20 + random.nextInt(600)) * MS;
            for (int fault = 0; fault < 15; fault++) {
                Host host = random.nextBoolean() ? cluster.findLeader().orElseGet(this::anyHost) : anyHost();
                switch (random.nextInt(20)) {
                    case 0 -> host.kill();
                    case 1, 2 -> host.restart();
                    case 3 -> host.pause();
                    case 4 -> cluster.isolate(host);
                    case 5 -> cluster.hosts.forEach(other -> cluster.cut(host, other));
                    case 6 -> cluster.hosts.forEach(other -> cluster.cut(other, host));
                    case 7 -> cluster.cut(host, anyHost());
                    case 8 -> {
                        forgetful.wipe();
                        forgetful.start();
                    }
                    case 9 -> {
                        forgetful.kill();
                        forgetful.disk = old.copy();
                        forgetful.start();
                    }
                    case 10 -> cluster.hosts.forEach(Host::restart);
                    case 11 -> host.disk.setSyncUs(random.nextLong(1, 300) * MS);
                    case 12 -> cluster.extraDelayUs.put(host.name, random.nextLong(700) * MS);
                    case 13 -> host.disk.failNextSync();
                    case 14 -> host.member().transferLeadership(anyHost().name);
                    case 15 -> pickMembers();
                    case 16 -> cluster.reconnect();
                    case 17 -> cluster.hosts.forEach(Host::resume);
                    default -> cluster.hosts.forEach(Host::start);
                }
                if (isIdle && random.nextInt(4) > 0) {
                    cluster.run(random.nextLong(4 * meanGapUs));
                } else {
                    load(random.nextLong(2 * meanGapUs));
                }
            }
        }

        private void load(long spanUs) {
            for (long endUs = cluster.clock.nowUs() + spanUs; cluster.clock.nowUs() < endUs; ) {
                cluster.propose(
                        random.nextInt(8) == 0 ? "b02" : SimulatedGroup.GROUP, random.nextInt(20) == 0 ? 3_000 : 40);
                cluster.findLeader().ifPresent(leader -> leader.member().changeMembers(wanted));
                cluster.run(random.nextLong(random.nextBoolean() ? MS : 10 * MS));
            }
        }

        private void pickMembers() {
            if (changesMembers) {
                List<Host> shuffled = new ArrayList<>(cluster.hosts);
                Collections.shuffle(shuffled, new Random(random.nextLong()));
                wanted = shuffled.stream()
                        .limit(random.nextBoolean() ? 3 : 5)
                        .map(host -> host.name)
                        .toList();
            }
        }

        private void heal() {
            cluster.loss = 0;
            cluster.reconnect();
            cluster.extraDelayUs.clear();
            for (Host host : cluster.hosts) {
                host.disk.setSyncUs(500);
                host.resume();
                host.start();
            }
            supervise();
            if (isIdle) {
                cluster.await("a leader, with nothing proposed", 30_000 * MS, () -> {
                    supervise();
                    return cluster.findLeader()
                            .filter(leader -> leader.member()
                                    .status()
                                    .ready()
                                    .containsAll(leader.member().members()))
                            .isPresent();
                });
            }
            cluster.await("the wanted members", 30_000 * MS, () -> {
                load(5 * MS);
                supervise();
                return cluster.findLeader()
                        .map(leader -> leader.member().members())
                        .filter(members -> members.size() == wanted.size() && members.containsAll(wanted))
                        .isPresent();
            });
            for (int round = 0; round < 100; round++) {
                load(10 * MS);
                cluster.propose("b02", 10);
                supervise();
            }
            cluster.settle();
        }

        /** Restarts the hosts that a failed sync has stopped. */
        private void supervise() {
            for (Host host : cluster.hosts) {
                if (host.member().status().role() == MemberStatus.Role.STOPPED) {
                    assertThat(host.fatals).allMatch(message -> message.startsWith("Cannot write"));
                    host.restart();
                }
            }
        }

        private Host anyHost() {
            return cluster.hosts.get(random.nextInt(cluster.hosts.size()));
        }
    }
}
