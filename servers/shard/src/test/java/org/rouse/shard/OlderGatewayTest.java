package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Alarm;
import org.rouse.tuples.Nameplate;

/** A gateway of release 0.4.1 tells no times, so the leader calls it. */
class OlderGatewayTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void aSlowOneHasAnAlarmUntilItIsQuickAgain() {
        TestGateway gateway = campus.gateway("a");
        gateway.restartAs(5);
        work(gateway, 15);
        assertThat(alarms()).doesNotContain("slow-gateway");

        gateway.delayMs = 400;
        work(gateway, 15);
        assertThat(alarms()).contains("slow-gateway");

        gateway.delayMs = 0;
        work(gateway, 15);
        assertThat(alarms()).doesNotContain("slow-gateway");
    }

    @Test
    void oneThatCannotHearNewFirmwareIsNoSpareAndNoBetterThanASlowGateway() {
        TestGateway own = campus.gateway("a");
        TestGateway backup = startOlderBackup(own, Nameplate.SPEAKS_PROTOCOL_5);
        own.delayMs = 400;
        work(own, 15);
        assertThat(backup.rosters).isZero();

        own.delayMs = 0;
        work(own, 15);
        assertThat(alarms()).contains("no-backup");
    }

    @Test
    void oneTakesOverFromASlowGatewayWhileAllFirmwareIsOld() {
        TestGateway own = campus.gateway("a");
        TestGateway backup = startOlderBackup(own, Nameplate.TAKES_LASTING_EVENTS);
        assertThat(alarms()).doesNotContain("no-backup");
        assertThat(backup.rosters).isZero();

        own.delayMs = 400;
        work(own, 15);
        assertThat(backup.rosters).isPositive();
    }

    private TestGateway startOlderBackup(TestGateway own, int firmwareRevision) {
        campus.backupGateway = "spare/gw";
        campus.install();
        own.tellsTimes = true;
        own.boot("a/fan", firmwareRevision);
        TestGateway backup = own.startBackup("spare/gw");
        backup.restartAs(5);
        work(own, 15);
        return backup;
    }

    /** An offer keeps the cell from resting. */
    private void work(TestGateway gateway, int seconds) {
        for (int step = 0; step < 2 * seconds; step++) {
            gateway.offer(gateway.members.get(0).getSpec().getName(), 1, 0);
            campus.pass(500);
        }
    }

    private List<String> alarms() {
        return campus.status("a").getAlarmsList().stream().map(Alarm::getKind).toList();
    }
}
