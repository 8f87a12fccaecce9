package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.ShardRequest;

/** People and webhooks remember an alarm by its id, so no later alarm may have it, whatever the log has lost. */
class AlarmIdsTest {
    @Test
    void anAlarmIdThatWasGivenOutAfterTheBackupIsNotUsedAgain() {
        TestOperator site = new TestOperator(3, 3, 1);
        long saved = raise(site, 1, "b1", "saved");
        List<BackupPiece> backup = site.backUp(1);
        long lost = raise(site, 1, "b1", "lost");
        site.wipe(1, 2, 3);
        site.start(1, 2, 3);
        site.waitS(10);
        site.restore(1, backup);
        site.resume(1, "b1");

        assertThat(raise(site, 1, "b1", "new")).isGreaterThan(lost);
        assertThat(idOf(site, 1, "b1", "saved")).isEqualTo(saved);
    }

    @Test
    void anAlarmIdOfAShardThatIsForcedIsNotUsedAgain() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        long lost = raise(site, 1, building, "lost");
        site.wipe(4, 5, 6);
        site.start(4, 5, 6);
        site.waitS(20);
        assertThat(site.force(5)).containsExactly(building);
        site.waitS(2);
        site.resume(4, building);

        assertThat(raise(site, 4, building, "new")).isGreaterThan(lost);
    }

    private static long raise(TestOperator site, int via, String building, String key) {
        site.cluster.await(site.cluster.submit(via, building, key, "alarm \"" + key + "\""));
        return idOf(site, via, building, key);
    }

    private static long idOf(TestOperator site, int via, String building, String key) {
        ShardRequest.Builder status = ShardRequest.newBuilder().setStatus(true);
        return site.cluster.await(site.cluster.send(via, building, status)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getSubject().equals(key))
                .mapToLong(Alarm::getId)
                .findFirst()
                .orElseThrow();
    }
}
