package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private static final Table TABLE =
            new Table("t.csv", List.of("device", "wake_period_s", "on_demand"), List.of("allowance_ua"));

    private final List<String> seen = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "device,wake_period_s,on_demand\na,0.5,yes\nb,20,no\n",
                "\uFEFF\"device\",wake_period_s,on_demand\r\na,0.5,TRUE\r\nb,20,FALSE",
                "device,wake_period_s,on_demand\ra,.5,Y\rb,2E+01,N\r",
                "sep=;\nDevice;Wake period (s);On demand\na;0,5;WAHR\nb;20,00;FALSCH\n",
                "device,wake_period_s,on_demand\na,\"0,5\",DOĞRU\nb,20,YANLIŞ\n",
                "device,wake_period_s,on_demand\na,\"0,5\",ИСТИНА\nb,20,EPÄTOSI\n",
                "device\twake_period_s\ton_demand\na\t0.50\t1\nb\t20\t0\n",
                "Devices of \"B1\", 2026\n,,\n\nOn-Demand , DEVICE,wake_period_s,,\n Yes ,a\u00A0, \"0,5\",,\n,,,,\n\nno,b,20\n",
            })
    void tablesSavedInOtherWaysReadAlike(String text) {
        assertThat(read(text)).containsExactly("1 a 0.5 true", "2 b 20 false");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            , | 5.000        | write 5000 if it is a whole number, or 5.0000
            , | 1.2340       | a 1.234
            , | "1,234"      | two ways
            ; | 1.234        | two ways
            ; | 10,000       | write 10000 if it is a whole number, or 10,0000
            ; | 0,125        | a 0.125
            ; | 1.000.000    | a 1000000
            ; | 1.234,5      | a 1234.5
            , | "1,234.5"    | a 1234.5
            ; | 1 000        | a 1000
            ; | 1'000.5      | a 1000.5
            ; | −20          | a -20
            , | 15%          | not a number
            , | 1.2.3        | not a number
            , | #REF!        | not a number
            , | 1e999        | more than 20 digits
            , | 0,5          | beyond the last heading
            """)
    void aNumberIsReadOnlyIfItHasOneMeaning(String delimiter, String cell, String result) {
        String header = String.join(delimiter, "device", "wake_period_s", "on_demand");
        assertThat(read(header + "\n" + String.join(delimiter, "a", cell, "yes")))
                .singleElement()
                .asString()
                .contains(result);
    }

    @Test
    void mistakesNameTheLineOfTheFileAndRowsCountOnlyData() {
        assertThat(
                        read(
                                "Title\ndevice,wake_period_s,on_demand,note\n\na,x,yes,\"two\nlines\"\nb,1,maybe\nc,1,no\n\"d,1"))
                .zipSatisfy(
                        List.of("t.csv:4: wake_period_s 'x'", "t.csv:6: on_demand", "3 c 1", "t.csv:8: a quoted cell"),
                        (told, start) -> assertThat(told).startsWith(start));
    }

    @Test
    void aHeaderThatIsWrongIsExplained() {
        assertThat(read("device;wake_perod_s;on_demand;Device\na;1;yes"))
                .containsExactly(
                        "t.csv:1: the header has no column wake_period_s; rename 'wake_perod_s' if that is the one",
                        "t.csv:1: the header has 'Device' twice; remove one");
    }

    @Test
    void aFileInAnotherEncodingIsRefusedWithTheCure(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("t.csv"), "device,wake_period_s", StandardCharsets.UTF_16);
        assertThat(TABLE.read(file, row -> seen.add("a row"), mistake -> seen.add(mistake.cause())))
                .isFalse();
        assertThat(seen).singleElement().asString().contains("save it as UTF-8");
    }

    private List<String> read(String text) {
        TABLE.read(
                new StringReader(text),
                row -> seen.add(row.number() + " " + row.text("device") + " "
                        + row.value("wake_period_s", Point.Type.NUMBER) + " " + row.truth("on_demand")),
                mistake -> seen.add(mistake.toString()));
        return seen;
    }
}
