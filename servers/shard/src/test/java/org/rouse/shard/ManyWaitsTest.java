package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;

/** Thousands of waiting stages keep no leader from its {@code safety} work. */
class ManyWaitsTest {
    private static final int WAITS = 1_500;

    private final TestCampus campus = new TestCampus();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noTaskReviewsThemAll(boolean failsOver) {
        campus.gateway("a").sample("a/co2", 1);
        begin("put a/count (1); then when rd a/co2 (\"v\", > 5) within 1h; put a/store (1)");
        campus.usAClockRead = 200;
        if (failsOver) {
            campus.loop().execute(campus.log("a")::electAnother);
        } else {
            campus.gateway("a").sample("a/co2", 2);
        }
        campus.pass(2_000);

        assertThat(campus.longestTaskUs).isLessThan(150_000);
        campus.usAClockRead = 0;
        List<ShardReply> reply = campus.submit("stop", "put a/fan (\"v\", 0)", Urgency.SAFETY);
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(20_000);
        assertThat(decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.decisions.stream()
                        .filter(each -> each.hasFollows() && each.getOutcome() == Outcome.COMMITTED)
                        .count())
                .isEqualTo(WAITS);
    }

    @Test
    void theyShareAFewAlarms() {
        campus.gateway("a").asleep.add("a/fan");
        for (int count = 0; count < 30; count++) {
            campus.submit("put a/fan (\"v\", 1); then; put a/store (1)");
        }
        campus.pass(20_000);

        assertThat(campus.alarms("a")).filteredOn("waiting a/store"::equals).hasSize(21);
    }

    private void begin(String lines) {
        for (int count = 1; count <= WAITS; count++) {
            campus.submit(lines);
            campus.pass(count % 100 == 0 ? 100 : 0);
        }
        campus.pass(3_000);
    }
}
