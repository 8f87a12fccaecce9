package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test's gateway, like one whose radio is dead, never says that a device is silent. */
class DeadRadioTest {
    @ParameterizedTest
    @CsvSource({"a, 5s", "b, 5s", "b, 500ms", "b, 25s"})
    void aRuleStopsWakingItsOtherDevicesAndIsBackWithinTenSeconds(String building, String deadline) {
        String fan = building + "/fan";
        TestCampus campus = new TestCampus("rule r; deadline " + deadline
                + "; when; rd a/co2 (\"v\", > 10); do; put a/lamp (\"v\", 1); put " + fan + " (\"v\", 1); end");
        campus.gateway(building).mute.add(fan);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(60_000);
        campus.gateway("a").told.clear();
        campus.pass(240_000);
        assertThat(campus.gateway("a").told).doesNotContain("prepare a/lamp");

        campus.gateway(building).mute.clear();
        campus.pass(10_000);
        assertThat(campus.tuples(fan)).containsExactly("(\"v\", 1)");
    }
}
