package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule may write to a bag that its {@code when} reads, and yet not set itself off. */
class FalseLoopTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rd a/store ("mode", 1)  | set a/store ("last", ?p)
            rd b/store ("mode", 1)  | set b/store ("last", ?p)
            rd a/store ("mode", _)  | set a/store ("mode", ?p)
            rd a/store ("mode", _)  | put a/store ("mode", ?p)
            rd a/store ("mode", ?m) | set a/store ("mode", ?m)
            none a/store ("off")    | set a/store ("last", ?p)
            """)
    void aRuleThatKeepsANoteFollowsEveryReading(String line, String note) {
        TestCampus campus = new TestCampus(
                "rule r; when; rd a/co2 (\"v\", ?p > 0); " + line + "; do; put a/fan (\"v\", ?p); " + note + "; end");
        campus.submit("put a/store (\"mode\", 1); put b/store (\"mode\", 1)");
        campus.pass(1_000);
        for (int reading = 1; reading <= 60; reading++) {
            campus.gateway("a").sample("a/co2", reading);
            campus.pass(300);
        }

        assertThat(campus.outcomes("r")).hasSize(60);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "do; put a/store (\"done\", ?n)",
                "get a/store (\"worker\"); do; put a/store (\"worker\")",
                "none a/store (\"stop\"); do; put a/store (\"done\", ?n)"
            })
    void aRuleThatPutsSomethingElseIntoItsQueueWorksThroughIt(String rest) {
        TestCampus campus = new TestCampus("rule r; when; get a/store (\"job\", ?n); " + rest + "; end");
        campus.submit("put a/store (\"worker\");" + "put a/store (\"job\", 1);".repeat(100));
        campus.pass(1_000);

        assertThat(campus.outcomes("r")).hasSize(100);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd a/count (\"n\", ?n < 500); do; set a/count (\"n\", ?n + 1)",
                "rd a/tokens (_); rd b/count (\"n\", ?n < 500); do; set b/count (\"n\", ?n + 1)",
                "rd a/lamp (\"v\", ?n < 500); do; put a/lamp (\"v\", ?n + 1)",
                "rd a/tokens (_); rd b/lamp (\"v\", ?n < 500); do; put b/lamp (\"v\", ?n + 1)"
            })
    void aRuleThatChangesTheValueThatItFollowsIsStillALoop(String lines) {
        TestCampus campus = new TestCampus("rule r; when; " + lines + "; end");
        campus.pass(10_000);

        assertThat(campus.alarms("a")).containsExactly("throttled r");
    }

    @Test
    void twoRulesOfWhichOneHasAVariableTwiceInALineAreStillALoop() {
        // The count ends it, so that the test ends if nothing slows it.
        TestCampus campus = new TestCampus(
                "rule part; when; rd a/store (\"pair\", ?n, ?n); do; set a/store (\"pair\", 1, 2); end",
                "rule join; when; rd a/store (\"pair\", 1, 2); do; get a/count (\"n\", ?c < 500);"
                        + " put a/count (\"n\", ?c + 1); set a/store (\"pair\", 1, 1); end");
        campus.submit("put a/store (\"pair\", 1, 1)");
        campus.pass(10_000);

        assertThat(campus.outcomes("part")).hasSizeBetween(17, 40);
    }
}
