package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.ADMIN_SECRET;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.site.SiteFiles;

class CatalogTest {
    private static final String RULE = "rule r\nwhen\n rd b2/notes (1)\ndo\n put b2/lamp (\"level\", 1)\nend\n";

    private final TestCluster cluster = new TestCluster(3, 3);

    @Test
    void anAppliedSiteIsInstalledEverywhereAndOnlyChangedBuildingsAreTouchedAgain() {
        assertThat(apply(2, Sites.of(3, ""))).isEqualTo(new InstalledSite(1, true, 3, 3, 0, List.of()));
        assertThat(apply(3, Sites.of(3, "")).changed()).isFalse();
        assertThat(apply(1, Sites.of(3, RULE)).version()).isEqualTo(2);

        assertThat(cluster.status(3).buildings())
                .extracting(
                        building -> Objects.requireNonNull(building.status()).getSiteVersion())
                .containsExactly(1L, 2L, 1L);
        assertThat(cluster.await(cluster.node(2).source(1))).isEqualTo(Sites.of(3, ""));
    }

    @Test
    void aSiteWithMistakesReportsThemAllAndChangesNothing() {
        apply(1, Sites.of(2, ""));

        CompletableFuture<InstalledSite> wrong = cluster.node(2)
                .apply(Sites.of(2, RULE.replace("notes", "nots").replace("lamp", "lam")), "ann", "typos");

        assertThatThrownBy(() -> cluster.await(wrong))
                .cause()
                .isInstanceOfSatisfying(
                        MistakeException.class, e -> assertThat(e.mistakes()).hasSize(2));
        assertThat(cluster.status(1).siteVersion()).isEqualTo(1);
    }

    @Test
    void onlyTheNewestVersionsAreKept() {
        for (int version = 1; version <= 53; version++) {
            apply(1, Sites.of(1, "# " + version));
        }

        List<SiteRevision> kept = cluster.await(cluster.node(1).versions());

        assertThat(kept).hasSize(50);
        assertThat(kept.get(0).version()).isEqualTo(4);
        assertThat(kept.get(0).who()).isEqualTo("ann");
        assertThatThrownBy(() -> cluster.await(cluster.node(1).source(3))).hasCauseInstanceOf(MistakeException.class);
    }

    @Test
    void aLargeSiteIsAppliedOnceThoughMessagesAreLostAndTheCatalogsLeaderDies() {
        SplittableRandom random = new SplittableRandom(2);
        String noise = random.longs(200_000)
                .mapToObj(number -> "# " + Long.toHexString(number) + "\n")
                .collect(Collectors.joining());
        cluster.loses = mailbox -> !mailbox.startsWith("raft/") && random.nextInt(10) == 0;

        CompletableFuture<InstalledSite> applying = cluster.node(2).apply(Sites.of(3, noise), "ann", "large");
        cluster.runUntil(() -> !cluster.node(1).buildings().isEmpty(), 10);
        cluster.kill(1);
        cluster.start(1);

        assertThat(cluster.await(applying)).isEqualTo(new InstalledSite(1, true, 3, 3, 0, List.of()));
        assertThat(cluster.await(cluster.node(3).versions())).hasSize(1);
    }

    @Test
    void aRemovedBuildingLeavesTheListAndCanComeBack() {
        apply(1, Sites.of(3, ""));
        apply(1, Sites.of(2, ""));
        assertThat(cluster.node(2).buildings()).containsExactly("b1", "b2");

        apply(1, Sites.of(3, ""));

        assertThat(cluster.await(cluster.submit(2, "b3", "k", "put b3/notes (1)"))
                        .hasAnswer())
                .isTrue();
    }

    @Test
    void aTokenWorksOnEveryNodeOnceCreatedAndOnNoneOnceRevoked() throws IOException {
        TokenGrant nurse = new TokenGrant("nurse", TokenGrant.Role.OPERATOR, false);

        cluster.await(cluster.node(2).createToken(nurse, "her secret", "admin"));
        for (int node = 1; node <= 3; node++) {
            assertThat(cluster.node(node).token("her secret")).contains(nurse);
            for (String file : cluster.disk(node).list()) {
                assertThat(new String(cluster.disk(node).read(file), StandardCharsets.ISO_8859_1))
                        .doesNotContain("her secret", ADMIN_SECRET);
            }
        }
        cluster.await(cluster.node(3).revokeToken("nurse", "admin"));

        for (int node = 1; node <= 3; node++) {
            assertThat(cluster.node(node).token("her secret")).isEmpty();
            assertThat(cluster.node(node).tokens()).containsExactly(TokenGrant.FIRST);
        }
    }

