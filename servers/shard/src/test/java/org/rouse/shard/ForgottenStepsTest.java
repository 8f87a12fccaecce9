package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;

/** A late reading meets more changes of another line than a rule keeps. */
class ForgottenStepsTest {
    @Test
    void aRecordForForgottenMatchesGivesTheirTime() {
        TestCampus campus =
                new TestCampus("rule both; when; rd a/co2 (\"v\", 1); rd a/store (1); do; put a/fan (\"v\", 1); end");
        long beginMs = campus.clock.nowUs() / 1000;
        campus.pass(10_000);
        for (int change = 0; change < 600; change++) {
            campus.submit(change % 2 == 0 ? "put a/store (1)" : "get a/store (1)");
            campus.pass(100);
        }
        long ageMs = campus.clock.nowUs() / 1000 - beginMs;
        campus.gateway("a").lateSample("a/co2", 1, ageMs - 5_000);
        campus.gateway("a").lateSample("a/co2", 0, 0);
        campus.pass(60_000);

        assertThat(campus.decisions)
                .filteredOn(Decision::getMayHaveMissed)
                .singleElement()
                .extracting(Decision::getDetail)
                .asString()
                .endsWith("how often it matched from 1970-01-01T00:00:05Z until 1970-01-01T00:00:20Z");
    }
}
