package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;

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