    @Test
    void changesThatWouldLockTheAdminOutOrStarveAShardAreRefused() {
        CoordinatorNode node = cluster.node(2);

        assertRefused(node.revokeToken("admin", "admin"), "last admin token");
        assertRefused(node.revokeToken("admim", "admin"), "did you mean admin");
        assertRefused(node.createToken(TokenGrant.FIRST, "another", "admin"), "revoke it first");
        assertRefused(
                node.createToken(new TokenGrant("a b", TokenGrant.Role.VIEWER, false), "x", "admin"),
                "cannot name a token");
        assertRefused(node.removeCoordinator("coordinator-1", "admin"), "add another coordinator");
        assertRefused(node.addCoordinator("b1/gw", "admin"), "cannot name a coordinator");
    }

    @Test
    void aWipedNodeDoesNothingForARevokedFirstToken() {
        cluster.await(cluster.node(1)
                .createToken(new TokenGrant("root", TokenGrant.Role.ADMIN, true), "new secret", "admin"));
        cluster.await(cluster.node(1).revokeToken("admin", "admin"));
        cluster.kill(3);
        cluster.disk(3).wipe();
        cluster.start(3);
        cluster.clock.advance(0);

        CompletableFuture<Void> early =
                cluster.node(3).createToken(new TokenGrant("x", TokenGrant.Role.ADMIN, true), "x", "admin");

        assertThatThrownBy(() -> cluster.await(early)).hasCauseInstanceOf(UnavailableException.class);
        cluster.clock.advance(SECOND_US);
        assertThat(cluster.node(3).token(ADMIN_SECRET)).isEmpty();
    }

    @Test
    void aNodeThatIsCatchingUpDoesNotDenyAToken() {
        TokenGrant nurse = new TokenGrant("nurse", TokenGrant.Role.OPERATOR, false);
        cluster.kill(3);
        cluster.await(cluster.node(1).createToken(nurse, "her secret", "admin"));
        cluster.loses = mailbox -> true;
        cluster.start(3);
        cluster.clock.advance(SECOND_US / 10);

        assertThatThrownBy(() -> cluster.node(3).token("her secret")).isInstanceOf(UnavailableException.class);
        cluster.loses = mailbox -> false;
        cluster.clock.advance(SECOND_US);
        assertThat(cluster.node(3).token("her secret")).contains(nurse);
        assertThat(cluster.node(3).token("a guess")).isEmpty();
    }

    @Test
    void aGatewayIsToldOnlyOfItsOwnCellsAndOnlyWhatIsNew() throws IOException {
        apply(1, Sites.of(3, ""));
        TestCluster.Life gateway = cluster.connect("b2/gw");

        gateway.send("coordinator-3", "directory", new byte[0]);
        cluster.clock.advance(SECOND_US);
        GatewayDirectory told = GatewayDirectory.parseFrom(gateway.unclaimed.get(0));
        gateway.send(
                "coordinator-2",
                "directory",
                AskDirectory.newBuilder().setVersion(told.getVersion()).build().toByteArray());
        cluster.clock.advance(SECOND_US);

        assertThat(told.getCellsList())
                .extracting(cell -> cell.getSpec().getGateway())
                .containsExactly("b1/gw", "b2/gw");
        assertThat(told.getShardsList()).extracting(ShardMembers::getBuilding).containsExactly("b1", "b2");
        assertThat(gateway.unclaimed).hasSize(1);
    }

    @Test
    void messagesFromStrangersAndMalformedOnesAreCountedAndDropped() {
        apply(1, Sites.of(2, ""));
        List<String> mailboxes = List.of("peers", "calls/b1", "calls/(catalog)", "returns/b1", "shard/b1", "raft/b1");

        for (String stranger : List.of("b1/gw", "coordinator-9")) {
            mailboxes.forEach(mailbox -> cluster.connect(stranger).send("coordinator-1", mailbox, new byte[1]));
        }
        cluster.connect("b1/gw").send("coordinator-1", "directory", new byte[] {-1});
        cluster.kill(2);
        cluster.connect("coordinator-2").send("coordinator-1", "peers", new byte[] {0, -1});
        cluster.clock.advance(SECOND_US);

        assertThat(cluster.node(1).droppedMessages()).isEqualTo(2L * mailboxes.size() + 2);
    }

    private InstalledSite apply(int via, SiteFiles files) {
        return cluster.await(cluster.node(via).apply(files, "ann", "a test"));
    }

    private void assertRefused(CompletableFuture<Void> change, String why) {
        assertThatThrownBy(() -> cluster.await(change))
                .hasCauseInstanceOf(MistakeException.class)
                .hasMessageContaining(why);
    }
}
