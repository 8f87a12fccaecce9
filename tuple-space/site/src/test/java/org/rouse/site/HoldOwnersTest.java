package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;

class HoldOwnersTest {
    private static final String HOLD = "hold b1/a/fan (\"speed\", 0)";
    private static final String RELEASE = "release b1/a/fan (\"speed\")";
    private static final String SHARED = rule("smoke", "safety", HOLD) + rule("frost", "safety", HOLD);

    @Test
    void aReleaseIsForItsOwnRulesHoldOrTheOnlyOneOrAClients() {
        assertThat(owners(rule("smoke", "safety", HOLD) + rule("clear", "safety", RELEASE)))
                .containsExactly("smoke", "smoke");
        assertThat(owners(rule("smoke", "safety", HOLD) + rule("flap", "safety", HOLD + ";" + RELEASE)))
                .containsExactly("smoke", "flap", "flap");
        assertThat(owners(rule("tidy", "manual", RELEASE))).containsExactly("client");
    }

    @Test
    void aReleaseThatCouldEndTwoHoldsIsAMistakeUntilItSaysWhose() {
        assertThatThrownBy(() -> owners(SHARED + rule("thaw", "safety", RELEASE)))
                .hasMessageContaining("rules/a.rules:3: this release could end the hold of frost or of smoke");
        assertThat(owners(SHARED + rule("thaw", "safety", RELEASE + " as frost")))
                .containsExactly("smoke", "frost", "frost");
    }

    @Test
    void aStoredSiteThatIsAmbiguousKeepsTheMeaningThatItHad() {
        Site site = SiteLoader.loadStored(files(SHARED + rule("thaw", "safety", RELEASE)));

        assertThat(owners(site)).containsExactly("", "", "");
        assertThat(site.warnings()).anyMatch(warning -> warning.cause().contains("could end"));
    }

    @Test
    void aHoldThatOnlyAnotherPriorityReleasesIsAMistake() {
        assertThatThrownBy(() -> owners(rule("smoke", "safety", HOLD) + rule("clear", "normal", RELEASE)))
                .hasMessageContaining("at the priority normal, so it cannot end the safety hold of smoke");
        assertThatThrownBy(() -> owners(rule("smoke", "safety", HOLD) + rule("clear", "normal", RELEASE + " as smoke")))
                .hasMessageContaining("no rule holds speed of b1/a/fan at the priority normal as smoke");
    }

    @Test
    void anOwnerMayHoldPlaceholdersAndRulesMayShareOne() {
        assertThat(owners(rule("smoke for z in b1/*", "safety", HOLD + " as fire:{z} for 5m")
                        + rule("heat", "safety", HOLD + " for 1h as fire:b1/a")
                        + rule("clear", "safety", RELEASE)))
                .containsOnly("fire:b1/a");
    }

    @Test
    void rulesAndClientsCannotHoldUnderEachOthersNames() {
        assertThatThrownBy(() -> owners(rule("smoke", "safety", HOLD + " as client")))
                .hasMessageContaining("kept for clients");
        assertThatThrownBy(() -> RuleText.parseLines(HOLD + " as smoke")).hasMessageContaining("as client:smoke");
    }

    private static String rule(String name, String priority, String action) {
        return "rule %s; priority %s; when; rd b1/a/fan (\"speed\", 1); do; %s; end\n"
                .formatted(name, priority, action);
    }

    private static List<String> owners(String rules) {
        return owners(SiteLoader.load(files(rules)));
    }

    private static List<String> owners(Site site) {
        return site.rules().stream()
                .flatMap(rule -> rule.actions().stream())
                .map(line -> ((Line.Put) line).owner())
                .toList();
    }

    private static SiteFiles files(String rules) {
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\nb1/gw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand\nb1/a/fan,b1/gw,5,yes\n",
                SiteFiles.POINTS,
                "device,point,role,type,initial\nb1/a/fan,speed,actuator,number,0\n",
                "rules/a.rules",
                rules));
    }
}
