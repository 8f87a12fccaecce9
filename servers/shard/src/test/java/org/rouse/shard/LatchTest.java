package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.shard.LatchedCampus.latchedBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** What a {@code safety} put latches, what ends that, and who is told. */
class LatchTest {
    private static final String PURGE =
            "rule purge:lab; priority safety; when; rd a/co2 ('v', > 5); do; put %s ('v', 80); end";
    private static final String SETTLE =
            "rule settle; resets purge; when; rd a/co2 ('v', 1); do; put %s ('v', 10); end";
    private static final String QUIET =
            "rule quiet; priority comfort; when; rd b/co2 ('v', 1); do; put a/fan ('v', 5); end";

    private final LatchedCampus site = new LatchedCampus(Release.NEWEST_VERSION);
    private final TestCampus campus = site.campus;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put %s ('v', 1)",
                "hold %s ('v', 1)",
                "put %s ('v', 1) under holds",
                "put a/store (1); then; put %s ('v', 1)"
            })
    void aClientIsRefusedUntilItNamesTheCommit(String lines) {
        for (String fan : List.of("a/fan", "b/fan")) {
            String put = site.latch("rd a/count (_, _); put " + fan + " ('v', 80)");
            String request = "rd a/count (_, _); " + lines.formatted(fan);

            Decision refused = site.run(MANUAL, request);
            assertThat(refused.getReason()).isEqualTo(Reason.NOK);
            assertThat(refused.getBag()).isEqualTo(fan);
            assertThat(refused.getDetail()).endsWith("resets " + put);
            assertThat(latchedBy(refused)).containsExactly(put);
            assertThat(latchedBy(site.run(MANUAL, "resets a.9.9; " + request))).containsExactly(put);
            assertThat(site.run(MANUAL, "resets " + put + "; " + request).getOutcome())
                    .isEqualTo(COMMITTED);
        }
    }

    @Test
    void eachSourceHasItsOwnLatchAndAllMustBeNamed() {
        site.install(PURGE.formatted("a/fan"), SETTLE.formatted("a/fan"));
        site.latch("put a/fan ('v', 80)");
        String warden = site.latch("put a/fan ('v', 80)");
        site.sample("a/co2", 9);
        site.sample("a/co2", 1);

        assertThat(site.latches("a")).containsExactly("a/fan 80 " + warden, "a/fan 80 purge:lab");
        assertThat(campus.outcomes("settle")).doesNotContain(COMMITTED);
        List<String> both = latchedBy(site.run(NORMAL, "put a/fan ('v', 1)"));
        assertThat(latchedBy(site.run(NORMAL, "resets " + warden + "; put a/fan ('v', 1)")))
                .containsExactly(both.get(1));

        site.run(NORMAL, "resets " + String.join(", ", both) + "; put a/fan ('v', 1)");
        assertThat(site.latches("a")).isEmpty();
    }

    @Test
    void aSafetyPutOfAnotherValueReplacesEveryLatch() {
        site.install(PURGE.formatted("a/fan"));
        site.sample("a/co2", 9);
        String stop = site.latch("put a/fan ('v', 80); put a/fan ('v', 0)");

        assertThat(site.latches("a")).containsExactly("a/fan 0 " + stop);
    }

    @Test
    void aPutOfTheSameValueAHoldAndAReleaseLeaveTheLatch() {
        String put = site.latch("put a/fan ('v', 80)");

        for (String lines : List.of(
                "put a/fan ('v', 80)",
                "resets %s; put a/fan ('v', 80)",
                "resets %s; put a/fan ('v', 1); put a/fan ('v', 80)",
                "resets %s; hold a/fan ('v', 1)",
                "release a/fan ('v')")) {
            assertThat(site.run(MANUAL, lines.formatted(put)).getOutcome())
                    .as(lines)
                    .isEqualTo(COMMITTED);
            assertThat(site.latches("a")).as(lines).containsExactly("a/fan 80 " + put);
        }
    }

    @Test
    void aSafetyHoldLatchesNothingAndAResetBeneathItCounts() {
        site.latch("hold a/lamp ('v', 1); put a/slot ('v', 1); put a/store (1)");
        String put = site.latch("put a/fan ('v', 80)");
        site.latch("hold a/fan ('v', 0)");
        assertThat(site.latches("a")).containsExactly("a/fan 80 " + put);

        site.run(NORMAL, "resets " + put + "; put a/fan ('v', 1)");
        assertThat(site.latches("a")).isEmpty();
    }

    /** The bug newer-put-lets-an-older-past. */
    @Test
    void aNewerLesserPutLetsNoOlderRequestPast() {
        List<ShardReply> older = campus.submit("get a/store (1); put a/fan (\"v\", 100)");
        site.latch("put a/fan ('v', 0)");
        site.run(NORMAL, "put a/fan ('v', 5)");
        site.run(NORMAL, "put a/store (1)");

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 0)");
        assertThat(TestCampus.decision(older).getReason()).isEqualTo(Reason.NOK);
    }

    @Test
    void aPutAfterThenLatchesUnderItsCommitsIdAndRule() {
        site.install(
                "rule purge; priority safety; when; rd a/co2 ('v', 9); do; put a/store (1); then; put a/fan ('v', 80); put b/fan ('v', 80); end");
        site.sample("a/co2", 9);
        String commit = campus.decisions.stream()
                .filter(decision -> decision.getRule().equals("purge"))
                .map(decision -> Protos.text(decision.getTxn()))
                .findFirst()
                .orElseThrow();

        assertThat(site.latches("a")).containsExactly("a/fan 80 purge");
        assertThat(site.latches("b")).containsExactly("b/fan 80 purge");
        assertThat(latchedBy(site.run(NORMAL, "put b/fan ('v', 1)"))).containsExactly(commit);
    }

    @Test
    void aLesserHoldMustNameAPutThatStillWaitsAfterThen() {
        campus.gateway("a").asleep.add("a/lamp");
        String put = site.latch("put a/lamp ('v', 1); then; put b/fan ('v', 80)");

        assertThat(site.latches("b")).containsExactly("b/fan 80 " + put + " owed");
        assertThat(latchedBy(site.run(MANUAL, "put b/lamp ('v', 1); then; hold b/fan ('v', 1)")))
                .containsExactly(put);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/fan", "b/fan"})
    void aRuleResetsTheTemplateThatItNames(String fan) {
        site.install(
                PURGE.formatted(fan),
                SETTLE.formatted(fan),
                SETTLE.replace("settle; resets purge", "other; resets purge:la, pur")
                        .formatted(fan)
                        .replace("'v', 1)", "'v', 2)"));
        site.sample("a/co2", 9);
        site.sample("a/co2", 2);
        assertThat(campus.tuples(fan)).containsExactly("(\"v\", 80)");

        site.sample("a/co2", 1);
        assertThat(campus.tuples(fan)).containsExactly("(\"v\", 10)");
    }

    @Test
    void aRuleOfAnotherBuildingRaisesTheAlarmForAsLongAsItWaits() {
        site.install(QUIET);
        String put = site.latch("put a/fan ('v', 80)");
        assertThat(campus.alarms("b")).doesNotContain("latched a/fan");

        site.sample("b/co2", 1);
        campus.pass(6_000);
        assertThat(campus.status("b").getAlarmsList())
                .filteredOn(alarm -> alarm.getKind().equals("latched"))
                .singleElement()
                .matches(alarm ->
                        alarm.getText().contains("quiet") && alarm.getText().endsWith("resets " + put));
        campus.log("b").electAFollower();
        campus.pass(60_000);
        assertThat(campus.alarms("b")).contains("latched a/fan");

        site.sample("b/co2", 0);
        assertThat(campus.alarms("b")).doesNotContain("latched a/fan");

        site.sample("b/co2", 1);
        campus.pass(6_000);
        assertThat(campus.alarms("b")).contains("latched a/fan");
        site.run(NORMAL, "resets " + put + "; put a/fan ('v', 1)");
        campus.pass(6_000);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 5)");
        assertThat(campus.alarms("b")).doesNotContain("latched a/fan");
    }

    @Test
    void aLatchOutlastsItsLeaderAndAnOutage() {
        String put = site.latch("put a/fan ('v', 80)");
        campus.log("a").electAFollower();
        campus.pass(1_000);
        campus.log("a").goDownFor(60_000);
        campus.pass(3_000);

        assertThat(latchedBy(site.run(NORMAL, "put a/fan ('v', 1)"))).containsExactly(put);
    }

    @Test
    void anEventOutlastsAFailoverAndAnEditAndIsServedAfterTheReset() {
        String cook =
                "rule cook; deadline %s; when; get a/reader ('v', ?x); do; rd a/store (1); put a/fan ('v', ?x); end";
        site.install(cook.formatted("2s"));
        site.sample("a/reader", 7);
        String put = site.latch("put a/fan ('v', 0)");
        site.sample("a/reader", 8);
        campus.log("a").electAFollower();
        site.install(cook.formatted("3s"));
        site.run(NORMAL, "put a/store (1)");
        campus.pass(7_000);
        assertThat(campus.outcomes("cook")).doesNotContain(COMMITTED);

        site.run(NORMAL, "resets " + put + "; put a/fan ('v', 1)");
        campus.pass(7_000);

        assertThat(campus.outcomes("cook")).filteredOn(COMMITTED::equals).hasSize(2);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 8)");
    }

    @Test
    void aLatchOutlastsItsRule() {
        site.install(PURGE.formatted("a/fan"));
        site.sample("a/co2", 9);
        site.install();

        assertThat(site.latches("a")).containsExactly("a/fan 80 purge:lab");
        assertThat(latchedBy(site.run(NORMAL, "put a/fan ('v', 1)"))).hasSize(1);
    }

    @Test
    void aLatchFollowsItsDevicesRename() {
        String put = site.latch("put a/fan ('v', 80)");
        campus.rename("a/fan", "a/extract");
        campus.pass(1_000);

        assertThat(site.latches("a")).containsExactly("a/extract 80 " + put);
    }

    @Test
    void whyNamesTheLatch() {
        String put = site.latch("put a/fan ('v', 80)");
        List<ShardReply> why = campus.ask("a", ShardRequest.newBuilder().setExplain("a/fan"));
        campus.pass(100);

        assertThat(why.get(0).getExplanation().getFactsList())
                .anyMatch(fact -> fact.contains("is latched by") && fact.endsWith("resets " + put));
    }

    @Test
    void aNameThatIsNoCommitIsInvalid() {
        assertThat(site.run(NORMAL, "resets purge; put a/fan ('v', 1)").getReason())
                .isEqualTo(Reason.INVALID);
    }
}
