package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Interlock;
import org.rouse.shard.interlock.InterlockJudge;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** The building b decides on a start of a's fan, which an exempt rule in a makes unsafe by lighting a's lamp. */
class ExposedPromiseTest {
    private final TestCampus campus = new TestCampus();

    ExposedPromiseTest() {
        Condition on = new Condition.Compare(Relation.GREATER, Value.of(0));
        campus.installWith(BuildingPlan.newBuilder()
                .addRules("rule light\n priority safety\nwhen\n rd a/co2 (\"v\", 9)\ndo\n put a/lamp (\"v\", 1)\nend\n")
                .addInterlocks(InterlockIndex.spec(new Interlock(
                        "both",
                        List.of(
                                new Interlock.Term(List.of("a/fan"), "v", on),
                                new Interlock.Term(List.of("a/lamp"), "v", on)),
                        List.of("light", "far-light")))));
        List.of("a/fan", "a/lamp").forEach(device -> campus.gateway("a").sample(device, 0));
        campus.pass(500);
        campus.gateway("b").mute.add("b/lamp");
    }

    /** A next leader could otherwise withhold a part that has been applied. */
    @Test
    void itsDeviceHearsTheCommitOnlyOnceItsOwnLogHasIt() {
        List<ShardReply> start = start();
        campus.log("a").stalled = true;
        campus.gateway("b").mute.clear();
        campus.pass(1_000);

        assertThat(TestCampus.decision(start).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.gateway("a").told).contains("prepare a/fan").doesNotContain("commit a/fan");
    }

    @Test
    void nothingCommitsOnTheValueOfAPartThatIsWithheld() {
        List<ShardReply> start = start();
        List<ShardReply> reader = campus.submit("put b/store (1); rd a/fan (\"v\", 80)");
        campus.pass(100);
        campus.stalledUntilUs.put("a", campus.clock.nowUs() + 2_000_000);
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(200);
        campus.gateway("b").mute.clear();
        campus.pass(10_000);

        assertThat(TestCampus.decision(start).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 0)");
        assertThat(campus.gateway("a").told).contains("release a/fan").doesNotContain("commit a/fan");
        assertThat(campus.alarms("a")).contains("withheld a/fan");
        assertThat(TestCampus.decision(reader).getOutcome()).isEqualTo(Outcome.ABORTED);
    }

    /** The exempt rule runs in b too. Its commit reaches a leader that fails before logging it, and the next hears of the start first. */
    @Test
    void noStartFollowsAnExemptCommandThatOnlyTheLastLeaderKnewOf() {
        campus.installWith(
                "b",
                BuildingPlan.newBuilder()
                        .addRules(
                                "rule far-light\n priority safety\nwhen\n rd b/co2 (\"v\", 9)\ndo\n put a/lamp (\"v\", 1)\nend\n"));
        List<ShardReply> start = start();
        campus.slowerFromUs.put("b", 50_000L);
        campus.gateway("b").sample("b/co2", 9);
        for (int ms = 0; ms < 1_000 && campus.outcomes("far-light").isEmpty(); ms++) {
            campus.pass(1);
        }
        campus.log("a").stalled = true;
        campus.stalledUntilUs.put("a", campus.clock.nowUs() + 1_000_000);
        campus.pass(100);
        campus.deaf.add("a");
        campus.gateway("b").mute.clear();
        campus.pass(1_000);
        campus.log("a").electAnother();
        campus.deaf.clear();
        campus.pass(10_000);

        assertThat(campus.outcomes("far-light")).containsExactly(Outcome.COMMITTED);
        assertThat(TestCampus.decision(start).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.gateway("a").told.stream()
                        .filter(word -> word.startsWith("commit "))
                        .distinct())
                .as("the exempt command comes last")
                .endsWith("commit a/lamp");
    }

    @Test
    void aWithheldSafetyPutIsNotSaidToHaveEndedAHold() {
        campus.submit("held", "hold a/fan (\"v\", 0)", Urgency.MANUAL);
        campus.pass(500);
        campus.submit("start", "put b/lamp (\"v\", 1); put a/fan (\"v\", 80)", Urgency.SAFETY);
        campus.pass(200);
        campus.stalledUntilUs.put("a", campus.clock.nowUs() + 2_000_000);
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(200);
        campus.gateway("b").mute.clear();
        campus.pass(10_000);

        assertThat(campus.alarms("a")).contains("withheld a/fan").doesNotContain("hold-ended a/fan");
    }

    @Test
    void aRefusalNamesItsInterlockInAField() {
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        List<ShardReply> refused = campus.submit("put b/store (1); put a/fan (\"v\", 80)");
        campus.pass(1_000);

        Decision reworded =
                TestCampus.decision(refused).toBuilder().clearDetail().build();
        Decision old = TestCampus.decision(refused).toBuilder().clearInterlock().build();
        assertThat(InterlockJudge.wasRefusedBy("both", reworded)).isTrue();
        assertThat(InterlockJudge.wasRefusedBy("both", old)).isTrue();
        assertThat(InterlockJudge.wasRefusedBy("bot", reworded)).isFalse();
    }

    private List<ShardReply> start() {
        List<ShardReply> start = campus.submit("put b/lamp (\"v\", 1); put a/fan (\"v\", 80)");
        campus.pass(200);
        return start;
    }
}
