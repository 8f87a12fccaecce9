package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.modbus.SerialLine.unit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.proxy.Port;
import org.rouse.proxy.Port.Urgency;
import org.rouse.tuples.Value;

/** Units that share a bridge to a serial line. */
class BridgeQueueTest {
    private final SerialLine line = new SerialLine();
    private final Map<Integer, Port.Reply> lastReplies = new HashMap<>();
    private final List<Integer> unansweredUnits = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"0, 1", "4, 4"})
    void eightUnitsAreAllReadOnNoMoreConnectionsThanTheSiteAllows(int allowed, int made) {
        for (int id = 1; id <= 8; id++) {
            DeviceSpec.Builder spec = unit(id, 1);
            spec.getModbusBuilder().setConnections(allowed);
            poll(id, line.connect(spec), 1_000_000);
        }
        line.pass(5_000);

        assertThat(lastReplies.values()).hasSize(8).allMatch(Port.Readings.class::isInstance);
        assertThat(line.connectionsMade).isEqualTo(made);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 900000", "3, 2, 900000", "5, 3, 900000", "5, 3, 1500000"})
    void deadUnitsTakeASmallShareOfTheLineAndAreFoundAgain(int count, int eighths, long waitsUs) {
        line.waitsForAUnitUs = waitsUs;
        poll(9, line.connect(unit(9, 1)), 1_000_000);
        for (int id = 1; id <= count; id++) {
            line.dead.add(id);
            poll(id, line.connect(unit(id, 1)), 0);
        }
        line.pass(40_000);
        line.wastedUs = 0;
        unansweredUnits.clear();
        line.pass(200_000);

        assertThat(line.wastedUs).isBetween(10_000_000L, (25 * eighths + 1) * Math.max(waitsUs, 1_000_000));
        assertThat(unansweredUnits).doesNotContain(9);

        line.dead.remove(1);
        line.pass(Math.max(8_500, 4_500L * count));
        assertThat(lastReplies.get(1)).isInstanceOf(Port.Readings.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {700_000, 1_200_000})
    void aSoundUnitDoesNotTimeOutBehindDeadOnesOnOtherConnections(long waitsUs) {
        line.waitsForAUnitUs = waitsUs;
        for (int id : List.of(1, 2, 9)) {
            DeviceSpec.Builder spec = unit(id, 1);
            spec.getModbusBuilder().setConnections(4);
            line.dead.addAll(List.of(1, 2));
            poll(id, line.connect(spec), id == 9 ? 1_000_000 : 0);
        }
        line.pass(60_000);

        assertThat(lastReplies.get(9)).isInstanceOf(Port.Readings.class);
        assertThat(unansweredUnits).doesNotContain(9);
    }

    @Test
    void aHostThatCannotBeReachedFailsAllItsUnitsInOneTimeOut() {
        ModbusAdapter unplugged =
                new ModbusAdapter((host, port, listener) -> line.connect(host, port, new Deaf()), line.clock);
        for (int id = 1; id <= 8; id++) {
            poll(id, unplugged.connect(unit(id, 1).build()), 1_000_000);
        }
        line.pass(1_100);

        assertThat(unansweredUnits).hasSize(8);
    }

    @Test
    void aDeadUnitWithTheLineToItselfIsAskedWithoutAPause() {
        line.dead.add(1);
        poll(1, line.connect(unit(1, 1)), 0);
        line.pass(20_000);

        assertThat(line.requests).hasSizeGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void safetyGoesAheadOfAllThatWaitsAndATransactionAheadOfPolls(boolean isRaisedLater) {
        for (int id = 1; id <= 5; id++) {
            poll(id, line.connect(unit(id, 1)), 1_000_000);
        }
        line.pass(10);
        line.connect(unit(6, 1)).write(0, Value.of(6), Urgency.TRANSACTION, Long.MAX_VALUE, reply -> {});
        line.pass(1);
        Port fan = line.connect(unit(7, 1));
        fan.write(0, Value.of(7), isRaisedLater ? Urgency.POLL : Urgency.SAFETY, Long.MAX_VALUE, reply -> {});
        fan.hurry(Urgency.SAFETY);
        line.pass(500);

        assertThat(line.requests).startsWith("1 3 0 1", "7 6 0 7", "6 6 0 6", "2 3 0 1");
    }

    @Test
    void aWriteWhoseTimeRunsOutInTheQueueIsNotSent() {
        line.dead.add(1);
        poll(1, line.connect(unit(1, 1)), 1_000_000);
        line.pass(10);
        line.connect(unit(2, 1)).write(0, Value.of(1), Urgency.SAFETY, 500_000, reply -> lastReplies.put(2, reply));
        line.pass(2_000);

        assertThat(lastReplies.get(2)).isEqualTo(new Port.NotSent());
        assertThat(line.registers).isEmpty();
    }

    @Test
    void theConnectionGoesWithTheLastUnit() {
        Port first = line.connect(unit(1, 1));
        Port second = line.connect(unit(2, 1));
        poll(1, first, 1_000_000);
        line.pass(100);
        first.close();
        assertThat(line.connectionsOpen).isOne();

        second.close();
        line.pass(5_000);
        assertThat(line.connectionsOpen).isZero();
        assertThat(line.requests).hasSize(1);
    }

    private static final class Deaf implements ModbusNetwork.Listener {
        @Override
        public void opened() {}

        @Override
        public void received(byte[] frame) {}

        @Override
        public void closed(String why) {}
    }

    private void poll(int id, Port port, long pauseUs) {
        port.read(List.of(0), Urgency.POLL, reply -> {
            lastReplies.put(id, reply);
            if (reply instanceof Port.Unanswered) {
                unansweredUnits.add(id);
            }
            line.clock.after(pauseUs, () -> poll(id, port, pauseUs));
        });
    }
}
