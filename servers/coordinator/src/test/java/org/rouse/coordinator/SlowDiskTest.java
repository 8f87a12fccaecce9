package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.name;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Alarm;

/** slow-disk-counts-as-a-spare */
class SlowDiskTest {
    private static final long QUICK_US = 1_000;

    private final TestOperator site = new TestOperator(3, 3, 1);
    private int commits;

    @ParameterizedTest
    @CsvSource({"1, 120, true", "2, 500, true", "3, 2000, true", "1, 500, false", "3, 120, false"})
    void aSlowDiskIsNoSpareUntilItRecovers(int slow, long syncMs, boolean isBusy) {
        int via = slow % 3 + 1;
        site.cluster.disk(slow).setSyncUs(syncMs * 1_000);
        pass(20, via, isBusy);

        ClusterStatus status = site.cluster.status(via);
        assertThat(status.margin().failuresToSpare()).isZero();
        assertThat(status.margin().sites()).containsExactly(new ClusterStatus.Site("", 0));
        assertThat(status.margin().safeToRestart()).containsExactly(name(slow));
        assertThat(status.coordinators())
                .allMatch(node -> node.up() && node.slowDisk() == node.name().equals(name(slow)));
        assertThat(slowDiskAlarms(status)).containsExactly(name(slow));

        site.cluster.disk(slow).setSyncUs(QUICK_US);
        pass(25, via, isBusy);

        status = site.cluster.status(via);
        assertThat(status.margin().failuresToSpare()).isOne();
        assertThat(status.margin().safeToRestart()).hasSize(3);
        assertThat(slowDiskAlarms(status)).isEmpty();
    }

    @Test
    void oneStallIsNoSlowDiskButRepeatedOnesAre() {
        stall(4);
        pass(2, 1, true);
        assertThat(site.cluster.status(1).coordinators()).noneMatch(ClusterStatus.Node::slowDisk);

        for (int stalls = 0; stalls < 6; stalls++) {
            stall(3);
            pass(2, 1, true);
        }
        assertThat(site.cluster.status(1).margin().failuresToSpare()).isZero();
    }

    @Test
    void nodesWhoseDisksAreAllSlowCanStillBeUpgradedInTurn() {
        List.of(1, 2, 3).forEach(node -> site.cluster.disk(node).setSyncUs(150_000));
        pass(20, 1, true);

        ClusterStatus status = site.cluster.status(1);
        assertThat(status.margin().failuresToSpare()).isZero();
        assertThat(status.margin().safeToRestart()).hasSize(3);
        assertThat(slowDiskAlarms(status)).hasSize(3);
    }

    /** two-slow-disks-pass-for-spares */
    @Test
    void ofTwoSlowDisksTheBetterIsNeeded() {
        site.cluster.disk(2).setSyncUs(120_000);
        site.cluster.disk(3).setSyncUs(700_000);
        pass(20, 1, true);

        assertThat(site.cluster.status(1).margin().safeToRestart()).containsExactly(name(3));
    }

    private void stall(int seconds) {
        site.cluster.disk(3).setSyncUs(seconds * 1_000_000L);
        pass(1, 1, true);
        site.cluster.disk(3).setSyncUs(QUICK_US);
        pass(seconds - 1, 1, true);
    }

    private void pass(int seconds, int via, boolean isBusy) {
        for (int second = 0; second < seconds; second++) {
            if (isBusy) {
                site.commit(via, "b1", "k" + commits++);
            }
            site.waitS(1);
        }
    }

    private static List<String> slowDiskAlarms(ClusterStatus status) {
        return Objects.requireNonNull(status.buildings().get(0).status()).getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("disk-slow"))
                .map(Alarm::getSubject)
                .toList();
    }
}
