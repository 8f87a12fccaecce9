package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.SiteRevision;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.network.Credentials;
import org.rouse.network.NodeCredentials;
import org.rouse.record.DeviceLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;
import org.rouse.verification.Verifier;

/** What each release stored opens whole. {@code src/test/releases/README.md} says what the data holds. */
@SuppressWarnings("NullAway.Init")
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
class ReleasedDataTest {
    private static final String QUOTED_NOTE = "(\"a \\\"quoted\\\" text\", -2.5, true)";

    @Parameter
    String release;

    private StoredCampus stored;

    @BeforeEach
    void unpack(@TempDir Path folder) throws IOException {
        stored = StoredCampus.of(release, folder);
    }

    @Test
    void theLogsAndSnapshotsGiveBackEveryBagKeyAndAlarm() throws IOException {
        startCoordinators();

        assertStoreBagsAreWhole();
        assertThat(stored.tuples("b1/lab/vav")).containsExactly("(\"reheat\", 30)", "(\"damper\", 60)");
        assertThat(stored.lookUp("by-hand").getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(stored.lookUp("pending").getPartsList())
                .anyMatch(part -> part.getDevice().equals("b1/lab/lamp") && part.getState() != PartState.State.APPLIED);
        assertThat(alarms("b1")).anyMatch(alarm -> alarm.getText().contains("look at the filter"));
        assertThat(alarms("b1")).anyMatch(alarm -> alarm.getSubject().equals("never"));
    }

    @Test
    void theCatalogGivesBackItsVersionsTokensAndUnits() throws IOException {
        startCoordinators();

        assertThat(stored.await(stored.node().versions()))
                .extracting(SiteRevision::why)
                .hasSize(3)
                .startsWith("the first", "the second");
        assertThat(stored.await(stored.node().source(3))).isEqualTo(SiteFiles.read(stored.folder.resolve("site")));
        String porter =
                Files.readString(stored.folder.resolve("porter.json")).replaceAll("(?s).*(rouse_[\\w-]+).*", "$1");
        assertThat(stored.node().token(porter)).map(TokenGrant::role).contains(TokenGrant.Role.OPERATOR);
        assertThat(stored.node().token(Credentials.readToken(stored.folder.resolve("credentials/client"))))
                .contains(TokenGrant.FIRST);
        assertThat(stored.await(new RecoveryOrders(stored.node()).unit("b2/hall/sign")))
                .isEqualTo(2);
    }

    @Test
    void theHistoryHoldsEveryCommit() throws IOException {
        startCoordinators();

        ShardRequest.Builder recall =
                ShardRequest.newBuilder().setRecall(Recall.newBuilder().setLimit(1000));
        List<Decision> history = stored.ask("b1", recall).getDecisions().getDecisionsList();

        assertThat(history).extracting(Decision::getKey).contains("by-hand", "pending");
        assertThat(history).extracting(Decision::getRule).contains("purge:b1/lab", "admit", "smoke");
        assertThat(history)
                .filteredOn(commit ->
                        commit.getOpsList().stream().anyMatch(op -> op.getBag().equals("b1/count")))
                .hasSize(40);
    }

    @Test
    void devicesFinishWhatTheirFlashHolds() throws IOException {
        startCoordinators();
        stored.startRadio();

        assertThat(stored.lines(DeviceLine.Event.RESTORE))
                .as("no flash reads as blank")
                .isEmpty();
        assertThat(stored.moves("b1/lab/lamp")).as("the pending part").containsExactly("(\"level\", 1)");
        assertThat(stored.lookUp("pending").getPartsList())
                .allMatch(part -> part.getState() == PartState.State.APPLIED);
        assertThat(stored.tuples("b1/notes"))
                .as("no match fires twice, and the line after then is carried out")
                .containsExactly("(\"stuffy\")", QUOTED_NOTE, "(\"after the lamp\")");
        assertThat(stored.tuples("b1/admitted")).as("the unlogged event").containsExactly("(7)", "(8)");
        assertThat(stored.moves("b1/lab/blind")).as("the undecided lock").isEmpty();
        assertThat(stored.moves("b2/hall/sign")).containsExactly("(\"text\", \"Tür zu\")");
        assertThat(stored.moves("b1/lab/vav")).contains("(\"reheat\", 30)");
        assertCommits("b1", Urgency.NORMAL, "put b1/lab/blind (\"level\", 2); get b2/hall/shelf (\"box\", 5)");
        assertThat(stored.moves("b1/lab/blind")).containsExactly("(\"level\", 2)");
    }

    @Test
    void aClientsHoldIsReplacedByItsOwnersNextUnlessItIsFromBeforeOwners() throws IOException {
        startCoordinators();
        stored.startRadio();

        assertCommits("b2", Urgency.MANUAL, "hold b2/hall/valve (\"open\", 70) for 200ms");

        assertThat(stored.moves("b2/hall/valve"))
                .containsExactly(
                        "(\"open\", 40)",
                        "(\"open\", 70)",
                        release.equals("0.1.0") ? "(\"open\", 40)" : "(\"open\", 0)");
    }

    @Test
    void holdsStandUntilThoseWhoMadeThemReleaseThem() throws IOException {
        startCoordinators();
        stored.startRadio();
        assertThat(stored.moves("b1/lab/fan"))
                .as("the stored hold, and the smoke rule's firing for a detector that was without power")
                .containsExactly("(\"speed\", 0)", "(\"speed\", 0)");
        assertThat(stored.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setRecall(Recall.newBuilder().setLimit(1000)))
                        .getDecisions()
                        .getDecisionsList())
                .filteredOn(Decision::getMayBeRepeat)
                .extracting(Decision::getRule)
                .containsExactly("smoke");
        assertThat(stored.moves("b2/hall/valve")).containsExactly("(\"open\", 40)");

        stored.sample("b1/lab/smoke", "alarm", Value.of(false));
        assertCommits("b2", Urgency.MANUAL, "release b2/hall/valve (\"open\")");

        assertThat(stored.moves("b1/lab/fan")).containsExactly("(\"speed\", 0)", "(\"speed\", 0)", "(\"speed\", 80)");
        assertThat(stored.moves("b2/hall/valve")).containsExactly("(\"open\", 40)", "(\"open\", 0)");
    }

