package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.modbus.SerialLine.unit;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;

/** One unit with the habits of real ones. */
class ModbusPortTest {
    private static final Port.Reply ACCEPTED = new Port.Accepted(false);

    private final SerialLine line = new SerialLine();
    private final List<Port.Reply> replies = new ArrayList<>();

    @Test
    void aUnitThatTakesOnlyFunction16IsWrittenAtOnceAndNotAskedByFunction6Again() {
        line.exceptions = function -> function == 6 ? 1 : 0;
        Port port = line.connect(unit(1, 2));
        write(port, 0, 80);
        write(port, 1, 1);

        assertThat(replies).containsExactly(ACCEPTED, ACCEPTED);
        assertThat(line.requests).containsExactly("1 6 0 80", "1 16 0 1", "1 16 1 1");
        assertThat(line.registers).isEqualTo(Map.of(0, 80, 1, 1));
    }

    @Test
    void aUnitThatRefusesFunction6WithAnotherExceptionGetsFunction16AtTheNextTry() {
        line.exceptions = function -> function == 6 ? 2 : 0;
        Port port = line.connect(unit(1, 1));
        write(port, 0, 80);
        write(port, 0, 80);

        assertThat(replies.get(0)).isInstanceOf(Port.Refused.class);
        assertThat(replies.get(1)).isEqualTo(ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"1, true, 2", "1, false, 0", "4, true, 0"})
    void aWideValueIsSplitOnlyForAUnitThatLacksFunction16AndHasBeenRead(
            int exception, boolean isRead, int wordsWritten) {
        line.exceptions = function -> function == 16 ? exception : 0;
        DeviceSpec.Builder spec = unit(1, 1);
        spec.getModbusBuilder().getRegistersBuilder(0).setFormat(RegisterSpec.Format.UINT32);
        Port port = line.connect(spec);
        if (isRead) {
            port.read(List.of(0), Port.Urgency.POLL, replies::add);
            line.pass(2_000);
        }
        write(port, 0, 0x10002);
        write(port, 0, 0x10002);

        assertThat(line.registers).hasSize(wordsWritten);
    }

    @Test
    void theSitesFunctionIsTheOnlyOneTried() {
        line.exceptions = function -> 1;
        DeviceSpec.Builder spec = unit(1, 1);
        spec.getModbusBuilder().getRegistersBuilder(0).setFunction(RegisterSpec.Function.MULTIPLE);
        write(line.connect(spec), 0, 80);

        assertThat(line.requests).containsExactly("1 16 0 1");
    }

    @Test
    void aUnitThatClosesAfterEachAnswerGetsEachRequestOnce() {
        line.closesAfterEachAnswer = true;
        Port port = line.connect(unit(1, 1));
        port.read(
                List.of(0),
                Port.Urgency.POLL,
                read -> port.write(0, Value.of(80), Port.Urgency.TRANSACTION, Long.MAX_VALUE, replies::add));
        line.pass(200);

        assertThat(replies).containsExactly(ACCEPTED);
        assertThat(line.requests).containsExactly("1 3 0 1", "1 6 0 80");
    }

