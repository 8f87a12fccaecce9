package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FarLocksTest {
    private static final String FAR = "get k/asks (_); rd h/lab/temp (\"occupied\", true)";

    @Test
    void aRuleOfAnotherBuildingThatLocksASafetyRulesSensorIsPointedOut() {
        assertThat(warnings("safety", FAR))
                .singleElement()
                .asString()
                .contains("other runs in k and locks h/lab/temp, which the safety rule purge reads");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "normal | " + FAR,
                "safety | rd h/lab/temp (\"occupied\", true); get k/asks (_)",
                "safety | get k/asks (_); rd h/state (_)"
            })
    void aLesserReaderARuleOfTheSameBuildingOrAStoreBagIsNot(String priority, String when) {
        assertThat(warnings(priority, when)).isEmpty();
    }

    private static List<String> warnings(String priority, String when) {
        String rules = "bag k/asks\nbag k/done\nrule other; when; " + when + "; do; put k/done (1); end\n"
                + "rule purge; priority " + priority
                + "; when; rd h/lab/temp (\"celsius\", > 60); do; put h/state (1); end\n";
        return SmallSite.warnings(SiteLoader.load(SmallSite.files(rules))).stream()
                .filter(warning -> warning.contains("loses its majority"))
                .toList();
    }
}
