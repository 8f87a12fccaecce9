package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class PointLabelsTest {
    private static final String WARM = """
            rule warm for device v in h/vav-* %s
            when
              rd {v} (class = "Zone_Temp", ?t > 76)
            do
              put {v} (class = "Damper", ?t)
            end
            """;

    @Test
    void eachDeviceGetsItsOwnPointsAndThoseLeftOutAreListed() {
        Site site = load(WARM.formatted("where has point class = \"Damper\" and kind = vav"));

        assertThat(site.rules()).extracting(Rule::name).containsExactly("warm:h/vav-1", "warm:h/vav-2");
        assertThat(RuleText.print(site.rules().get(1).lines()))
                .isEqualTo("rd h/vav-2 (\"RM2_T\", ?t > 76)\nput h/vav-2 (\"RM2_D\", ?t)\n");
        assertThat(SmallSite.warnings(site))
                .anyMatch(warning -> warning.endsWith("left out, since no point has class = \"Damper\" in h/vav-3"))
                .anyMatch(warning -> warning.endsWith("several points have class = \"Damper\" in h/vav-4 [D1, D2]"))
                .noneMatch(warning -> warning.contains("vav-5"));
        assertThat(site.speaksOfPointsLabels()).isTrue();
    }

    @Test
    void aDeviceThatALineCannotDoWithoutIsAMistake() {
        assertThatThrownBy(() -> load(WARM.formatted("")))
                .hasMessageContaining("no point has class = \"Damper\" in h/vav-3, h/vav-5; mend points.csv")
                .hasMessageContaining("several points have class = \"Damper\" in h/vav-4");
    }

    @Test
    void globsHoldsAndInterlocksTakeLabelsToo() {
        Site site = load("""
                rule smoke
                when
                  rd h/vav-3 ("T", > 90)
                do
                  hold h/vav-* (Class="damper", 0) where has point class = "Damper"
                  then
                  release h/vav-1 (class = "Damper")
                end
                rule bare for device v in h/* where lacks point class = "Damper"
                when
                  rd {v} (class = "Zone_Temp", > 99)
                do
                  alarm "hot"
                end
                never both
                  h/vav-1 (class = "Damper", > 50)
                  h/vav-2 (class = "Damper", > 50)
                end
                """);

        assertThat(RuleText.print(site.rules().get(0)))
                .contains("hold h/vav-1 (\"RM1_D\", 0)", "hold h/vav-2 (\"RM2_D\", 0)", "release h/vav-1 (\"RM1_D\")")
                .doesNotContain("vav-4");
        assertThat(site.rules()).extracting(Rule::name).containsExactly("smoke", "bare:h/vav-3", "bare:h/vav-5");
        assertThat(site.interlocks().get(0).terms())
                .extracting(term -> term.point())
                .containsExactly("RM1_D", "RM2_D");
    }

    @Test
    void eachSensorOfAProofMayBeNamedByALabel() {
        Site site = load("""
                rule cool
                when
                  rd h/vav-3 ("T", > 90)
                do
                  put h/vav-1 (class = "Damper", 100)
                  then when rd all h/vav-* (class = "Zone_Temp", < 80) and rd h/vav-3 ("T", < 70) within 5m
                  put h/vav-1 (class = "Damper", 20)
                end
                """);

        assertThat(RuleText.print(site.rules().get(0)))
                .contains("rd h/vav-1 (\"RM1_T\", < 80)", "rd h/vav-2 (\"RM2_T\", < 80)", "rd h/vav-3 (\"T\", < 70)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            put h/vav-1 (clas = "Damper", 1)                         | has no label column 'clas'
            put h/store (class = "Damper", 1)                        | h/store is no device
            put h/store (1, (class = "Damper"))                      | only a line's own point
            put h/store (max of h/vav-* (class = "Zone_Temp"))       | only a line's own point
            put h/vav-* ("D", 1) where has point class != "Damper"   | write lacks point
            """)
    void aMistakeIsNamed(String line, String cause) {
        assertThatThrownBy(() -> load("bag h/store\nrule r\nwhen\nrd h/vav-3 (\"T\", > 1)\ndo\n" + line + "\nend"))
                .hasMessageContaining(cause);
    }

    @Test
    void aClientNeedsTheNameAndAComparisonInBracketsIsNoLabel() {
        assertThatThrownBy(() -> RuleText.parseLines("put h/vav-1 (class = \"Damper\", 1)"))
                .hasMessageContaining("only a site's rules");
        assertThat(RuleText.speaksOfPointsLabels(
                        "rule r; when; rd h/a (?x); do; put h/b ((true = \"x\")); end # (a = \"b\""))
                .isFalse();
    }

    private static Site load(String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "site.yaml", "time_zone: UTC\n",
                "gateways.csv", "gateway\ngw\n",
                "devices.csv", """
                device,gateway,wake_period_s,on_demand,kind
                h/vav-1,gw,5,yes,vav
                h/vav-2,gw,5,yes,vav
                h/vav-3,gw,5,yes,vav
                h/vav-4,gw,5,yes,vav
                h/vav-5,gw,5,yes,cav
                """,
                "points.csv", """
                device,point,role,type,initial,class
                h/vav-1,RM1_T,sensor,number,,Zone_Temp
                h/vav-1,RM1_D,actuator,number,0,Command | Damper
                h/vav-2,RM2_D,actuator,number,0,Damper
                h/vav-2,RM2_T,sensor,number,,zone temp
                h/vav-3,T,sensor,number,,Zone_Temp
                h/vav-4,T,sensor,number,,Zone_Temp
                h/vav-4,D1,actuator,number,0,Damper
                h/vav-4,D2,actuator,number,0,Damper
                h/vav-5,T,sensor,number,,Zone_Temp
                """,
                "rules/a.rules", rules)));
    }
}
