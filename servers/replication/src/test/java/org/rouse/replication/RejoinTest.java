package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.replication.MemberStatus.Role;
import org.rouse.replication.disk.simulated.SimulatedDisk;

class RejoinTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aNewGroupStartsQuicklyUnderItsFirstFounder(int members) {
        SimulatedGroup cluster = new SimulatedGroup(members, 1, SimulatedGroup.SMALL);
        cluster.hosts.forEach(Host::start);
        cluster.await("a leader", 400 * MS, () -> cluster.findLeader().isPresent());
        assertThat(cluster.leader().name).isEqualTo("coordinator-1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void whenAllLosePowerTheyGoOnByThemselves(int members) {
        SimulatedGroup cluster = SimulatedGroup.running(members, 2, SimulatedGroup.SMALL);
        cluster.load(500 * MS, MS, 50);
        int applied = cluster.history().size();
        cluster.hosts.forEach(Host::restart);
        cluster.settle();
        assertThat(cluster.leader().machine().count).isGreaterThan(applied);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatForgotDoesNotHelpAPausedDeposedLeader(boolean wiped) {
        SimulatedGroup cluster = SimulatedGroup.running(3, 3, SimulatedGroup.SMALL);
        Host deposed = cluster.leader();
        List<Host> others = cluster.followers();
        Host forgetful = others.get(0);
        SimulatedDisk old = forgetful.disk.copy();
        cluster.isolate(deposed);
        deposed.pause();
        cluster.await("a new leader", 2_000 * MS, () -> cluster.findLeader().isPresent());
        cluster.load(100 * MS, MS, 50);
        int applied = deposed.machine().count;
        assertThat(cluster.history().size()).isGreaterThan(applied);

        cluster.reconnect();
        cluster.isolate(others.get(1));
        forgetful.wipe();
        if (!wiped) {
            forgetful.disk = old;
        }
        forgetful.start();
        deposed.resume();
        cluster.load(3_000 * MS, 10 * MS, 50);
        assertThat(deposed.machine().count).isEqualTo(applied);
        assertThat(deposed.machine().leadingTerm).isZero();
        assertThat(forgetful.member().status().role()).isEqualTo(Role.REJOINING);

        cluster.reconnect();
        cluster.settle();
    }

    @Test
    void aWipedMemberAndALaggardDoNotElectEachOther() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 4, SimulatedGroup.SMALL);
        Host leader = cluster.leader();
        Host laggard = cluster.followers().get(0);
        Host wiped = cluster.followers().get(1);
        cluster.isolate(laggard);
        cluster.load(100 * MS, MS, 50);
        leader.kill();
        wiped.wipe();
        wiped.start();
        cluster.reconnect();
        cluster.run(5_000 * MS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(laggard.member().status().waitingFor()).contains("no answer from " + leader.name);

        leader.start();
        cluster.settle();
    }

    @Test
    void threeOfFiveWaitAndSayWhyAndFourGoOn() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 5, SimulatedGroup.SMALL);
        cluster.load(100 * MS, MS, 50);
        cluster.hosts.forEach(Host::kill);
        cluster.hosts.get(1).wipe();
        cluster.hosts.subList(1, 4).forEach(Host::start);
        cluster.run(5_000 * MS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.hosts.get(2).member().status().waitingFor())
                .contains("or else 4", "no answer from coordinator-1, coordinator-5");

        cluster.hosts.get(4).start();
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void wipedFoundersDoNotFoundAgainWhileOneMemberRemembers(int members) {
        SimulatedGroup cluster = SimulatedGroup.running(members, 6, SimulatedGroup.SMALL);
        cluster.load(500 * MS, MS, 50);
        Host survivor = cluster.hosts.get(members - 1);
        cluster.extraDelayUs.put(survivor.name, 20 * MS);
        cluster.hosts.subList(0, members - 1).forEach(Host::wipe);
        cluster.hosts.forEach(Host::restart);
        cluster.settle();
        assertThat(cluster.leader()).isSameAs(survivor);
    }

    @Test
    void aWipedLoneFounderDoesNotFoundAgainAGroupThatHasGrown() {
        SimulatedGroup cluster = SimulatedGroup.running(1, 7, SimulatedGroup.SMALL);
        Host founder = cluster.leader();
        cluster.addHost().start();
        cluster.addHost().start();
        founder.member().changeMembers(List.of("coordinator-1", "coordinator-2", "coordinator-3"));
        cluster.load(1_000 * MS, 5 * MS, 50);
        assertThat(founder.member().members()).hasSize(3);
        founder.wipe();
        founder.start();
        cluster.settle();
        assertThat(founder.member().members()).hasSize(3);
    }

    @Test
    void anOverrideGoesOnAloneAndOutranksTheMembersThatReturn() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 8, SimulatedGroup.SMALL);
        cluster.load(500 * MS, MS, 50);
        cluster.settle();
        Host survivor = cluster.followers().get(0);
        assertThat(survivor.member().forceRecovery()).isFalse();
        long term = survivor.member().term();
        cluster.hosts.forEach(Host::kill);
        survivor.start();
        cluster.run(2_000 * MS);
        assertThat(survivor.member().forceRecovery()).isTrue();
        cluster.settle();
        assertThat(survivor.member().members()).containsExactly(survivor.name);
        assertThat(survivor.member().term()).isGreaterThan(term + 1_000_000);

        survivor.restart();
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        survivor.member().changeMembers(cluster.founders);
        cluster.load(2_000 * MS, 5 * MS, 50);
        cluster.settle();
        assertThat(survivor.member().members()).hasSize(3);
    }

    @Test
    void fourOfFiveRecoverThoughTheFifthHasANewerLogAndReachesTooFew() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 1, SimulatedGroup.SMALL);
        Host newest = cluster.leader();
        List<Host> others = cluster.followers();
        others.subList(0, 3).forEach(other -> cluster.cut(newest, other));
        cluster.load(20 * MS, 2 * MS, 50);
        cluster.isolate(newest);
        cluster.load(20 * MS, 2 * MS, 50);
        cluster.hosts.forEach(Host::kill);
        cluster.reconnect();
        // The one of the others that can win is among those who hear its refusal.
        others.subList(0, 2).forEach(other -> cluster.cut(other, newest));
        others.subList(0, 2).forEach(other -> cluster.cut(newest, other));
        cluster.hosts.forEach(Host::start);

        cluster.await("a leader", 8_000 * MS, () -> cluster.findLeader().isPresent());

        assertThat(cluster.leader()).isEqualTo(others.get(3));
        cluster.reconnect();
        cluster.settle();
    }
}
