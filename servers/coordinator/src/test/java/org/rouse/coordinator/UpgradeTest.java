package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.site.SiteFiles;

/** The next release is played by this one, with a field that it knows declared to be new. */
class UpgradeTest {
    private static final int NOW = Release.NEWEST_VERSION;
    private static final Release NEXT = next("rouse.DeviceSpec.hardware_id");
    private static final SiteFiles SITE =
            Sites.of("gw,\n", "a/x,gw,5,yes\n", "a/x,s,sensor,number,,,7\n", "bag a/notes\n");

    private final TestCluster cluster = new TestCluster(5, 5);
    private final List<Long> waitsUs = new ArrayList<>();
    private int via = 5;
    private boolean loaded = true;

    @BeforeEach
    void apply() {
        cluster.await(cluster.node(1).apply(SITE, "a test", ""));
    }

    @Test
    void nodesAreUpgradedInTurnUnderLoadAndTheVersionRisesWithTheLast() {
        submit(0, cluster.clock.nowUs());
        for (int number = 1; number <= 5; number++) {
            assertThat(cluster.status(via).clusterVersion()).isEqualTo(NOW);
            restart(number, NEXT);
        }
        cluster.runUntil(() -> cluster.status(via).clusterVersion() == NOW + 1, 5);
        loaded = false;
        cluster.clock.advance(2_000_000);

        assertThat(cluster.status(via).coordinators())
                .extracting(ClusterStatus.Node::release)
                .containsOnly("next");
        assertThat(waitsUs).hasSizeGreaterThan(50).allMatch(waitUs -> waitUs < 1_000_000);
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag("a/notes"));
        assertThat(cluster.await(cluster.send(via, "a", read))
                        .getContents()
                        .getBags(0)
                        .getSize())
                .isEqualTo(waitsUs.size());
    }

    @Test
    void whileOneNodeIsOldOrDownNothingNewIsLoggedAndAnyNodeCanGoBack() {
        Map<String, String> files = new HashMap<>(SITE.files());
        files.put(
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand,hardware_id\na/x,gw,5,yes,f4ce36001a2b3c4d\n");
        for (int number = 1; number <= 4; number++) {
            restart(number, NEXT);
        }
        restart(3, Release.CURRENT);
        restart(3, NEXT);
        cluster.kill(5);
        cluster.clock.advance(15_000_000);

        assertThatThrownBy(() -> cluster.await(cluster.node(1).apply(SiteFiles.of(files), "a test", "")))
                .hasMessageContaining("finish the upgrade first");

        cluster.start(5, NEXT);
        cluster.runUntil(() -> cluster.status(1).clusterVersion() == NOW + 1, 10);
        assertThat(cluster.await(cluster.node(1).apply(SiteFiles.of(files), "a test", ""))
                        .changed())
                .isTrue();
    }

    @Test
    void upgradedNodesLeadWhatTheyCanUntilTheUpgradeIsOver() {
        cluster.await(cluster.node(1).apply(Sites.of(5, ""), "a test", ""));
        restart(2, NEXT);
        restart(4, NEXT);
        cluster.clock.advance(30_000_000);
        assertThat(leaders()).containsOnly("coordinator-2", "coordinator-4");

        List.of(1, 3, 5).forEach(number -> restart(number, NEXT));
        cluster.clock.advance(30_000_000);
        assertThat(new HashSet<>(leaders())).hasSize(5);
    }

    private List<String> leaders() {
        return cluster.status(1).buildings().stream()
                .map(building -> requireNonNull(building.status()).getLeader())
                .toList();
    }

    @Test
    void afterAnUpgradeAnOldReleaseStopsAndSaysWhy() {
        for (int number = 1; number <= 5; number++) {
            restart(number, NEXT);
        }
        cluster.clock.advance(2_000_000);

        assertThatThrownBy(() -> restart(2, Release.CURRENT))
                .hasMessageContainingAll("cluster version " + (NOW + 1), "upgrade this node");
    }

    @Test
    void aLeaderThatWouldLogANewFieldTooSoonStopsInstead() {
        Release careless = next("rouse.Decision.key");
        for (int number = 1; number <= 4; number++) {
            restart(number, careless);
        }
        cluster.await(cluster.node(5).handOver());

        assertThatThrownBy(() -> cluster.await(cluster.submit(1, "a", "k", "put a/notes (1)")))
                .hasMessageContainingAll("would misread", "rouse.Decision.key");
    }

    private void restart(int number, Release release) {
        via = number % 5 + 1;
        cluster.await(cluster.node(number).handOver());
        cluster.clock.advance(500_000);
        cluster.kill(number);
        cluster.clock.advance(1_000_000);
        cluster.start(number, release);
        cluster.clock.advance(500_000);
        cluster.runUntil(cluster.node(number)::hasRejoined, 20);
    }

    private void submit(int key, long firstSentUs) {
        var unused = cluster.submit(via, "a", "k" + key, "put a/notes (" + key + ")")
                .thenAccept(reply -> {
                    if (reply.getAnswer().getDecision().getOutcome() == Outcome.UNDECIDED) {
                        cluster.clock.after(10_000, () -> submit(key, firstSentUs));
                        return;
                    }
                    waitsUs.add(cluster.clock.nowUs() - firstSentUs);
                    if (loaded) {
                        cluster.clock.after(20_000, () -> submit(key + 1, cluster.clock.nowUs()));
                    }
                });
    }

    private static Release next(String newField) {
        return new Release("next", NOW + 1, field -> field.equals(newField) ? NOW + 1 : NOW);
    }
}
