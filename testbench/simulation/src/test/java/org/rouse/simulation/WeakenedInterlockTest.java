package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.site.SiteFiles;

class WeakenedInterlockTest {
    private static final String POINTS = """
            b1/pump-1,speed,actuator,number,100,0,
            b1/pump-1,mode,actuator,number,100,0,
            b1/pump-2,speed,actuator,number,100,0,
            b1/pump-2,mode,actuator,number,100,0,
            b1/valve,open,actuator,number,100,0,
            """;
    private static final String RULES = """
            rule flood; priority safety; when; rd b1/notes (1); do; put b1/pump-* ("speed", 50); end
            never dry; any b1/pump-* ("speed", > 10); b1/valve ("open", < 20); binds flood; end
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            never.*                    | ''                | pump-2
            never.*                    | ''                | valve
            any b1/pump-.              | b1/pump-1         | none
            > 10                       | > 10.5            | none
            < 20                       | in 1..20          | none
            speed", >                  | mode", >          | none
            binds                      | exempt            | none
            ; binds | ; b1/pump-1 ("mode", 1); binds       | none
            """)
    void anEditThatGuardsAnOutputLessNeedsConsent(String from, String to, String outOfService) {
        EditedCampus site = new EditedCampus(POINTS, RULES);
        SiteFiles edited = files(RULES.replaceAll(from, to), outOfService);

        assertThatThrownBy(() -> site.await(site.apply(edited, false))).hasMessageContaining("--disarm dry");
        assertThat(site.await(site.apply(edited, true)).version()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dry                        | wet               | pump-2
            > 10                       | > 0               | none
            > 10                       | in 10..100        | none
            dry; any b1/pump-.(.*)     | a; b1/pump-1$1; never b; b1/pump-2$1 | none
            """)
    void anEditThatGuardsEveryOutputInServiceAsWellNeedsNone(String from, String to, String outOfService) {
        EditedCampus site = new EditedCampus(POINTS, RULES);

        assertThat(site.await(site.apply(files(RULES.replaceAll(from, to), outOfService), false))
                        .version())
                .isEqualTo(2);
    }

    @Test
    void anExemptionAndAnOutputMayBeRenamed() {
        String rules = RULES.replace("binds", "exempt");
        EditedCampus site = new EditedCampus(POINTS, rules);
        SiteFiles renamed = EditedCampus.files(
                POINTS.replace("valve", "gate"),
                rules.replace("valve", "gate").replace("flood", "drain"),
                Map.of("b1/gate", "b1/valve"));

        assertThat(site.await(site.apply(renamed, false)).version()).isEqualTo(2);
    }

    private static SiteFiles files(String rules, String outOfService) {
        Map<String, String> files =
                new HashMap<>(EditedCampus.files(POINTS, rules, Map.of()).files());
        files.computeIfPresent("devices.csv", (name, table) -> table.lines()
                .map(row -> row
                        + (row.startsWith("device")
                                ? ",out_of_service\n"
                                : row.contains(outOfService) ? ",yes\n" : ",\n"))
                .collect(Collectors.joining()));
        return SiteFiles.of(files);
    }
}
