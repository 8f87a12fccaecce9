package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.name;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Unit;
import org.rouse.site.SiteFiles;

/** A forced recovery loses only what the lost members alone held, and everything above the log hears of it. */
class ForcedRecoveryTest {
    @Test
    void aShardThatServesElsewhereIsNotForcedFromAStaleCopy() {
        TestOperator site = new TestOperator(3, 3, 14);
        site.kill(3);
        site.waitS(5);
        site.add(1, 4, 5);
        site.waitS(60);
        site.kill(1, 2);
        site.start(1);
        site.waitS(5);
        List<String> serving = site.cluster.node(4).buildings().stream()
                .filter(building -> TestOperator.isCommitted(site.put(4, building, "first")))
                .toList();
        assertThat(serving).isNotEmpty();

        assertThat(site.force(1)).contains("(catalog)").doesNotContainAnyElementsOf(serving);

        site.waitS(10);
        serving.forEach(building -> site.commit(4, building, "second"));
        assertThat(serving).allMatch(building -> site.notes(4, building) == 2);
    }

    @Test
    void aGroupWithEnoughMembersUpIsNotForced() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.cluster.loses = mailbox -> mailbox.startsWith("raft/");
        site.waitS(5);

        assertThat(site.force(1)).isEmpty();
    }

    @Test
    void theNewestSurvivorGoesOnWhicheverAreGivenTheOrder() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.kill(4);
        site.commit(1, "b1", "on the fifth alone");
        site.waitS(1);
        site.kill(1, 2, 3, 5);
        site.start(4, 5);
        site.waitS(5);

        CompletableFuture<List<String>> other = site.cluster.node(5).forceRecovery();
        assertThat(site.force(4)).contains("b1");
        site.cluster.await(other);

        site.waitS(5);
        site.resume(4, "b1");
        assertThat(site.notes(4, "b1")).isOne();
        assertThat(site.notes(5, "b1")).isOne();
    }

    @Test
    void aShardIsPausedWheneverItsSurvivorLosesPower() {
        for (int afterMs = 2_950; afterMs < 3_500; afterMs += 50) {
            TestOperator site = withCommitsThatTheThirdLacks("lost");
            var unused = site.cluster.node(3).forceRecovery();
            site.waitS(afterMs / 1000.0);
            site.kill(3);
            site.start(3);
            site.waitS(5);
            site.force(3);
            site.waitS(1);

            assertThat(site.put(3, "b1", "after").getUnavailable())
                    .as("after %d ms", afterMs)
                    .contains("recovery was forced");
        }
    }

    @Test
    void membersThatReturnForgetTheDecisionsThatWereLost() {
        TestOperator site = withCommitsThatTheThirdLacks("lost1", "lost2", "lost3");
        site.force(3);
        site.resume(3, "b1");
        site.commit(3, "b1", "new1", "new2");
        site.start(1, 2);
        site.waitS(30);
        assertThat(site.cluster.node(3).leaderOf("b1")).isNotEqualTo(name(3));
        site.commit(3, "b1", "new3", "new4");

        assertThat(site.history(3, "b1", Recall.newBuilder())).containsExactly("kept", "new1", "new2", "new3", "new4");
        site.kill(3);
        site.waitS(3);
        site.commit(1, "b1", "not paused again");
    }

    @Test
    void aForcedShardIsGivenTheSiteThatItMissed() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        site.waitS(1);
        site.kill(6);
        site.apply(1, Sites.of(2, "bag " + building + "/new\n"));
        site.kill(4, 5);
        site.start(6);
        site.waitS(5);

        site.force(6);
        site.waitS(5);

        assertThat(site.hasBag(1, building + "/new")).isTrue();
    }

    @Test
    void devicesKeepTheAddressesAndUnitsThatLostVersionsOfTheSiteGaveThem() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        site.waitS(1);
        site.kill(3);
        site.apply(1, withFans(building, "theatre"));
        site.apply(1, withFans(building, "theatre", "kitchen"));
        site.cluster.await(new RecoveryOrders(site.cluster.node(1)).replace(building + "/lamp", 2, "ann"));
        List<Unit> before = units(site, building);
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.waitS(2);

        site.apply(3, withFans(building, "theatre", "kitchen", "attic"));

        assertThat(units(site, building))
                .containsAll(before)
                .hasSize(4)
                .extracting(Unit::getAddress)
                .doesNotHaveDuplicates();
    }

    @Test
    void aForcedCatalogTakesNoSiteWhileABuildingCannotTellWhatItRuns() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        site.waitS(1);
        site.kill(1, 2, 4, 5);
        site.waitS(5);
        site.force(3);
        site.waitS(2);

        assertThatThrownBy(() -> site.apply(3, withFans(building, "attic")))
                .hasMessageContaining("only " + building + " can tell");
    }

    @Test
    void noUnitIsReplacedUntilAForcedCatalogHasTheFilesThatItsBuildingsRun() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        SiteFiles newest = Sites.of(2, "bag " + building + "/permits\n");
        site.waitS(1);
        site.kill(3);
        site.apply(1, newest);
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.waitS(2);
        RecoveryOrders repairs = new RecoveryOrders(site.cluster.node(3));

        assertThatThrownBy(() -> site.cluster.await(repairs.replace(building + "/lamp", 2, "ann")))
                .hasMessageContaining("apply the newest files first");
        assertThat(site.hasBag(4, building + "/permits")).isTrue();

        site.apply(3, newest);
        site.cluster.await(repairs.replace(building + "/lamp", 2, "ann"));
        assertThat(site.hasBag(4, building + "/permits")).isTrue();
    }

    @Test
    void aForcedCatalogsOlderFilesAreNotPlannedAgainstOrBackedUpAsThoseInForce() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        SiteFiles newest = Sites.of(
                2, "rule clear\nwhen\n get %1$s/notes (7)\ndo\n put %1$s/notes (8)\nend\n".formatted(building));
        site.waitS(1);
        site.kill(3);
        site.apply(1, newest);
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.waitS(2);
        CoordinatorNode node = site.cluster.node(3);
        List<SiteRevision> versions = site.cluster.await(node.versions());

        assertThatThrownBy(() -> site.backUp(3)).hasMessageContaining("apply the newest files first");
        assertThatThrownBy(() -> site.cluster.await(node.source(versions.get(1).version())))
                .hasMessageContaining(building + " runs newer files");
        assertThat(site.cluster.await(node.source(versions.get(0).version()))).isEqualTo(Sites.of(2, ""));

        site.apply(3, newest);
        List<BackupPiece> backup = site.backUp(3);
        assertThat(backup.get(backup.size() - 1).getRest().getFilesMap()).isEqualTo(newest.files());
    }

    @Test
    void aForcedCatalogThatHasMissedNoEditIsBackedUp() {
        TestOperator site = withCommitsThatTheThirdLacks("lost");
        site.force(3);
        site.waitS(2);

        List<BackupPiece> backup = site.backUp(3);

        assertThat(backup.get(backup.size() - 1).getRest().getFilesMap())
                .isEqualTo(Sites.of(1, "").files());
    }

    private static SiteFiles withFans(String building, String... fans) {
        Map<String, String> files = new HashMap<>(Sites.of(2, "").files());
        for (String fan : fans) {
            files.merge(SiteFiles.DEVICES, building + "/" + fan + "," + building + "/gw,10,yes\n", String::concat);
            files.merge(SiteFiles.POINTS, building + "/" + fan + ",speed,actuator,number,0,100,0\n", String::concat);
        }
        return SiteFiles.of(files);
    }

    private static List<Unit> units(TestOperator site, String building) {
        ShardRequest.Builder image =
                ShardRequest.newBuilder().setMend(Mend.newBuilder().setImage(true));
        return site
                .cluster
                .await(site.cluster.send(4, building, image))
                .getMended()
                .getImage()
                .getDevicesList()
                .stream()
                .map(BuildingImage.Device::getUnit)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void editsTakeEffectAfterTheCatalogIsForced(boolean backToItsLastSite) {
        TestOperator site = new TestOperator(6, 3, 2);
        TestCluster cluster = site.cluster;
        for (String token : List.of("before", "after")) {
            cluster.await(
                    cluster.node(1).createToken(new TokenGrant(token, TokenGrant.Role.OPERATOR, false), token, "ann"));
        }
        String building = site.buildingOn(4, 5, 6);
        site.waitS(1);
        site.kill(3);
        site.apply(1, Sites.of(2, "bag " + building + "/lost\n"));
        cluster.await(cluster.node(1).revokeToken("before", "ann"));
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.waitS(2);
        assertThat(site.hasBag(3, building + "/lost"))
                .as("forcing touches no shard that serves")
                .isTrue();

        cluster.await(cluster.node(3).revokeToken("after", "ann"));
        InstalledSite applied = site.apply(3, Sites.of(2, backToItsLastSite ? "" : "bag " + building + "/new\n"));

        assertThat(applied.changed()).isTrue();
        assertThat(site.hasBag(3, building + "/lost")).isFalse();
        assertThat(site.hasBag(3, building + "/new")).isEqualTo(!backToItsLastSite);
        for (int node = 3; node <= 6; node++) {
            assertThat(cluster.node(node).token("before")).isEmpty();
            assertThat(cluster.node(node).token("after")).isEmpty();
        }
    }

    @Test
    void editsAfterAForcedCatalogTakeEffectOnNodesThatWereDownAndHadSeenTheLostEdits() {
        TestOperator site = new TestOperator(6, 3, 2);
        TestCluster cluster = site.cluster;
        String building = site.buildingOn(4, 5, 6);
        site.waitS(1);
        site.kill(3);
        for (int edit = 0; edit < 5; edit++) {
            site.apply(1, Sites.of(2, "bag " + building + "/lost" + edit + "\n"));
        }
        site.kill(1, 2, 4, 5, 6);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.start(4, 5, 6);
        site.waitS(5);

        cluster.await(
                cluster.node(3).createToken(new TokenGrant("door", TokenGrant.Role.OPERATOR, false), "secret", "ann"));
        site.apply(3, Sites.of(2, "bag " + building + "/new\n"));

        assertThat(cluster.node(4).token("secret")).isPresent();
        assertThat(site.hasBag(3, building + "/new")).isTrue();
    }

    /** The third node is up, and the others are down. */
    private static TestOperator withCommitsThatTheThirdLacks(String... keys) {
        TestOperator site = new TestOperator(3, 3, 1);
        site.commit(1, "b1", "kept");
        site.waitS(6);
        site.kill(3);
        site.commit(1, "b1", keys);
        site.waitS(6);
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        return site;
    }
}
