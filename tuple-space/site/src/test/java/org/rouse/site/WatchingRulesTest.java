package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class WatchingRulesTest {
    private static final String HOLD = "hold h/lab/damper-a (\"position\", 10)";
    private static final String RELEASE = "release h/lab/damper-a (\"position\")";

    @Test
    void aRuleThatOnlyWatchesChangesNoOtherRule() {
        for (String live : List.of(rule("auto", RELEASE), rule("stop", HOLD) + rule("auto", RELEASE))) {
            List<Rule> alone = SiteLoader.load(SmallSite.files(live)).rules();
            for (String line : List.of(HOLD, HOLD + " for 5s", HOLD + " as night", RELEASE)) {
                assertThat(SiteLoader.load(SmallSite.files(watching(line) + live))
                                .rules())
                        .filteredOn(rule -> !rule.watchOnly())
                        .as(line)
                        .isEqualTo(alone);
            }
        }
    }

    @Test
    void aReleaseMayNameAnOwnerThatOnlyWatchesSoFar() {
        Site site = SiteLoader.load(SmallSite.files(watching(HOLD) + rule("auto", RELEASE + " as trial")));

        assertThat(RuleText.print(site.rules().get(1))).contains("as trial");
    }

    private static String watching(String line) {
        return rule("trial; watch only", line);
    }

    private static String rule(String name, String line) {
        return "rule " + name + "; when; rd h/lab/temp (\"celsius\", > 24); do; " + line + "; end\n";
    }
}
