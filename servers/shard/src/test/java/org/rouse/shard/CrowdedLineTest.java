package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

/** A reading fits a stored tuple for two seconds, and the shard hears of that only after the tuple has been taken. */
class CrowdedLineTest {
    @Test
    void aLateMatchAmongSixteenTuplesIsOnRecord() {
        assertThat(afterALateMatchAmong(16).outcomes("r")).hasSize(1);
    }

    @Test
    @KnownBug(name = "many-tuples-go-by-arrival", failsWith = "the records of the match")
    void aLateMatchAmongTwentyTuplesIsOnRecord() {
        assertThat(afterALateMatchAmong(20).outcomes("r"))
                .as("the records of the match")
                .hasSize(1);
    }

    private static TestCampus afterALateMatchAmong(int tuples) {
        TestCampus campus = new TestCampus(
                "rule r; priority safety; when; rd a/co2 (\"v\", ?x); rd a/store (?x); do; put a/lamp (\"v\", 1); end");
        campus.gateway("a").lateSample("a/co2", 0, 0);
        for (int tuple = 1; tuple <= tuples; tuple++) {
            campus.submit("put a/store (" + tuple + ")");
        }
        campus.pass(10_000);
        campus.submit("get a/store (5)");
        campus.pass(1_000);
        campus.gateway("a").lateSample("a/co2", 5, 5_000);
        campus.gateway("a").lateSample("a/co2", 0, 3_000);
        campus.pass(60_000);
        return campus;
    }
}
