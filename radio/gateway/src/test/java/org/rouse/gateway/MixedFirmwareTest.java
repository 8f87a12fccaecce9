package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.HardwareId;

/** One device of three speaks the radio protocol's previous version. */
class MixedFirmwareTest {
    private static final long OLDER = HardwareId.of("a1");

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void oneTransactionMovesDevicesOfBothVersionsBeforeAndAfterTheLastGetsNewFirmware(Protocol protocol) {
        TestCell cell = mixed(protocol);
        for (int value = 1; value <= 10; value++) {
            cell.runUntil(cell.command(0, 3, value)::isApplied, 10 * SECOND);
        }

        cell.older.hardwareIds.clear();
        reboot(cell);
        cell.runUntil(cell.command(0, 3, 11)::isApplied, 10 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, GatewayLink.PREVIOUS_VERSION})
    void aBackupThatHasHeardNobodyReachesBothVersionsThoughItsRosterIsBlankOrOutOfDate(int listed) {
        TestCell cell = mixed(Protocol.WAKE_AWARE);
        cell.shard.listedVersion = listed;
        cell.startGateway("backup");
        cell.clock.advance(SECOND);
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(SECOND);

        ToyShard.Transaction transaction = cell.command(0, 3, 7);
        cell.runUntil(transaction::isApplied, 10 * SECOND);
        assertThat(transaction.committed).isTrue();
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void bothVersionsAreToldAStagesAgeAndSayWhenTheirPartsBegan(Protocol protocol) {
        TestCell cell = mixed(protocol);
        cell.shard.timesCommits = true;

        cell.runUntil(cell.command(0, 3, 1)::isApplied, 10 * SECOND);

        assertThat(cell.shard.began).hasSize(3);
    }

    private static TestCell mixed(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 3, new Link(1, 0));
        cell.older.hardwareIds.add(OLDER);
        cell.fault("a1", Action.WIPE, true);
        cell.fault("a1", Action.WIPE, false);
        cell.clock.advance(5 * SECOND);
        return cell;
    }

    private static void reboot(TestCell cell) {
        cell.fault("a1", Action.KILL, true);
        cell.fault("a1", Action.KILL, false);
        cell.clock.advance(2 * SECOND);
    }
}
