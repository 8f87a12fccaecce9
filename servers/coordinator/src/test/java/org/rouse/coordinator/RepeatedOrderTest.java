package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** Ann's order takes effect, Bob gives the opposite one, every coordinator restarts, and Ann's client sends hers again elsewhere. */
class RepeatedOrderTest {
    private static final String RULE = "rule purge\nwhen\n  rd b1/notes (\"go\")\ndo\n  put b1/notes (\"gone\")\nend\n";
    private final TestOperator site = new TestOperator(3, 3, 2);

    @Test
    void aRepeatedEnableLeavesALaterDisableStanding() {
        site.apply(1, Sites.of(2, RULE));
        disable(anns(1), 0);
        disable(site.cluster.node(1), 3_600_000);
        powerCut();

        assertThat(disable(anns(2), 0).getExplanation().getFactsList()).containsExactly("purge");

        site.commit(1, "b1", "go");
        site.waitS(5);
        assertThat(site.notes(1, "b1")).isEqualTo(1);
        assertThat(verbs()).containsExactly("enable", "disable");
    }

    @Test
    void aRepeatedReturnToServiceThatHadNothingToDoLeavesALaterOrderStanding() {
        ShardRequest.Builder putBack =
                ShardRequest.newBuilder().setService(ServiceOrder.newBuilder().setDevice("b1/lamp"));
        assertThat(ask(anns(1), putBack).hasExplanation()).isTrue();
        ShardRequest.Builder takeOut = putBack.clone();
        takeOut.getServiceBuilder().setForMs(3_600_000);
        ask(site.cluster.node(1).because(() -> "work"), takeOut);
        powerCut();

        assertThat(ask(anns(2), putBack).hasExplanation()).isTrue();

        assertThat(verbs()).containsExactly("out-of-service");
        assertThat(site.audit(1, "b1")).filteredOn(AuditRecord::hasAction).hasSize(1);
    }

    @Test
    void aRepeatedApplyThatHadNothingToDoLeavesALaterVersionInForce() {
        assertThat(site.cluster
                        .await(anns(1).apply(Sites.of(2, ""), "ann", "again"))
                        .changed())
                .isFalse();
        site.apply(1, Sites.of(2, "bag b1/bobs\n"));
        powerCut();

        assertThat(site.cluster
                        .await(anns(2).apply(Sites.of(2, ""), "ann", "again"))
                        .version())
                .isEqualTo(1);

        assertThat(site.hasBag(1, "b1/bobs")).isTrue();
    }

    @Test
    void anotherOrderUnderTheSameKeyIsObeyed() {
        site.apply(1, Sites.of(2, RULE));
        disable(anns(1), 0);
        disable(anns(1), 3_600_000);

        assertThat(verbs()).containsExactly("enable", "disable");
    }

    @Test
    void aRepeatedApplyLeavesALaterVersionInForceAndNamesItsOwn() {
        site.cluster.await(anns(1).apply(Sites.of(2, RULE), "ann", "first"));
        site.apply(1, Sites.of(2, "bag b1/bobs holds (1)\n"));
        powerCut();

        assertThat(site.cluster
                        .await(anns(2).apply(Sites.of(2, RULE), "ann", "first"))
                        .version())
                .isEqualTo(2);

        assertThat(site.hasBag(1, "b1/bobs")).isTrue();
    }

    @Test
    void aRepeatedAdditionLeavesALaterRemovalStanding() {
        site.start(4);
        site.cluster.await(anns(1).addCoordinator(TestCluster.name(4), "ann"));
        site.remove(1, 4);

        site.cluster.await(anns(2).addCoordinator(TestCluster.name(4), "ann"));

        assertThat(site.cluster.status(1).coordinators()).hasSize(3);
    }

    @Test
    void aRepeatedCreationOfATokenGivesNoSecondSecretAndLeavesALaterRevocationStanding() {
        TokenGrant token = new TokenGrant("t1", List.of(ScopedRole.parse("viewer")), null, false);
        site.cluster.await(anns(1).createToken(token, "lost secret", "ann"));
        assertThatThrownBy(() -> site.cluster.await(anns(2).createToken(token, "second secret", "ann")))
                .hasMessageContaining("revoke it");
        site.cluster.await(site.cluster.node(1).revokeToken("t1", "bob"));
        powerCut();

        assertThatThrownBy(() -> site.cluster.await(anns(3).createToken(token, "third secret", "ann")))
                .hasMessageContaining("has been revoked since");
        assertThat(site.cluster.node(3).tokens()).noneMatch(kept -> kept.name().equals("t1"));
    }

    @Test
    void aRepeatedPauseLeavesAResumedBuildingRunning() {
        site.cluster.await(new RecoveryOrders(anns(1)).pause(List.of("b1"), "ann", "work"));
        site.resume(1, "b1");
        powerCut();

        site.cluster.await(new RecoveryOrders(anns(2)).pause(List.of("b1"), "ann", "work"));

        site.commit(1, "b1", "served");
    }

    @Test
    void aRepeatedRestoreKeepsWhatWasCommittedSince() {
        List<BackupPiece> backup = site.backUp(1);
        site.cluster.await(restore(anns(1), backup));
        site.resume(1, "b1");
        site.commit(1, "b1", "since");
        powerCut();

        site.cluster.await(restore(anns(2), backup));

        site.commit(1, "b1", "served");
        assertThat(site.notes(1, "b1")).isEqualTo(2);
    }

    @Test
    void aRestoreThatWasCutShortAtAnyStepIsFinishedByItsRepeat() {
        boolean wasWhole = false;
        for (int round = 0; !wasWhole; round++) {
            List<BackupPiece> backup = site.backUp(1);
            List.of("b1", "b2").forEach(building -> site.commit(1, building, "undone" + site.cluster.clock.nowUs()));
            CompletableFuture<?> first = restore(site.cluster.node(1).once("round " + round), backup);
            site.cluster.clock.advance(500L * round * round);
            wasWhole = first.isDone();
            powerCut();

            site.cluster.await(restore(site.cluster.node(2).once("round " + round), backup));

            List.of("b1", "b2").forEach(building -> site.resume(1, building));
            assertThat(List.of("b1", "b2")).allMatch(building -> site.notes(1, building) == 0);
        }
    }

    private Coordinator anns(int via) {
        return site.cluster.node(via).once("ann's order");
    }

    private void powerCut() {
        site.kill(1, 2, 3);
        site.start(1, 2, 3);
        site.waitS(10);
    }

    private static CompletableFuture<?> restore(Coordinator via, List<BackupPiece> backup) {
        Iterator<BackupPiece> pieces = backup.iterator();
        return new Backups(via)
                .restore(
                        backup.get(backup.size() - 1).getRest(),
                        () -> CompletableFuture.completedFuture(pieces.next()),
                        "ann");
    }

    private ShardReply disable(Coordinator via, long forMs) {
        return ask(
                via,
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("purge").setForMs(forMs)));
    }

    private List<String> verbs() {
        return ask(
                        site.cluster.node(1),
                        ShardRequest.newBuilder().setActions(Recall.newBuilder().setLimit(10)))
                .getActions()
                .getActionsList()
                .stream()
                .map(Action::getVerb)
                .toList();
    }

    private ShardReply ask(Coordinator via, ShardRequest.Builder request) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        via.request("b1", request.build(), reply::complete);
        return site.cluster.await(reply);
    }
}
