package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** A line that reads an actuator is not met while a hold keeps the output where it would not be: rd-passes-a-held-output. */
class HeldReadTest {
    private TestCampus campus = new TestCampus();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    rd a/fan ('v', >= 30)                        | 0  | ABORTED
                    rd a/fan ('v', >= 30)                        | 80 | COMMITTED
                    rd a/fan ('v', >= 30) under holds            | 0  | COMMITTED
                    none a/fan ('v', 0)                          | 0  | ABORTED
                    none a/fan ('v', 0)                          | 80 | COMMITTED
                    none a/fan ('v', 0) under holds              | 0  | COMMITTED
                    rd a/fan ('v', ?v); if ?v >= 30              | 0  | ABORTED
                    rd a/fan ('v', ?v); if ?v >= 30              | 30 | COMMITTED
                    release a/fan ('v'); rd a/fan ('v', >= 30)   | 0  | COMMITTED
                    hold a/fan ('v', 1); rd a/fan ('v', >= 30)   | 80 | ABORTED
                    rd b/count ('n', 0); rd a/fan ('v', >= 30)   | 0  | ABORTED
                    """)
    void aClientsLineMindsTheHold(String lines, int held, Outcome outcome) {
        commit("put a/fan ('v', 30)");
        commit("hold a/fan ('v', " + held + ")");

        Decision decision = decide(lines + "; put a/lamp ('v', 100)");

        assertThat(decision.getOutcome()).isEqualTo(outcome);
        if (outcome == Outcome.ABORTED) {
            assertThat(decision.getReason()).isEqualTo(Reason.NOK);
            assertThat(decision.getDetail()).contains("the output is held at");
        }
    }

    @Test
    void aTimedHoldDoesNotHideTheOneBeneathIt() {
        commit("put a/fan ('v', 30)");
        commit("hold a/fan ('v', 0)");
        List<ShardReply> boost = campus.submit("boost", "hold a/fan (\"v\", 80) for 30s", Urgency.MANUAL);
        campus.pass(100);
        assertThat(TestCampus.decision(boost).getOutcome()).isEqualTo(Outcome.COMMITTED);

        assertThat(decide("rd a/fan ('v', >= 30)").getOutcome()).isEqualTo(Outcome.ABORTED);
    }

    @Test
    void aReadWaitsForAnUndecidedHold() {
        commit("put a/fan ('v', 30)");
        campus.submit("hold a/fan (\"v\", 0)");

        assertThat(decide("rd a/fan ('v', >= 30)").getOutcome()).isEqualTo(Outcome.ABORTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd a/fan ('v', >= 30)",
                "rd a/fan ('v', ?v); if ?v >= 30",
                "rd a/fan ('v', _); none a/fan ('v', 0)",
                "rd b/count ('n', 0); rd a/fan ('v', >= 30)"
            })
    void aRuleFiresOnlyAfterTheRelease(String when) {
        heldAtZero("");
        install("rule open; when; " + when + "; do; put a/lamp ('v', 100); end");
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(8_000);
        assertThat(campus.outcomes("open")).doesNotContain(Outcome.COMMITTED);

        commit("release a/fan ('v')");
        campus.pass(8_000);

        assertThat(campus.outcomes("open")).containsOnlyOnce(Outcome.COMMITTED);
    }

    @Test
    void aRuleFiresWhenABriefHoldRunsOut() {
        heldAtZero(" for 20s");
        install("rule open; when; rd a/fan ('v', >= 30); do; put a/lamp ('v', 100); end");
        campus.pass(10_000);
        assertThat(campus.outcomes("open")).isEmpty();

        campus.pass(8_000);

        assertThat(campus.outcomes("open")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void timeUnderAHoldDoesNotCountTowardAWhenFor() {
        heldAtZero("");
        install("rule open; when for 20s; rd a/fan ('v', >= 30); do; put a/lamp ('v', 100); end");
        campus.pass(30_000);
        commit("release a/fan ('v')");
        campus.pass(10_000);
        assertThat(campus.outcomes("open")).isEmpty();

        campus.pass(8_000);

        assertThat(campus.outcomes("open")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void anAlternativeStandsInForAHeldOutput() {
        heldAtZero("");
        commit("put a/lamp ('v', 30)");
        install("rule note; when; rd a/fan ('v', >= 30); or a/lamp ('v', >= 30); do; put a/store (1); end");
        campus.pass(1_000);

        assertThat(campus.outcomes("note")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void underHoldsARuleReadsTheBaseValue() {
        heldAtZero("");
        install("rule open; when; rd a/fan ('v', >= 30) under holds; do; put a/lamp ('v', 100); end");
        campus.pass(1_000);

        assertThat(campus.outcomes("open")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void beforeTheUpgradeIsOverAClientCannotReadUnderHolds() {
        campus = new TestCampus(0, 0, 5);

        assertThat(decide("rd a/fan ('v', _) under holds").getReason()).isEqualTo(Reason.INVALID);
    }

    @Test
    @KnownBug(name = "why-calls-a-held-rd-met", failsWith = "the verdict on the held fan")
    void whyDoesNotCallAReadOfAnotherBuildingsHeldOutputMet() {
        TestCampus held = new TestCampus(
                "rule vent; when; rd a/co2 (\"v\", > 1000); rd b/fan (\"v\", 0); do; put a/lamp (\"v\", 1); end");
        held.submit("k", "hold b/fan (\"v\", 50)", Urgency.MANUAL);
        held.pass(500);
        held.gateway("a").sample("a/co2", 1_200);
        held.pass(8_000);
        List<ShardReply> why = held.ask("a", ShardRequest.newBuilder().setExplain("vent"));
        held.pass(500);

        assertThat(held.outcomes("vent")).doesNotContain(Outcome.COMMITTED);
        assertThat(why.get(0).getExplanation().getItems(1).getVerdict())
                .as("the verdict on the held fan")
                .isNotEqualTo("met");
    }

    private void heldAtZero(String time) {
        commit("put a/fan ('v', 30)");
        commit("hold a/fan ('v', 0)" + time);
    }

    private void install(String rule) {
        campus.install(rule.replace('\'', '"'));
    }

    private void commit(String lines) {
        assertThat(decide(lines).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    private Decision decide(String lines) {
        List<ShardReply> reply = campus.submit(lines.replace('\'', '"'));
        campus.pass(6_000);
        return TestCampus.decision(reply);
    }
}
