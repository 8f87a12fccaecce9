package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.text.Normalizer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.Glob;
import org.rouse.rules.RuleText;

class SpellingTest {
    private static final String PURGE = """
            rule purge for lab in h/*
            when
              rd {lab}/temp ("celsius", ?t > 30)
            do
              put {lab}/damper-* ("position", ?t) where kind = "exhaust" and floor = 3
            end
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    b,gw,5,yes,exhaust,3 | b,gw,5,yes,Exhaust,3
    b,gw,5,yes,exhaust,3 | b,gw,5,yes,EXHAUST,03
    b,gw,5,yes,exhaust,3 | b,gw,5,yes,ｅｘｈａｕｓｔ,3.0
    b,gw,5,yes,exhaust,3 | b,gw,５,ｙｅｓ,exhaust.,3
    actuator,number      | Actuator,ｎｕｍｂｅｒ
    kind,floor           | KIND,Floor
    kind = "exhaust"     | Kind = Exhaust
    damper-b             | Damper-B
    damper-*             | DAMPER-*
    """)
    void noDamperDropsOutOfThePurgeForHowItWasTyped(String clean, String typed) {
        Site site = SiteLoader.load(SmallSite.files(PURGE, clean, typed));

        assertThat(site.warnings()).isEmpty();
        assertThat(purged(site)).map(String::toLowerCase).containsExactlyInAnyOrder("h/lab/damper-a", "h/lab/damper-b");
    }

    @Test
    void aLabelThatHasSinceBecomeASettingCanStillBeTested() {
        Site site = SiteLoader.load(SmallSite.files(PURGE, "kind", "Mains", "exhaust", "yes", "supply", "no"));

        assertThat(purged(site)).containsExactly("h/lab/damper-a", "h/lab/damper-b");
    }

    @Test
    void aClientsGlobIgnoresLetterCaseToo() {
        assertThat(new Glob("h/*/STRASSE-*").matches("h/İç/Straße-1")).isTrue();
        assertThat(new Glob("h/iç/*").matches("h/İÇ/fan")).isTrue();
    }

    @Test
    void aZoneWrittenInTwoWaysIsAMistake() {
        assertThatThrownBy(() -> SiteLoader.load(SmallSite.files("", "h/lab/damper-b", "h/Lab/damper-b")))
                .hasMessageContaining("devices.csv:5: h/Lab/damper-b differs from h/lab in letter case");
    }

    @Test
    void aMisspeltLabelIsPointedOut() {
        assertThat(SmallSite.warnings(
                        SiteLoader.load(SmallSite.files(PURGE, "b,gw,5,yes,exhaust", "b,gw,5,yes,exhuast"))))
                .singleElement()
                .asString()
                .contains("'exhuast' as its kind");
        assertThat(SmallSite.warnings(SiteLoader.load(SmallSite.files(PURGE, "kind = \"exhaust\"", "kind != suply"))))
                .singleElement()
                .asString()
                .contains("no device has 'suply'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"küche", "кухня", "厨房", "रसोई", "مطبخ", "주방", "𠮷野"})
    void namesAndVariablesAreInAnyScriptAndEitherUnicodeForm(String word) {
        String apart = Normalizer.normalize(word, Normalizer.Form.NFD);
        Site site = SiteLoader.load(SmallSite.files(
                PURGE,
                "h/lab/damper-b",
                "h/" + apart + "/damper-b",
                "h/lab",
                "h/" + word,
                "?t",
                "?" + apart,
                "lab",
                word,
                "kind",
                word));

        assertThat(purged(site)).containsExactly("h/" + word + "/damper-a", "h/" + word + "/damper-b");
        assertThat(RuleText.parseRule(RuleText.print(site.rules().get(0))))
                .isEqualTo(site.rules().get(0));
        assertThat(RuleText.print(RuleText.parseLines("put h/" + apart + " (\"" + apart + "\")")))
                .as("a client's string is data")
                .isEqualTo("put h/" + word + " (\"" + apart + "\")\n");
    }

    @Test
    void aLookAlikeLetterFromAnotherAlphabetIsRefused() {
        assertThatThrownBy(() -> SiteLoader.load(SmallSite.files(PURGE, "damper-b", "d\u0430mper-b")))
                .hasMessageContaining("Latin and Cyrillic");
    }

    private static List<String> purged(Site site) {
        return site.rules().get(0).actions().stream()
                .map(line -> String.valueOf(line.bag()))
                .toList();
    }
}
