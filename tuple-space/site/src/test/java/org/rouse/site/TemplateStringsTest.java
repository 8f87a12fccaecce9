package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.rouse.rules.RuleText;

class TemplateStringsTest {
    private static final String RULE = """
            rule note for z in h/*
            when; rd {z}/temp ("celsius", ?t > 24); none h/state (!= "{z}/x")
            do; rd h/state (?who, "{z}"); if ?who != "{z}"; set h/state ("{z}", ?t); alarm "too warm in {z}, {z}"; end
            """;

    @Test
    void aTemplateGivesTheRuleThatWouldBeWrittenByHand() {
        Site site = load(RULE);
        Site byHand = load(RULE.replace(" for z in h/*", "").replace("{z}", "h/lab"));

        assertThat(RuleText.print(site.rules().get(0).lines()))
                .isEqualTo(RuleText.print(byHand.rules().get(0).lines()));
    }

    @Test
    void eachBagOfATemplateStartsWithItsOwnName() {
        Site site = load("bag {d}-log for device d in h/lab/damper-* holds (\"of {d}\", 1)");

        assertThat(site.bags())
                .flatExtracting(StoreBag::holds)
                .extracting(Object::toString)
                .containsExactly(
                        "(\"of h/lab/damper-a\", 1)", "(\"of h/lab/damper-b\", 1)", "(\"of h/lab/damper-c\", 1)");
    }

    @Test
    void otherBracesStayAndAMisspeltVariableIsPointedOut() {
        Site site = load(RULE.replace("too warm in {z}, {z}", "{{z}} {zone} {1, 2} {"));

        assertThat(RuleText.print(site.rules().get(0))).contains("{h/lab} {zone} {1, 2} {");
        assertThat(SmallSite.warnings(site))
                .filteredOn(warning -> warning.contains("stays in its string"))
                .singleElement()
                .asString()
                .contains("a.rules:4", "{zone}");
    }

    @Test
    void aStringThatGrowsPastItsLimitIsAMistake() {
        assertThatThrownBy(() -> load(RULE.replace("{z}, {z}", "{z}".repeat(1_000))))
                .isInstanceOf(SiteMistakes.class)
                .hasMessageContaining("more than 4096 bytes");
    }

    private static Site load(String rules) {
        return SiteLoader.load(SmallSite.files(rules));
    }
}
