package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;
import org.rouse.replication.disk.Disk;

class NodeAlarmsTest {
    private static final Release OLD = new Release("older", Release.NEWEST_VERSION - 1, Release.CURRENT.since());

    @Test
    void certificatesAreWarnedOfHalfAYearAheadAndThenShownAsExpiredWithNoRestartSafe() {
        TestCluster cluster = withASite(Release.CURRENT);
        Instant end = Instant.ofEpochMilli(cluster.clock.wallUs() / 1000).plus(Duration.ofDays(181));
        List.of("coordinator-1", "coordinator-2", "coordinator-3", "b1/gw")
                .forEach(node -> cluster.certificateExpiries.put(node, end));
        assertThat(alarms(cluster)).isEmpty();
        assertThat(states(cluster)).containsExactly("GOOD", "GOOD", "GOOD", "GOOD", "UNSEEN");

        cluster.wallAheadUs = Duration.ofDays(2).toSeconds() * SECOND_US;
        assertThat(alarms(cluster)).containsExactly("expiring cluster", "expiring b1");
        assertThat(cluster.status(1).margin().safeToRestart()).hasSize(3);

        cluster.wallAheadUs = Duration.ofDays(182).toSeconds() * SECOND_US;
        assertThat(alarms(cluster)).containsExactly("expired cluster", "expired b1");
        assertThat(states(cluster)).containsExactly("EXPIRED", "EXPIRED", "EXPIRED", "EXPIRED", "UNSEEN");
        assertThat(cluster.status(1).margin().safeToRestart()).isEmpty();

        cluster.certificateExpiries.replaceAll((node, old) -> old.plus(Duration.ofDays(3650)));
        assertThat(alarms(cluster)).isEmpty();
    }

    @Test
    void anUpgradeThatIsLeftUnfinishedForTenMinutesIsAnAlarmEvenWhileTheOldCoordinatorIsDown() {
        TestCluster cluster = withASite(OLD);
        cluster.clock.advance(540 * SECOND_US);
        assertThat(alarms(cluster)).isEmpty();
        cluster.clock.advance(70 * SECOND_US);
        assertThat(alarms(cluster)).containsExactly("mixed-releases cluster");

        cluster.kill(3);
        cluster.clock.advance(10 * SECOND_US);
        assertThat(alarms(cluster)).containsExactly("mixed-releases cluster");

        cluster.start(3);
        cluster.runUntil(() -> alarms(cluster).isEmpty(), 60);
    }

    @Test
    void aFillingDiskRaisesTwoAlarmsInTurnWhichOutlastItsNodeAndEndWhenSpaceIsFreed() {
        TestCluster cluster = withASite(Release.CURRENT);
        cluster.disk(3).setCapacityBytes(40 << 20);
        assertThat(alarmsAfterFilling(cluster, 28)).isEmpty();
        assertThat(alarmsAfterFilling(cluster, 5)).containsExactly("disk-low coordinator-3");
        assertThat(alarmsAfterFilling(cluster, 6)).containsExactly("disk-full coordinator-3");

        cluster.kill(3);
        cluster.clock.advance(60 * SECOND_US);
        assertThat(alarms(cluster)).containsExactly("disk-full coordinator-3");

        cluster.disk(3).setCapacityBytes(80 << 20);
        cluster.start(3);
        cluster.runUntil(() -> alarms(cluster).isEmpty(), 60);
    }

    @Test
    void aLargeDiskIsLowOnlyWhenFewBytesAreLeftAndStaysSoUntilItHasATenthToSpare() {
        assertThat(new DiskUsage("n", 100_000, 1_000_000).level(null)).isNull();
        assertThat(new DiskUsage("n", 10_000, 1_000_000).level(null)).isEqualTo(DiskUsage.Level.LOW);
        assertThat(new DiskUsage("n", 11_000, 1_000_000).level(DiskUsage.Level.LOW))
                .isEqualTo(DiskUsage.Level.LOW);
        assertThat(new DiskUsage("n", 12_000, 1_000_000).level(DiskUsage.Level.LOW))
                .isNull();
    }

    private static List<String> alarmsAfterFilling(TestCluster cluster, int mib) {
        cluster.disk(3)
                .append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(mib << 20)), failure -> assertThat(failure)
                        .isNull());
        cluster.clock.advance(15 * SECOND_US);
        return alarms(cluster);
    }

    private static TestCluster withASite(Release last) {
        TestCluster cluster = new TestCluster(3, 3, false, last);
        cluster.await(cluster.node(1).apply(Sites.of(2, ""), "admin", ""));
        cluster.clock.advance(10 * SECOND_US);
        return cluster;
    }

    /** No gateway runs in these clusters. */
    private static List<String> alarms(TestCluster cluster) {
        return cluster.status(1).buildings().stream()
                .map(ClusterStatus.Building::status)
                .filter(Objects::nonNull)
                .flatMap(status -> status.getAlarmsList().stream())
                .filter(alarm -> !alarm.getKind().equals("unserved"))
                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .toList();
    }

    private static List<String> states(TestCluster cluster) {
        return cluster.node(1).certificates().stream()
                .map(certificate -> certificate.state().name())
                .toList();
    }
}
