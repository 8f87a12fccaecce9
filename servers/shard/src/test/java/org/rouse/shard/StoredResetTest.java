package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;

/** A {@code safety} rule from before 0.5.0, which says nothing of early events. */
class StoredResetTest {
    private static final String RESET =
            "rule reset; priority safety; when; get a/reader (\"v\", _); rd a/co2 (\"v\", 0); do; put a/fan (\"v\", 1); end";

    @Test
    void itDiscardsAnEarlyPressWithAnAlarmThatSaysWhatToWrite() {
        TestCampus campus = pressedDuringSmoke(RESET, 6);

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 0)");
        assertThat(campus.decisions).extracting(Decision::getReason).containsOnlyOnce(Reason.DISCARDED);
        assertThat(campus.status("a").getAlarmsList())
                .anyMatch(alarm ->
                        alarm.getKind().equals("missed") && alarm.getText().contains("write 'discard early events'"));
    }

    @Test
    void itKeepsThePressUntilTheUpgradeIsOver() {
        assertThat(pressedDuringSmoke(RESET, 5).outcomes("reset")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void aRuleThatOnlyWatchesWouldNotHaveActedOnIt() {
        TestCampus campus = pressedDuringSmoke(RESET.replace("when", "watch only; when"), 6);
        List<Outcome> early = campus.outcomes("reset");
        campus.gateway("a").sample("a/reader", 2);
        campus.pass(2_000);

        assertThat(early).isEmpty();
        assertThat(campus.outcomes("reset")).hasSize(1);
    }

    private static TestCampus pressedDuringSmoke(String rule, int clusterVersion) {
        TestCampus campus = new TestCampus(1_800_000_000_000_000L, 0, clusterVersion, rule);
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        campus.gateway("a").sample("a/reader", 1);
        campus.pass(1_000);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(2_000);
        return campus;
    }
}
