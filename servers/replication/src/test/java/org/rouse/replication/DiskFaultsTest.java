package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.replication.MemberStatus.Role;

class DiskFaultsTest {
    @Test
    void aFullDiskStopsOnlyThatNodeAndItHealsOnceThereIsRoom() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 1, SimulatedGroup.SMALL);
        Host full = cluster.leader();
        full.disk.setCapacityBytes(full.disk.usedBytes() + 2_000);
        cluster.load(1_500 * MS, 5 * MS, 100);
        assertThat(full.fatals).singleElement().asString().contains("No space left", "Free some space");
        assertThat(full.member().status().role()).isEqualTo(Role.STOPPED);
        assertThat(cluster.leader()).isNotSameAs(full);

        full.disk.setCapacityBytes(Long.MAX_VALUE);
        full.restart();
        cluster.settle();
    }

    @Test
    void nothingIsAppliedOnTheStrengthOfAFailedSync() {
        SimulatedGroup cluster = SimulatedGroup.running(1, 2, SimulatedGroup.SMALL);
        Host host = cluster.leader();
        int applied = cluster.history().size();
        host.disk.failNextSync();
        cluster.load(200 * MS, MS, 50);
        assertThat(cluster.history().size()).isEqualTo(applied);
        assertThat(host.fatals).singleElement().asString().contains("Input/output error");
        assertThat(host.machine().leadingTerm).isZero();
    }

    @Test
    void aLoneMemberLosesNothingWhereverThePowerFails() {
        SimulatedGroup cluster = SimulatedGroup.running(1, 3, SimulatedGroup.SMALL);
        Host host = cluster.leader();
        for (int crash = 0; crash < 300; crash++) {
            cluster.run(250 * MS);
            cluster.load(cluster.random.nextLong(80 * MS), 300, cluster.random.nextInt(1_000));
            host.restart();
        }
        cluster.settle();
        assertThat(host.fatals).isEmpty();
        assertThat(cluster.history().size()).isGreaterThan(5_000);
    }

    @Test
    void aFlippedBitStopsOrHealsThatNodeAndNeverReachesTheMachine() {
        int stopped = 0;
        for (int seed = 0; seed < 100; seed++) {
            SimulatedGroup cluster = SimulatedGroup.running(3, seed, SimulatedGroup.SMALL);
            cluster.load(cluster.random.nextLong(200 * MS), MS, 100);
            Host host = cluster.followers().get(0);
            host.kill();
            host.disk.corrupt();
            host.start();
            if (!host.fatals.isEmpty()) {
                stopped++;
                assertThat(host.fatals.get(0)).contains("Cannot read", "move the folder aside");
                host.wipe();
                host.start();
            }
            cluster.settle();
        }
        assertThat(stopped).isBetween(50, 99);
    }

    @Test
    void theDiskLevelsOffBesideAnIdleGroupAndAStoppedOne() {
        SimulatedGroup cluster = new SimulatedGroup(3, 4, SimulatedGroup.SMALL);
        List.of("idle", "stopped").forEach(group -> cluster.histories.put(group, new AppliedHistory()));
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        cluster.hosts.forEach(host -> host.member("stopped").stop());
        for (int round = 0; round < 100; round++) {
            cluster.load(100 * MS, MS, 200);
            assertThat(cluster.hosts).allMatch(host -> host.disk.usedBytes() < 80_000);
        }
        cluster.hosts.forEach(Host::restart);
        cluster.settle();
    }

    @Test
    void aRemovedGroupLeavesTheDiskAndAStoppedOneCanStartAgain() {
        SimulatedGroup cluster = new SimulatedGroup(1, 5, SimulatedGroup.SMALL);
        cluster.histories.put("gone", new AppliedHistory());
        Host host = cluster.hosts.get(0);
        host.start();
        cluster.settle();
        cluster.load(200 * MS, MS, 200);
        host.member().stop();
        host.startGroup(SimulatedGroup.GROUP);
        cluster.settle();
        assertThat(host.node().groupsOnDisk()).containsExactly(SimulatedGroup.GROUP, "gone");
        host.member("gone").remove();
        cluster.histories.remove("gone");
        cluster.run(10 * MS);
        host.restart();
        assertThat(host.node().groupsOnDisk()).containsExactly(SimulatedGroup.GROUP);
    }
}