    @Test
    void anEarlierVersionOfTheSiteIsPutBackWithoutFiringItsRulesAgain() throws IOException {
        startCoordinators();
        stored.startRadio();

        stored.await(stored.campus.apply(stored.await(stored.node().source(1))));
        stored.pass(20);

        assertThat(stored.tuples("b1/notes")).containsOnlyOnce("(\"stuffy\")");
        assertCommits("b1", Urgency.NORMAL, "put b1/lab/vav (\"reheat\", 31)");
        assertThat(stored.moves("b1/lab/vav")).endsWith("(\"reheat\", 31)");
    }

    @Test
    void theBackupIsRestoredIntoAnEmptyCluster() throws IOException {
        stored.startCoordinators();
        byte[] file = Files.readAllBytes(stored.folder.resolve("campus.backup"));
        BackupReader pieces = new BackupReader(new ByteArrayInputStream(file));

        stored.await(new Backups(stored.node())
                .restore(
                        new BackupReader(new ByteArrayInputStream(file)).checkWhole(),
                        () -> CompletableFuture.completedFuture(pieces.next()),
                        "a test"));

        assertStoreBagsAreWhole();
        assertThat(new BackupReader(new ByteArrayInputStream(file))
                        .checkWhole()
                        .getFilesMap()
                        .keySet())
                .as("the files of a site that reads as it did")
                .noneMatch(name -> name.contains("labels"));
        assertThat(stored.tuples("b2/hall/shelf")).containsExactly("(\"box\", 1)", "(\"box\", 5)");
        assertThat(stored.await(new RecoveryOrders(stored.node()).unit("b2/hall/sign")))
                .isEqualTo(2);
    }

    @Test
    void theCredentialsOpenAndIssueMore() throws IOException {
        Path folder = stored.folder.resolve("credentials");
        Credentials credentials = Credentials.open(folder);
        NodeCredentials gateway = NodeCredentials.load(Credentials.gatewayFolder(folder, "b2/gw"));
        NodeCredentials first = NodeCredentials.load(Credentials.coordinatorFolder(folder, 1));

        assertThat(gateway.identity().name()).isEqualTo("b2/gw");
        assertThat(gateway.cellSecrets()).containsOnlyKeys("b1/gw", "b2/gw").allSatisfy((cell, secret) -> assertThat(
                        secret.toBytes())
                .isEqualTo(credentials.cellSecret(cell).toBytes()));
        assertThat(first.firstTokenHash()).isEqualTo(TokenGrant.hash(credentials.adminToken()));
        assertThat(NodeCredentials.load(credentials.issueCoordinator(4, List.of()))
                        .authority())
                .isEqualTo(first.authority());
    }

    @Test
    void theRecordOfARunIsStillJudged() {
        var report = Verifier.verifyFolder(stored.folder.resolve("record"));

        assertThat(report.violations())
                .as("releases before 0.4.0 committed a rule's two commands under holds, and nothing else is wrong")
                .map(Object::toString)
                .hasSize(release.compareTo("0.4.0") < 0 ? 2 : 0)
                .allMatch(text ->
                        text.startsWith("whole-in-the-plant: h/lab-1/damper-") && text.contains("cool:h/lab-1"));
        assertThat(report.json().path("served").asInt())
                .isPositive()
                .isEqualTo(report.json().path("expected").asInt());
    }

    private void startCoordinators() throws IOException {
        stored.loadDisks();
        stored.startCoordinators();
    }

    private void assertStoreBagsAreWhole() {
        assertThat(stored.tuples("b1/notes")).containsExactly("(\"stuffy\")", QUOTED_NOTE);
        assertThat(stored.tuples("b1/purges")).containsExactly("(12)");
        assertThat(stored.tuples("b1/lab/tokens")).containsExactly("(\"spare\")");
        assertThat(stored.tuples("b1/admitted")).containsExactly("(7)");
        assertThat(stored.tuples("b2/later")).containsExactly("(\"added\", 2)");
        assertThat(stored.tuples("b1/count")).hasSize(40).isEqualTo(stored.tuples("b2/count"));
    }

    private void assertCommits(String building, Urgency urgency, String lines) {
        Decision decision = stored.submit(building, urgency, lines).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
    }

    private List<Alarm> alarms(String building) {
        return stored.ask(building, ShardRequest.newBuilder().setStatus(true))
                .getStatus()
                .getAlarmsList();
    }
}