    @Test
    void exception05IsAnAcceptedWrite() {
        line.exceptions = function -> 5;
        write(line.connect(unit(1, 1)), 0, 80);

        assertThat(replies).containsExactly(new Port.Accepted(true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBusyUnitIsAskedAgainUnlessThePortHasClosed(boolean closes) {
        line.exceptions = function -> line.requests.size() <= 3 ? 6 : 0;
        Port port = line.connect(unit(1, 1));
        if (closes) {
            line.clock.after(50_000, port::close);
        }
        write(port, 0, 80);

        assertThat(replies).isEqualTo(closes ? List.of() : List.of(ACCEPTED));
        assertThat(line.requests).hasSize(closes ? 1 : 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6, 7, 8})
    void anAnswerWithAnotherTransactionProtocolUnitFunctionOrLengthIsNone(int wrongByte) {
        line.garbling = frame -> {
            frame[wrongByte]++;
            return frame;
        };
        line.connect(unit(1, 1)).read(List.of(0), Port.Urgency.POLL, replies::add);
        line.pass(2_000);

        assertThat(replies).singleElement().isInstanceOf(Port.Unanswered.class);
        assertThat(line.connectionsOpen).isZero();
    }

    @Test
    void aBridgesExceptionIsSilenceAndKeepsTheConnection() {
        line.dead.add(1);
        write(line.connect(unit(1, 1)), 0, 80);

        assertThat(replies).singleElement().isInstanceOf(Port.Unanswered.class);
        assertThat(line.connectionsOpen).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "100, 4"})
    void noReadIsLargerThanModbusOrTheSiteAllows(int largest, int batches) {
        DeviceSpec.Builder spec = unit(1, 375);
        spec.getModbusBuilder().setLargestRead(largest);
        List<Integer> points = IntStream.range(0, 375).boxed().toList();

        assertThat(line.connect(spec).batches(points)).hasSize(batches);
    }

    @Test
    void aValueIsNotRoundedPastItsMax() {
        DeviceSpec.Builder spec = unit(1, 1);
        spec.getPointsBuilder(0).setMax(Protos.data(Value.of(95)));
        spec.getModbusBuilder().getRegistersBuilder(0).setScale(Protos.data(Value.of(10)));
        write(line.connect(spec), 0, 95);

        assertThat(line.registers).containsEntry(0, 9);
    }

    @ParameterizedTest
    @CsvSource({
        "UINT16, 0.1, 21.3, 21.5, false, true",
        "UINT16, 0.1, 42.5, 42, true, true",
        "UINT16, 0.1, 80, 78.4, true, true",
        "UINT16, 0.1, 80, 78.3, true, false",
        "UINT16, 0.5, 2.5, 2, false, false",
        "FLOAT32, 1, 21.37, 21.4, false, true",
        "FLOAT32, 1, 21.37, 21.5, true, true",
        "FLOAT32, 1, 21.37, 21.8, true, false",
        "FLOAT32, 1, 33.333333333, 33.3, true, true",
        "UINT16, 1, 425, 424, true, true",
        "UINT16, 1, 1151, 1150, false, false",
        "UINT16, 1, 2, 1, true, false"
    })
    void roundingIsWithinTwoPercentAndNeverAControlWordThatStayed(
            RegisterSpec.Format format,
            BigDecimal scale,
            BigDecimal command,
            BigDecimal reading,
            boolean moved,
            boolean is) {
        DeviceSpec.Builder spec = unit(1, 1);
        spec.getModbusBuilder().getRegistersBuilder(0).setFormat(format).setScale(Protos.data(Value.of(scale)));

        assertThat(line.adapter
                        .describe(spec.build())
                        .points()
                        .get(0)
                        .readbackCheck()
                        .mayBeRounded(Value.of(reading), Value.of(command), moved))
                .isEqualTo(is);
    }

    @Test
    void theDigestsAreThoseInTheFilesThatReleasesWrote() {
        DeviceSpec.Builder spec =
                DeviceSpec.newBuilder().setName("b1/fan").setAddress(1).setWakePeriodMs(1_000);
        for (String name : List.of("run", "speed")) {
            spec.getModbusBuilder()
                    .addRegistersBuilder()
                    .setPoint(name)
                    .setAddress(spec.getPointsCount())
                    .setScale(Protos.data(Value.of(1)));
            spec.addPointsBuilder()
                    .setName(name)
                    .setRole(PointSpec.Role.ACTUATOR)
                    .setMax(Protos.data(Value.of(100)))
                    .setInitial(Protos.data(Value.of(0)));
        }
        Equipment fan = line.adapter.describe(spec.build());

        assertThat(fan.layout()).isEqualTo(0x39560441f35019d0L);
        assertThat(fan.points()).extracting(Equipment.Point::place).containsExactly(728854833154L, 745552237058L);
    }

    private void write(Port port, int point, long value) {
        port.write(point, Value.of(value), Port.Urgency.TRANSACTION, Long.MAX_VALUE, replies::add);
        line.pass(2_000);
    }
}
