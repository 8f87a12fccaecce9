package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.BackupWriter;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;

/** The building "east" leaves the site, and its shard stays. */
class FormerBuildingTest {
    private final TestOperator site = new TestOperator(3, 3, 1);

    FormerBuildingTest() {
        site.apply(1, Sites.of(1, "bag east/notes\n"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFormerBuildingsOpenAlarmsAndKeysAreRestored(boolean lost) {
        Decision call = call().getAnswer().getDecision();
        site.apply(1, Sites.of(1, ""));
        List<BackupPiece> backup = site.backUp(1);
        checked(backup);
        if (lost) {
            lose();
        }

        site.restore(1, backup);
        site.restore(1, backup);

        assertThat(site.cluster.node(1).buildings()).containsExactly("b1");
        assertThat(ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList())
                .extracting(Alarm::getText)
                .containsExactly("staff call");
        site.apply(1, Sites.of(1, "bag east/notes\n"));
        assertThat(call().getAnswer().getDecision()).isEqualTo(call);
        site.commit(1, "east", "it is not left paused");
    }

    @Test
    void aClusterThatHasAnotherSiteAndNeverHadItRestoresTheRest() {
        call();
        site.commit(1, "b1", "saved");
        site.apply(1, Sites.of(1, ""));
        List<BackupPiece> backup = site.backUp(1);
        lose();
        site.apply(1, Sites.of(1, ""));

        site.restore(1, backup);

        site.resume(1, "b1");
        assertThat(site.notes(1, "b1")).isOne();
    }

    @Test
    void aFormerBuildingWithNoAlarmsOrKeysIsRestoredToAShardOfItsOwnForItsAudit() {
        site.restore(1, site.backUp(1));
        List.of("b1", "east").forEach(building -> site.resume(1, building));
        List<AuditRecord> earlier = site.audit(1, "east");
        site.apply(1, Sites.of(1, ""));
        List<BackupPiece> backup = site.backUp(1);
        assertThat(checked(backup).getFormerBuildingsList()).hasSize(1);

        site.cluster.startAgainFrom(TestCluster.ADMIN_SECRET);
        site.restore(1, backup);
        site.waitS(5);

        assertThat(site.audit(1, "east")).isNotEmpty().containsAll(earlier);
    }

    @Test
    void aClusterWithASiteOfItsOwnGetsAFormerBuildingThatItNeverHad() {
        site.cluster.await(site.cluster.submit(1, "east", "warm", "none east/notes (1); alarm \"too warm\""));
        site.apply(1, Sites.of(1, ""));
        List<BackupPiece> backup = site.backUp(1);
        site.cluster.startAgainFrom(TestCluster.ADMIN_SECRET);
        site.apply(1, Sites.of(1, ""));

        site.restore(1, backup);

        assertThat(site.cluster.node(1).formerBuildings())
                .as("the former buildings that were restored")
                .contains("east");
        assertThat(ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList())
                .extracting(Alarm::getText)
                .containsExactly("too warm");
        site.apply(1, Sites.of(1, "bag east/notes\n"));
        site.commit(1, "east", "it is not left paused");
    }

    @Test
    void aFormerBuildingIsAmongThePausedAfterAForcedRecovery() {
        site.apply(1, Sites.of(1, ""));
        site.kill(1, 2);
        site.waitS(5);
        site.force(3);
        site.waitS(2);

        Map<String, Mended> all =
                site.cluster.await(new RecoveryOrders(site.cluster.node(3)).compareAll(List.of("b1"), true));

        assertThat(all).containsOnlyKeys("b1", "east");
        assertThat(all.values()).allMatch(Mended::hasPause);
    }

    private void lose() {
        site.wipe(1, 2, 3);
        site.start(1, 2, 3);
        site.waitS(5);
    }

    private ShardReply call() {
        return ask(ShardRequest.newBuilder()
                .setSubmit(Submit.newBuilder().setKey("call").setLines("none east/notes (1); alarm \"staff call\"")));
    }

    private ShardReply ask(ShardRequest.Builder request) {
        return site.cluster.await(site.cluster.send(1, "east", request));
    }

    private static Backup checked(List<BackupPiece> backup) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (BackupWriter writer = new BackupWriter(file)) {
            backup.stream().filter(BackupPiece::hasPage).forEach(piece -> writer.add(piece.getPage()));
            writer.finish(backup.get(backup.size() - 1).getRest());
        }
        return new BackupReader(new ByteArrayInputStream(file.toByteArray())).checkWhole();
    }
}
