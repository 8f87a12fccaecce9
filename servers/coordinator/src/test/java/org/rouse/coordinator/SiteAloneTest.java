package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.site.SiteFiles;

/** Coordinators 1 to 3 are the data centres and keep b1, 4 to 6 are north and keep b3 and b4, and 7 to 9 are south and keep b5. */
class SiteAloneTest {
    private static final String BOB = "bob's secret";

    private final TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site(5, ""));
    private final TestCluster cluster = operator.cluster;

    private static SiteFiles site(int buildings, String rules) {
        return Sites.kept(
                Sites.of(
                        buildings,
                        "rule echo for b in *; when; get {b}/notes (1); do; put {b}/notes (2); end\n" + rules),
                "b3,north,\nb4,north,\nb5,south,");
    }

    @BeforeEach
    void cutNorthOff() {
        cluster.await(
                cluster.node(1).createToken(new TokenGrant("bob", TokenGrant.Role.OPERATOR, false), BOB, "admin"));
        operator.waitS(1);
        cluster.linesDown.add("north");
        operator.waitS(5);
    }

    @Test
    void aSiteCommitsAndKeepsItsHistoryThroughAPowerCutWithItsLineDown() {
        operator.commit(4, "b3", "before");
        cutNorthsPower();
        operator.commit(5, "b3", "after");

        assertThat(operator.history(6, "b3", Recall.newBuilder())).containsExactly("before", "after");
        assertThat(cluster.node(4).token(BOB)).isPresent();
        assertThat(cluster.node(4).isCutOff()).isFalse();
        assertThat(cluster.node(4).mayLackBuildings()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1,b3 b4,the site north", "7,b3 b4,the site north", "4,b1 b2 b5,the data centres"})
    void eachSideSaysAtOnceWhatItCannotSee(int via, String hidden, String place) {
        long askedUs = cluster.clock.nowUs();

        assertThat(cluster.status(via).buildings())
                .filteredOn(ClusterStatus.Building::outOfReach)
                .map(ClusterStatus.Building::name)
                .containsExactly(hidden.split(" ", -1));
        assertThat(operator.put(via, hidden.substring(0, 2), "x").getUnavailable())
                .contains("is kept at " + place);
        assertThat(cluster.clock.nowUs() - askedUs).isLessThan(100_000);
    }

    @Test
    void anEditIsInForceElsewhereAtOnceAndReachesTheSiteWithItsLine() {
        for (int edit = 0; edit < 10; edit++) {
            SiteFiles edited = site(5, "bag b3/more\nbag b5/more\n# " + edit);
            assertThatThrownBy(() -> operator.apply(1, edited))
                    .hasCauseInstanceOf(OutOfReachException.class)
                    .hasMessageContaining("everywhere but at the site north");
        }
        assertThat(operator.hasBag(7, "b5/more")).isTrue();
        assertThat(operator.hasBag(4, "b3/more")).isFalse();

        mendTheLine();

        assertThat(operator.hasBag(4, "b3/more")).isTrue();
    }

    @Test
    void anEditThatLeavesTheSiteAsItIsSucceedsUnderANewLeaderOfTheCatalog() {
        operator.restart(TestCluster.number(requireNonNull(cluster.status(1).catalogLeader())));

        assertThat(operator.apply(1, site(6, "")).warnings())
                .anyMatch(warning -> warning.contains("the site north cannot be reached"));
    }

    @ParameterizedTest
    @CsvSource({"b4", "b2 b3 b4"})
    void aMoveFromOrToTheSiteNamesItAndBlamesNoOther(String atNorth) {
        SiteFiles moved = Sites.kept(site(5, ""), (atNorth + " ").replace(" ", ",north,\n") + "b5,south,");

        assertThatThrownBy(() -> operator.apply(1, moved)).hasMessageContaining("everywhere but at the site north");
        assertThat(cluster.status(1).buildings())
                .filteredOn(ClusterStatus.Building::outOfReach)
                .map(ClusterStatus.Building::site)
                .containsExactly("north", "north");
        operator.commit(1, "b2", "meanwhile");

        mendTheLine();

        assertThat(operator.apply(1, moved).version()).isEqualTo(cluster.node(4).siteVersion());
    }

    @Test
    void anEditThatMightDoHarmAtTheSiteChangesNothing() {
        mendTheLine();
        long version = operator.apply(1, site(5, "bag b3/hours\n")).version();
        cluster.linesDown.add("north");

        assertThatThrownBy(() -> operator.apply(1, site(5, "")))
                .hasMessageContaining("nothing was changed: the site north cannot be reached");
        assertThat(cluster.node(1).siteVersion()).isEqualTo(version);
    }

    @Test
    void aRevocationNamesTheSiteAndHoldsThereOnceTheLineIsBack() {
        assertThatThrownBy(() -> cluster.await(cluster.node(1).revokeToken("bob", "admin")))
                .hasMessageContaining("everywhere but at the site north");
        assertThat(cluster.node(7).token(BOB)).isEmpty();
        assertThat(cluster.node(4).token(BOB)).isPresent();

        mendTheLine();

        assertThat(cluster.node(4).token(BOB)).isEmpty();
        cluster.await(cluster.node(1).revokeToken("bob", "admin"));
    }

    @Test
    void aSignOutNamesTheSiteWhereItsSessionStillWorks() {
        mendTheLine();
        TokenGrant session = new TokenGrant(
                "ann", List.of(ScopedRole.parse("operator")), Instant.parse("2100-01-01T00:00:00Z"), true);
        cluster.await(cluster.node(1).createToken(session, "ann's secret", "ann"));
        cluster.linesDown.add("north");
        operator.waitS(5);

        assertThatThrownBy(() ->
                        cluster.await(cluster.node(1).actingFor("ann's secret").signOut("ann")))
                .hasMessageContaining("everywhere but at the site north");
        assertThat(cluster.node(7).token("ann's secret")).isEmpty();
    }

    @Test
    void aRevocationAtTheSiteOutlastsAPowerCutAndALostDiskAndThenHoldsEverywhere() {
        CoordinatorNode asBob = cluster.node(5).actingFor(BOB);
        revokeBobAtNorth();
        CompletableFuture<ShardReply> admittedBefore = new CompletableFuture<>();
        asBob.request("b4", ShardRequest.newBuilder().setStatus(true).build(), admittedBefore::complete);
        assertThat(cluster.await(admittedBefore).getRevoked()).isTrue();

        operator.wipe(6);
        cutNorthsPower();
        assertThat(List.of(4, 5, 6))
                .allMatch(node -> cluster.node(node).token(BOB).isEmpty());
        assertThat(cluster.node(1).token(BOB)).isPresent();

        mendTheLine();

        assertThat(List.of(1, 4, 7))
                .allMatch(node -> cluster.node(node).token(BOB).isEmpty());
        assertThat(cluster.await(cluster.node(1)
                                .actions(Recall.newBuilder()
                                        .setName("revoke-token")
                                        .setLimit(9)
                                        .build()))
                        .getActionsList())
                .singleElement()
                .matches(action ->
                        action.getBy().equals("nora") && action.getSubject().equals("bob"));
    }

    @Test
    void aRevocationAtTheSiteIsInItsSnapshots() {
        operator.restartWithSmallSizes(4, 5, 6);
        revokeBobAtNorth();
        for (int key = 0; key < 300; key++) {
            operator.commit(4, "b3", "k" + key);
            operator.commit(4, "b4", "k" + key);
        }

        cutNorthsPower();

        assertThat(cluster.node(4).token(BOB)).isEmpty();
    }

    @Test
    void aRevocationAtTheSiteSparesALaterTokenOfThatName() {
        revokeBobAtNorth();
        assertThatThrownBy(() -> cluster.await(cluster.node(1).revokeToken("bob", "admin")))
                .hasCauseInstanceOf(OutOfReachException.class);
        cluster.await(cluster.node(1)
                .createToken(new TokenGrant("bob", TokenGrant.Role.OPERATOR, false), "another", "admin"));

        cluster.withholdsDirectoryFrom = TestCluster.name(4);
        mendTheLine();
        cluster.withholdsDirectoryFrom = "";
        operator.waitS(2);

        assertThat(cluster.node(4).token("another")).isPresent();
        assertThat(cluster.node(4).token(BOB)).isEmpty();
    }

    @Test
    void sessionsKeepTheirScopeAtASiteAloneAndCanBeEndedThereOneByOneOrTogether() {
        mendTheLine();
        Map<String, TokenGrant> sessions = new TreeMap<>();
        for (String secret : List.of("ann 1", "ann 2", "eve 1", "eve 2")) {
            TokenGrant session = new TokenGrant(
                    secret.substring(0, 3),
                    List.of(ScopedRole.parse("operator@b3")),
                    Instant.parse("2100-01-01T00:00:00Z"),
                    true);
            sessions.put(secret, session);
            cluster.await(cluster.node(1).createToken(session, secret, session.name()));
        }
        operator.waitS(1);
        cluster.linesDown.add("north");
        cutNorthsPower();
        sessions.forEach(
                (secret, session) -> assertThat(cluster.node(4).token(secret)).contains(session));

        assertThatThrownBy(
                        () -> cluster.await(cluster.node(4).actingFor("ann 1").signOut("ann")))
                .hasMessageContaining("revoked at the site north");
        assertThatThrownBy(() -> cluster.await(cluster.node(4).revokeToken("eve", "admin")))
                .hasMessageContaining("revoked at the site north");
        assertThat(sessions.keySet())
                .filteredOn(secret -> cluster.node(4).token(secret).isPresent())
                .containsExactly("ann 2");

        mendTheLine();
        assertThat(sessions.keySet())
                .filteredOn(secret -> cluster.node(1).token(secret).isPresent())
                .containsExactly("ann 2");
    }

    @Test
    void aSiteKeepsItsLastAdminToken() {
        assertThatThrownBy(() -> cluster.await(cluster.node(4).revokeToken("admin", "admin")))
                .hasMessageContaining("the last admin token");
    }

    @Test
    void aBuildingWithOneReplicaStartsAgainOnItsSitesWordAlone() {
        mendTheLine();
        operator.apply(1, Sites.kept(site(5, ""), "b3,north,1"));
        operator.waitS(20);
        cluster.linesDown.add("north");
        cutNorthsPower();

        operator.commit(4, "b3", "alone");
        revokeBobAtNorth();
        operator.waitS(2);
        assertThat(List.of(4, 5, 6))
                .allMatch(node -> cluster.node(node).token(BOB).isEmpty());
    }

    @Test
    void theReasonForARevocationAtTheSiteReachesTheAudit() {
        assertThatThrownBy(() -> cluster.await(
                        cluster.node(4).because(() -> "a lost phone").revokeToken("bob", "nora")))
                .hasMessageContaining("bob is revoked at the site north");
        cutNorthsPower();
        mendTheLine();

        assertThat(cluster.await(cluster.node(1)
                                .audit(AuditQuery.newBuilder()
                                        .setName("revoke-token")
                                        .build()))
                        .getRecordsList())
                .extracting(record -> record.getAction().getWhy())
                .containsExactly("a lost phone");
    }

    private void revokeBobAtNorth() {
        assertThatThrownBy(() -> cluster.await(cluster.node(4).revokeToken("bob", "nora")))
                .hasMessageContaining("bob is revoked at the site north");
    }

    private void cutNorthsPower() {
        operator.kill(4, 5, 6);
        operator.waitS(5);
        operator.start(4, 5, 6);
        operator.waitS(10);
    }

    private void mendTheLine() {
        cluster.linesDown.clear();
        operator.waitS(10);
    }
}
