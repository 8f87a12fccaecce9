package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.RegisterSpec.Format;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.tuples.Value;

class RegisterTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    UINT16  | 0.1 | -40 | false | false | 21.5                 | 0267
    INT16   | 1   | 0   | false | true  | -2                   | feff
    UINT32  | 1   | 0   | true  | false | 305419896            | 5678 1234
    INT32   | 1   | 0   | false | true  | 305419896            | 3412 7856
    FLOAT32 | 1   | 0   | true  | true  | 21.3                 | 6666 aa41
    UINT64  | 1   | 0   | false | false | 18446744073709551614 | ffff ffff ffff fffe
    INT64   | 1   | 0   | true  | false | -4294967298          | fffe ffff fffe ffff
    FLOAT64 | 1   | 0   | false | false | 21.3                 | 4035 4ccc cccc cccd
    """)
    void aValueAndItsWordsGiveEachOther(
            Format format,
            BigDecimal scale,
            BigDecimal offset,
            boolean lowWordFirst,
            boolean lowByteFirst,
            BigDecimal value,
            String hex) {
        Register register = number(spec(format, scale)
                .setOffset(Protos.data(Value.of(offset)))
                .setLowWordFirst(lowWordFirst)
                .setLowByteFirst(lowByteFirst));

        assertThat(register.encode(Value.of(value))).isEqualTo(words(hex));
        assertThat(register.decode(words(hex))).isEqualTo(Value.of(value));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    FLOAT32 | 1   |     | 21.3 | 21.300001          | true
    FLOAT32 | 1   |     | 21.3 | 21.301             | false
    FLOAT64 | 1   |     | 21.3 | 21.299999237060547 | true
    FLOAT32 | 1   | 0.5 | 21.3 | 21.8               | true
    UINT16  | 0.1 |     | 42.5 | 42.4               | false
    UINT16  | 0.1 |     | 42.5 | 42.3               | false
    UINT16  | 0.1 | 0   | 42.5 | 42.4               | false
    UINT16  | 1   |     | 1151 | 1150               | false
    UINT16  | 1   | 2   | 80   | 78                 | true
    UINT16  | 1   | 2   | 80   | 77                 | false
    """)
    void aReadingShowsACommandWithinItsToleranceOrLastPlace(
            Format format,
            BigDecimal scale,
            BigDecimal tolerance,
            BigDecimal commanded,
            BigDecimal read,
            boolean shows) {
        RegisterSpec.Builder spec = spec(format, scale);
        if (tolerance != null) {
            spec.setTolerance(Protos.data(Value.of(tolerance)));
        }
        Register register = number(spec);

        assertThat(register.shows(register.encode(Value.of(read)), Value.of(commanded)))
                .isEqualTo(shows);
    }

    @Test
    void aCoilIsReadBackFromItsBitOfAStatusWord() {
        RegisterSpec.Builder spec = spec(Format.BIT, BigDecimal.ONE).setTable(Table.COIL);
        spec.getFeedbackBuilder().setTable(Table.INPUT).setAddress(7).setBit(2);
        Register run = new Register(spec.build(), true, null, null);

        assertThat(run.readBack()).extracting(Register::address).isEqualTo(7);
        assertThat(run.shows(words("0004"), Value.of(true))).isTrue();
        assertThat(run.shows(words("fffb"), Value.of(true))).isFalse();
    }

    @Test
    void aWriteOnlyRegisterIsNotReadBack() {
        assertThat(number(spec(Format.UINT16, BigDecimal.ONE).setWriteOnly(true))
                        .readBack())
                .isNull();
    }

    private static RegisterSpec.Builder spec(Format format, BigDecimal scale) {
        return RegisterSpec.newBuilder().setFormat(format).setScale(Protos.data(Value.of(scale)));
    }

    private static Register number(RegisterSpec.Builder spec) {
        return new Register(spec.build(), false, null, null);
    }

    private static List<Integer> words(String hex) {
        return Arrays.stream(hex.split(" "))
                .map(word -> Integer.parseInt(word, 16))
                .toList();
    }
}
