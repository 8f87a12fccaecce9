package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.ADMIN_SECRET;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.site.SiteFiles;

class RevocationTest {
    private static final TokenGrant LEAVER = new TokenGrant("leaver", TokenGrant.Role.ADMIN, false);
    private static final TokenGrant HEIR = new TokenGrant("heir", TokenGrant.Role.ADMIN, true);

    private final TestCluster cluster = new TestCluster(3, 3);

    @BeforeEach
    void makeASiteAndAToken() {
        cluster.await(cluster.node(1).apply(Sites.of(3, ""), "admin", ""));
        cluster.await(cluster.node(1).createToken(LEAVER, "secret", "admin"));
        cluster.clock.advance(5 * SECOND_US);
    }

    @Test
    void aNodeThatHasNotHeardOfARevocationCanDoNothingWithTheToken() {
        int stale = notLeadingTheCatalog();
        cluster.kill(stale);
        cluster.clock.advance(5 * SECOND_US);
        cluster.await(cluster.node(stale % 3 + 1).revokeToken("leaver", "admin"));
        cluster.withholdsDirectoryFrom = TestCluster.name(stale);
        cluster.start(stale);
        cluster.clock.advance(2 * SECOND_US);
        Coordinator leaver = cluster.node(stale).actingFor("secret");

        assertThat(cluster.await(submit(leaver, "b1", "put b1/notes (1)")).hasRevoked())
                .isTrue();
        assertRevoked(leaver.createToken(HEIR, "another", "leaver"));
        assertRevoked(leaver.apply(Sites.of(2, ""), "leaver", ""));
        assertRevoked(new RecoveryOrders(leaver).pause(List.of("b2"), "leaver", "mischief"));
    }

    @Test
    void aCoordinatorThatTheMajorityNeedsIsRevokedOnlyOnceTheOtherIsBack() {
        cluster.kill(3);
        cluster.clock.advance(10 * SECOND_US);
        assertThatThrownBy(() -> cluster.await(
                        cluster.node(1).revokeCertificate(TestCluster.name(2), OptionalInt.of(0), "admin")))
                .hasMessageContaining("would lose its majority");

        cluster.start(3);
        cluster.clock.advance(30 * SECOND_US);
        cluster.await(cluster.node(1).revokeCertificate(TestCluster.name(2), OptionalInt.of(0), "admin"));
        assertThat(cluster.node(1).certificates())
                .contains(new SeenCertificate(TestCluster.name(2), 0, SeenCertificate.State.REVOKED, null));
    }

    @Test
    void aLeaderOnAnOldDirectoryKnowsOfTheRevocationFromItsLog() {
        int stale = notLeadingTheCatalog();
        String name = TestCluster.name(stale);
        String building = cluster.node(stale).buildings().stream()
                .filter(one -> name.equals(cluster.node(stale).leaderOf(one)))
                .findAny()
                .orElseThrow();
        cluster.kill(stale);
        cluster.clock.advance(5 * SECOND_US);
        cluster.await(cluster.node(stale % 3 + 1).revokeToken("leaver", "admin"));
        cluster.withholdsDirectoryFrom = name;
        cluster.start(stale);
        cluster.runUntil(() -> name.equals(cluster.node(stale).leaderOf(building)), 120);

        assertThat(cluster.await(submit(
                                cluster.node(stale).actingFor("secret"), building, "put " + building + "/notes (1)"))
                        .hasRevoked())
                .isTrue();
    }

