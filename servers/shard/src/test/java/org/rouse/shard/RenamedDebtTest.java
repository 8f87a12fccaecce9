package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Outcome;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.Hashes;

/** A rule that owes a firing is renamed together with a bag of another building, whose copy comes later. */
class RenamedDebtTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatLastsFiresWithoutAnAlarm(boolean failsOver) {
        TestCampus campus = renamed(0, failsOver);

        assertThat(campus.outcomes("after")).containsExactly(Outcome.COMMITTED);
        assertThat(campus.alarms("a")).noneMatch(alarm -> alarm.startsWith("missed"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatHasEndedIsMissed(boolean failsOver) {
        TestCampus campus = renamed(1, failsOver);

        assertThat(campus.outcomes("after")).doesNotContain(Outcome.COMMITTED);
        assertThat(campus.alarms("a")).contains("missed after");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRuleThatTakesItsFarTupleFiresWithoutAnAlarm(boolean failsOver) {
        TestCampus campus = renamed("get", 0, failsOver);

        assertThat(campus.outcomes("after")).containsExactly(Outcome.COMMITTED);
        assertThat(campus.alarms("a"))
                .as("the alarms of a rule that fired")
                .noneMatch(alarm -> alarm.startsWith("missed"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwedEventIsServedWithoutAnAlarmByThisLeaderOrTheNext(boolean failsOver) {
        TestCampus campus = renamedWithAnEvent(failsOver);
        copyTheRenamedBag(campus);
        campus.log("a").electAnother();
        campus.pass(5_000);

        assertThat(campus.outcomes("after")).containsExactly(Outcome.COMMITTED);
        assertThat(campus.alarms("a")).noneMatch(alarm -> alarm.startsWith("missed"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwedEventThatHasGoneIsMissedOnceThoughAnotherFires(boolean failsOver) {
        TestCampus campus = renamedWithAnEvent(failsOver);
        campus.submit("get b/reader (\"v\", 7)");
        campus.gateway("b").sample("b/reader", 8);
        campus.pass(1_000);
        copyTheRenamedBag(campus);
        campus.log("a").electAnother();
        campus.pass(5_000);

        assertThat(campus.outcomes("after")).endsWith(Outcome.COMMITTED).hasSizeLessThanOrEqualTo(2);
        assertThat(campus.alarms("a")).contains("missed after");
    }

    @Test
    void aDebtThatALaterLeaderInheritsIsMissedIfItsRuleIsRemoved() {
        TestCampus campus = renamedWithAnEvent(true);
        campus.installWith("a", BuildingPlan.newBuilder());
        campus.pass(1_000);

        assertThat(campus.outcomes("after")).containsExactly(Outcome.ABORTED);
    }

    private static TestCampus renamedWithAnEvent(boolean failsOver) {
        String before = rule("before", "rd b/tokens (_); get b/reader (\"v\", ?v)");
        String after = rule("after", "rd b/count (\"n\", 0); get b/reader (\"v\", ?v)");
        TestCampus campus = new TestCampus(before);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("b").sample("b/reader", 7);
        campus.submit("put a/store (1)");
        renameWhileOwed(campus, before, after, failsOver);
        return campus;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventThatTheRuleTookUnderItsOldNameIsNotMissed(boolean failsOver) {
        String before = rule("before", "get b/reader (\"v\", ?v)");
        String after = rule("after", "get b/reader (\"v\", ?v)");
        TestCampus campus = new TestCampus(before);
        campus.gateway("b").sample("b/reader", 7);
        campus.pass(200);
        campus.dropsFeeds = true;
        campus.submit("put a/store (1)");
        campus.pass(200);
        rename(campus, before, after);
        campus.pass(200);
        if (failsOver) {
            campus.log("a").electAnother();
        }
        campus.dropsFeeds = false;
        campus.pass(5_000);

        assertThat(campus.outcomes("before")).containsExactly(Outcome.COMMITTED);
        assertThat(campus.outcomes("after")).isEmpty();
        assertThat(campus.alarms("a")).noneMatch(alarm -> alarm.startsWith("missed"));
    }

    private static TestCampus renamed(int wanted, boolean failsOver) {
        return renamed("rd", wanted, failsOver);
    }

    private static TestCampus renamed(String verb, int wanted, boolean failsOver) {
        String before = rule("before", verb + " b/tokens (_)");
        String after = rule("after", verb + " b/count (\"n\", " + wanted + ")");
        TestCampus campus = new TestCampus(before);
        campus.gateway("a").mute.add("a/fan");
        campus.submit("put a/store (1)");
        renameWhileOwed(campus, before, after, failsOver);
        copyTheRenamedBag(campus);
        return campus;
    }

    private static void renameWhileOwed(TestCampus campus, String before, String after, boolean failsOver) {
        campus.pass(500);
        rename(campus, before, after);
        campus.pass(500);
        if (failsOver) {
            campus.log("a").electAnother();
        }
        campus.gateway("a").mute.clear();
        campus.pass(1_000);
    }

    private static void copyTheRenamedBag(TestCampus campus) {
        campus.installWith(
                "b", BuildingPlan.newBuilder().addFollowedBags("b/count").addFollowedBags("b/reader"));
        campus.pass(5_000);
    }

    private static void rename(TestCampus campus, String before, String after) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder().addRules(after);
        plan.getInheritanceBuilder()
                .setFromVersion(1)
                .addRulesBuilder()
                .setFrom(Hashes.of(before))
                .setTo(Hashes.of(after));
        campus.installWith("a", plan);
    }

    private static String rule(String name, String far) {
        return RuleText.print(
                RuleText.parseRule("rule " + name + "; priority safety; keep early events; when; rd a/store (1); " + far
                        + "; do; put a/fan (\"v\", 1); end"));
    }
}
