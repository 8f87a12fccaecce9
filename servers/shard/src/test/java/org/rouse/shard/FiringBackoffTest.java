package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Vote;

class FiringBackoffTest {
    private static final String FOLLOW = "rule r; when; rd a/co2 (\"v\", > 10); do; put a/fan (\"v\", 1); end";

    @ParameterizedTest
    @ValueSource(ints = {61, 75, 100, 190, 600})
    void aDoorServesItsNextBadgeWithinTenSecondsOfAnOutagesEnd(int outageS) {
        TestCampus campus = new TestCampus(
                "rule r; deadline 25s; when; get a/reader (\"v\", ?id); do; put a/lamp (\"v\", ?id); end");
        campus.gateway("a").mute.add("a/lamp");
        for (int second = 0; second < outageS; second++) {
            campus.gateway("a").sample("a/reader", second);
            campus.pass(1_000);
        }
        campus.gateway("a").mute.clear();
        campus.gateway("a").sample("a/reader", 1_000);
        campus.pass(10_000);

        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 1000)");
    }

    @Test
    void aRuleThatHasFailedForAnHourIsBackWithinTenSeconds() {
        TestCampus campus = new TestCampus(FOLLOW);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(3_600_000);
        for (int seen = campus.decisions.size(); campus.decisions.size() == seen; ) {
            campus.pass(100);
        }
        campus.gateway("a").mute.clear();
        campus.pass(10_000);

        assertThat(campus.outcomes("r")).endsWith(Outcome.COMMITTED);
    }

    /** Its home does not hear when that device changes its mind. */
    @Test
    void aRuleThatAnotherBuildingsDeviceHasRefusedForMinutesIsBackWithinTenSeconds() {
        TestCampus campus = new TestCampus(FOLLOW.replace("a/fan", "b/fan"));
        TestGateway far = campus.gateway("b");
        far.mute.add("b/fan");
        campus.gateway("a").sample("a/co2", 11);
        while (campus.outcomes("r").size() < 15) {
            far.items.clear();
            campus.pass(100);
            far.items.stream()
                    .filter(ShardItem::hasPrepare)
                    .forEach(item -> far.vote(
                            "b/fan",
                            Vote.newBuilder()
                                    .setNumber(item.getPrepare().getNumber())
                                    .setAsk(item.getPrepare().getAsk())
                                    .setAnswer(Vote.Answer.NOK)));
        }
        assertThat(campus.decisions).extracting(Decision::getReason).containsOnly(Reason.NOK);
        far.mute.clear();
        campus.pass(10_000);

        assertThat(campus.outcomes("r")).endsWith(Outcome.COMMITTED);
    }

    @Test
    void aRuleThatKeptGivingWayOwesNoBatteryAnythingOnceItsRivalStops() {
        TestCampus campus = new TestCampus();
        campus.allowanceUa = 0.05;
        campus.install("rule r; when; rd a/co2 (\"v\", > 10); do; get a/count (\"n\", ?n); put a/count (\"n\", ?n);"
                + " put a/lamp (\"v\", ?n); if ?n >= 0; end");
        campus.pass(500);
        campus.gateway("a").delayMs = 150;
        campus.gateway("a").sample("a/co2", 11);
        for (int turn = 0; turn < 600; turn++) {
            campus.submit("k" + turn, "get a/count (\"n\", ?n); put a/count (\"n\", ?n + 1)", Urgency.SAFETY);
            campus.pass(100);
        }
        assertThat(campus.outcomes("r")).doesNotContain(Outcome.COMMITTED);

        campus.pass(10_000);

        assertThat(campus.outcomes("r")).endsWith(Outcome.COMMITTED);
    }

    @Test
    void attemptsThatRunOutOfTimeTogetherComeBackApartAndNotAtOnce() {
        TestCampus campus = new TestCampus(IntStream.range(0, 10)
                .mapToObj(index -> FOLLOW.replace("rule r", "rule r" + index))
                .toArray(String[]::new));
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(5_100);
        long failedUs = campus.decisions.get(0).getProposedUs();
        campus.gateway("a").mute.clear();
        campus.pass(5_000);

        List<Long> retriedUs = campus.decisions.stream()
                .filter(decision -> decision.getOutcome() == Outcome.COMMITTED)
                .map(Decision::getBegunUs)
                .toList();
        assertThat(retriedUs).hasSize(10).doesNotHaveDuplicates().allMatch(atUs -> atUs - failedUs > 1_000_000);
    }
}
