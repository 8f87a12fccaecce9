package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class BuildingTableTest {
    private static Site load(String buildings) {
        return load(buildings, "");
    }

    private static Site load(String buildings, String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nward/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\nward/fan,ward/gw,5,yes\nannex/fan,ward/gw,5,yes\n",
                "points.csv",
                "device,point,role,type,initial\nward/fan,v,actuator,number,0\nannex/fan,v,actuator,number,0\n",
                "rules/all.rules",
                "bag annex/notes\n" + rules,
                "Buildings.csv",
                buildings)));
    }

    @Test
    void aSpreadsheetsSpellingsOfOneSiteAreOneSite() {
        Site site = load("\uFEFFBuilding;Site;Replicas\r\nward;St  Mary;3,0\r\n;;\r\nannex; st mary ;\r\n");

        assertThat(site.residences())
                .isEqualTo(Map.of("ward", new Residence("St Mary", 3), "annex", new Residence("St Mary", 0)));
        assertThat(site.warnings()).isEmpty();
    }

    @Test
    void aListOfBuildingsThatSaysNothingOfSitesChangesNothing() {
        assertThat(load("building,street\nward,High St\nlaundry,Low St\n").residences())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "wart,north,|did you mean ward?",
                "ward,north,2|is not 3 or 5",
                "annex,south,|is also on line 2",
                "ward,-,|is no name"
            })
    void aWrongRowIsReportedWithItsLine(String row, String why) {
        assertThatThrownBy(() -> load("building,site,replicas\nannex,north,\n" + row))
                .hasMessageContainingAll("buildings.csv:3", why);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "|put annex/notes (1)|true",
                "priority safety|put annex/notes (1)|true",
                "|put annex/fan (\"v\", 1)|false",
                "|get annex/notes (1)|false",
                "|set annex/notes (1, 1)|false",
                "across sites|put annex/fan (\"v\", 1)|true",
                "across sites; priority safety|put annex/notes (1)|false"
            })
    void aRuleLocksAtTwoSitesOnlyIfItSaysSoAndIsNotForSafety(@Nullable String options, String line, boolean accepted) {
        String rule =
                "rule r\n" + Objects.toString(options, "") + "\nwhen; rd ward/fan (\"v\", 5); do; " + line + "; end";

        assertThat(load("building,site\nward,north\nannex,north", rule).rules()).hasSize(1);
        if (accepted) {
            Rule read = load("building,site\nward,north", rule).rules().get(0);
            assertThat(RuleText.parseRule(RuleText.print(read))).isEqualTo(read);
        } else {
            assertThatThrownBy(() -> load("building,site\nward,north", rule))
                    .hasMessageContainingAll("rules/all.rules:2", "would lock at two sites");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "|put annex/wanted (\"value\", 3 + 4)|",
                "|put annex/wanted (\"value\", 70)|outside its range",
                "|put annex/wanted (\"value\", ?v)|could not refuse",
                "|put annex/notes (1); then; put annex/wanted (\"value\", ?v)|could not refuse",
                "|put annex/hours (\"hours\", ?v)|could not refuse",
                "priority safety|put annex/wanted (\"value\", ?v + 1)|could not refuse",
                "across sites|put annex/wanted (\"value\", ?v)|"
            })
    void aRuleSendsASettingAtAnotherSiteOnlyAnOrderThatIsKnownToBeSound(
            @Nullable String options, String line, @Nullable String objection) {
        String rule =
                "setpoint annex/wanted holds 5 in 0..9 \"\"\nschedule annex/hours holds \"mon-fri 07:00-19:00\"\nrule r\n"
                        + Objects.toString(options, "") + "\nwhen; rd ward/fan (\"v\", ?v); do; " + line + "; end";

        if (objection == null) {
            assertThat(load("building,site\nward,north", rule).rules()).hasSize(1);
        } else {
            assertThatThrownBy(() -> load("building,site\nward,north", rule)).hasMessageContaining(objection);
        }
    }

    @Test
    void aGatewayThatSpansTwoSitesDrawsAWarning() {
        assertThat(load("building,site\nward,north\n").warnings())
                .singleElement()
                .asString()
                .contains("share the gateway ward/gw");
    }
}
