package org.rouse.gateway;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;

class JoiningTest {
    private static final int DEVICES = 130;

    private final TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, DEVICES, new Link(2, 0.1));

    @Test
    void aFullCellJoinsInTurnsAndNoDevicePaysAFiftiethOfADay() {
        cell.clock.advance(SECOND);
        assertThat(cell.lines(DeviceLine.Event.RESTORE).stream()
                        .collect(groupingBy(line -> line.atUs() / SECOND, counting())))
                .allSatisfy((second, joins) -> assertThat(joins).isLessThan(15));
        assertThat(cell.all(RecordLine.ColdStart.class)).singleElement().satisfies(dearest -> assertThat(dearest.days())
                .isLessThan(0.02));
    }

    @Test
    void devicesThatHaveJoinedBeforeAreGivenNoTurns() {
        IntStream.range(0, 80).forEach(index -> cell.fault("a" + index, Action.WIPE, true));
        IntStream.range(0, 80).forEach(index -> cell.fault("a" + index, Action.WIPE, false));
        cell.clock.advance(5 * SECOND);
        assertThat(cell.shard.devices.values())
                .as("of the 80, far more than turns would have let in")
                .filteredOn(device -> device.incarnation == 2)
                .hasSizeGreaterThan(50);
    }
}