    @Test
    void aTransactionThatStillWaitsEndsBeforeTheRevocationIsAnswered() {
        CompletableFuture<ShardReply> waiting = submit(cluster.node(2).actingFor("secret"), "b1", "get b1/notes (1)");
        cluster.clock.advance(SECOND_US);

        cluster.await(cluster.node(1).revokeToken("leaver", "admin"));
        cluster.await(cluster.submit(1, "b1", "later", "put b1/notes (1)"));

        assertThat(cluster.await(waiting).getAnswer().getDecision().getOutcome())
                .isEqualTo(Outcome.ABORTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sign-out", "eleventh session", "expiry"})
    void aTransactionThatStillWaitsEndsWithItsSession(String end) {
        TokenGrant ann = new TokenGrant(
                "ann",
                List.of(ScopedRole.parse("operator")),
                Instant.ofEpochMilli(cluster.clock.wallUs() / 1000).plusSeconds(end.equals("expiry") ? 3 : 600),
                true);
        cluster.await(cluster.node(1).createToken(ann, "session", "ann"));
        CompletableFuture<ShardReply> waiting = submit(cluster.node(2).actingFor("session"), "b1", "get b1/notes (1)");
        cluster.clock.advance(SECOND_US);

        switch (end) {
            case "sign-out" ->
                cluster.await(cluster.node(1).actingFor("session").signOut("ann"));
            case "expiry" -> cluster.clock.advance(2 * SECOND_US);
            default ->
                IntStream.range(0, 10)
                        .forEach(n -> cluster.await(cluster.node(1).createToken(ann, "s" + n, "ann")));
        }
        cluster.await(cluster.submit(1, "b1", "later", "put b1/notes (1)"));

        assertThat(cluster.await(waiting).getAnswer().getDecision().getOutcome())
                .isEqualTo(Outcome.ABORTED);
    }

    @Test
    void aRevocationNamesTheShardThatItCannotReachAndMayBeAskedForAgain() {
        cluster.loses = mailbox -> mailbox.equals("raft/b2");
        cluster.clock.advance(5 * SECOND_US);
        assertThatThrownBy(() -> cluster.await(cluster.node(1).revokeToken("leaver", "admin")))
                .cause()
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("may not hold yet in b2,");

        cluster.loses = mailbox -> false;
        cluster.clock.advance(5 * SECOND_US);
        cluster.await(cluster.node(1).revokeToken("leaver", "admin"));
    }

    @Test
    void goodTokensOldAndNewGoOnWhileTheCatalogHasNoLeader() {
        cluster.await(cluster.node(1).revokeToken("leaver", "admin"));
        cluster.await(cluster.node(1).createToken(HEIR, "another", "admin"));
        cluster.loses = mailbox -> mailbox.equals("raft/(catalog)");
        cluster.clock.advance(10 * SECOND_US);

        for (String secret : List.of(ADMIN_SECRET, "another")) {
            assertThat(cluster.await(submit(cluster.node(2).actingFor(secret), "b1", "put b1/notes (1)"))
                            .getAnswer()
                            .getDecision()
                            .getOutcome())
                    .isEqualTo(Outcome.COMMITTED);
        }
    }

    @Test
    void aRevocationEndsTheRenewalsThatWereNeverUsed() {
        long beforeS = cluster.clock.wallUs() / SECOND_US;
        cluster.await(cluster.node(1).revokeCertificate("b1/gw", OptionalInt.of(2), "admin"));
        cluster.await(cluster.node(1).revokeCertificate("b2/gw", OptionalInt.empty(), "admin"));

        assertThat(cluster.life(3).leastGenerations).isEqualTo(Map.of("b1/gw", 3, "b2/gw", 1));
        assertThat(cluster.life(3).issuedAfterS).containsOnlyKeys("b2/gw");
        assertThat(cluster.life(3).issuedAfterS.get("b2/gw"))
                .isBetween(beforeS, cluster.clock.wallUs() / SECOND_US - 1);
    }

    @Test
    void gatewaysThatHaveLeftTheSiteCanBeRevokedAndARollbackDoesNotLetThemIn() {
        SiteFiles withASpare = Sites.of(
                "b1/gw,b1/spare\nb1/spare,\n", "b1/lamp,b1/gw,10,yes\n", "b1/lamp,level,actuator,number,0,100,0\n", "");
        cluster.await(cluster.node(1).apply(withASpare, "admin", ""));
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "admin", ""));

        for (String gateway : List.of("b3/gw", "b1/spare")) {
            cluster.await(cluster.node(1).revokeCertificate(gateway, OptionalInt.of(0), "admin"));
            assertThat(cluster.node(2).certificates())
                    .contains(new SeenCertificate(gateway, 0, SeenCertificate.State.REVOKED, null));
        }
        cluster.await(cluster.node(1).apply(Sites.of(3, ""), "admin", ""));

        assertThat(cluster.life(3).leastGenerations).containsEntry("b3/gw", 1).containsEntry("b1/spare", 1);
        assertThatThrownBy(() -> cluster.await(cluster.node(1).revokeCertificate("b4/gw", OptionalInt.of(0), "admin")))
                .hasCauseInstanceOf(MistakeException.class);
    }

