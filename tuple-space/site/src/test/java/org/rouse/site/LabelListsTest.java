package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;

class LabelListsTest {
    private static final String RULE = "rule r; when; rd h/lab/temp (\"celsius\", > 24); do; %s; end";
    private static final String PUT = "put h/lab/damper-* (\"position\", 1) where ";

    @Test
    void aDeviceHasEachOfTheValuesThatBarsSeparate() {
        assertThat(commanded(PUT + "kind = \"supply\"")).containsExactly("h/lab/damper-b", "h/lab/damper-c");
        assertThat(commanded(PUT + "kind = \"exhaust\"")).containsExactly("h/lab/damper-a", "h/lab/damper-b");
        assertThat(commanded(PUT + "kind != \"supply\"")).containsExactly("h/lab/damper-a");
    }

    @Test
    void aComparisonWithALabelAgreesWithWhere() {
        Site site = load("put h/state (label of h/lab/damper-b (\"kind\") = \"supply\")");

        assertThat(RuleText.print(site.rules().get(0))).contains("put h/state (true)");
    }

    @Test
    void valuesThatAnEarlierImportJoinedWithSpacesArePointedOut() {
        Site site = SiteLoader.load(SmallSite.files(
                RULE.formatted(PUT + "kind = \"supply\""),
                "b,gw,5,yes,exhaust",
                "b,gw,5,yes,exhaust supply",
                "kind",
                "brick_class"));

        assertThat(SmallSite.warnings(site)).singleElement().asString().contains("exhaust supply", "|");
    }

    private static List<String> commanded(String line) {
        return load(line).rules().get(0).actions().stream()
                .map(put -> ((Line.Put) put).bag())
                .toList();
    }

    private static Site load(String line) {
        return SiteLoader.load(
                SmallSite.files(RULE.formatted(line), "b,gw,5,yes,exhaust", "b,gw,5,yes,Exhaust | supply"));
    }
}