    @Test
    void aRestoreRevokesTheFirstTokenAndTheCertificatesAgain() {
        cluster.await(cluster.node(1).revokeCertificate("b1/gw", OptionalInt.empty(), "admin"));
        cluster.await(cluster.node(1).revokeToken("admin", "leaver"));
        List<BackupPiece> pieces = new ArrayList<>();
        Backup backup = cluster.await(new Backups(cluster.node(1)).take(0, page -> {
            pieces.add(BackupPiece.newBuilder().setPage(page).build());
            return CompletableFuture.completedFuture(null);
        }));
        pieces.add(BackupPiece.newBuilder().setRest(backup).build());
        TestCluster anew = new TestCluster(3, 3);
        anew.clock.advance(3 * SECOND_US);

        assertThatThrownBy(() -> anew.await(restore(anew.node(2).actingFor(ADMIN_SECRET), pieces)))
                .cause()
                .isInstanceOf(MistakeException.class)
                .hasMessageContaining("make another");
        assertThat(anew.node(2).buildings()).isEmpty();

        anew.await(anew.node(2).createToken(HEIR, "another", "admin"));
        anew.await(restore(anew.node(2).actingFor("another"), pieces));
        assertThat(anew.node(3).tokens()).containsExactly(HEIR);
        assertThat(anew.life(3).leastGenerations).isEqualTo(Map.of("b1/gw", 1));
        assertThat(anew.life(3).issuedAfterS).isEqualTo(cluster.life(3).issuedAfterS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreEndsCertificatesOnlyOfTheCredentialsThatItWasTakenUnder(boolean sameCredentials) {
        TestOperator site = new TestOperator(3, 3, 1);
        site.cluster.await(site.cluster.node(1).revokeCertificate("b1/gw", OptionalInt.of(1), "admin"));
        List<BackupPiece> backup = site.backUp(1);
        site.cluster.startAgainFrom(sameCredentials ? ADMIN_SECRET : "another");

        site.restore(1, backup);

        assertThat(site.cluster.life(3).leastGenerations).isEqualTo(sameCredentials ? Map.of("b1/gw", 2) : Map.of());
    }

    @Test
    void aNodeKnowsWhenItIsCutOff() {
        cluster.losesTo = (node, mailbox) -> node.equals("coordinator-3");
        cluster.clock.advance(10 * SECOND_US);
        assertThat(List.of(1, 2, 3))
                .filteredOn(node -> cluster.node(node).isCutOff())
                .containsExactly(3);
    }

    private static CompletableFuture<?> restore(Coordinator via, List<BackupPiece> pieces) {
        var next = pieces.iterator();
        return new Backups(via)
                .restore(
                        pieces.get(pieces.size() - 1).getRest(),
                        () -> CompletableFuture.completedFuture(next.next()),
                        "ann");
    }

    private int notLeadingTheCatalog() {
        return TestCluster.name(3).equals(cluster.status(1).catalogLeader()) ? 2 : 3;
    }

    private CompletableFuture<ShardReply> submit(Coordinator via, String building, String lines) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        Submit.Builder submit = Submit.newBuilder()
                .setKey("at " + cluster.clock.nowUs())
                .setLines(lines)
                .setDeadlineMs(20_000);
        via.request(building, ShardRequest.newBuilder().setSubmit(submit).build(), reply::complete);
        return reply;
    }

    private void assertRevoked(CompletableFuture<?> change) {
        assertThatThrownBy(() -> cluster.await(change)).hasCauseInstanceOf(RevokedException.class);
    }
}
