package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.rules.Interlock;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** The fan must not run while the lamp is lit. A brief hold has lit that, and lasts for as long as the lamp has no power. */
class LateAnswerTest {
    private final TestCampus campus = new TestCampus();

    LateAnswerTest() {
        Condition on = new Condition.Compare(Relation.GREATER, Value.of(0));
        List<Interlock.Term> terms =
                List.of(new Interlock.Term(List.of("a/fan"), "v", on), new Interlock.Term(List.of("a/lamp"), "v", on));
        campus.installWith(
                BuildingPlan.newBuilder().addInterlocks(InterlockIndex.spec(new Interlock("both", terms, List.of()))));
        List.of("a/fan", "a/lamp").forEach(device -> campus.gateway("a").sample(device, 0));
        campus.pass(500);
        campus.submit("hold a/lamp (\"v\", 1) for 5s");
        campus.pass(1_000);
    }

    @Test
    void aFrameThatAnswersNoQuestionProvesNoEndOfTheHold() {
        campus.gateway("a").mute.add("a/lamp");
        campus.pass(20_000);
        List<ShardReply> start = campus.submit("put a/fan (\"v\", 80)");
        campus.pass(500);
        campus.gateway("a")
                .send("a/lamp", GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        campus.pass(10_000);

        assertThat(TestCampus.decision(start).getOutcome()).isEqualTo(Outcome.ABORTED);
    }

    @Test
    void aVoteThatWasAskedForAfterItsEndDoes() {
        campus.pass(6_000);
        List<ShardReply> start = campus.submit("put a/fan (\"v\", 80)");
        campus.pass(1_000);

        assertThat(TestCampus.decision(start).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.gateway("a").told).endsWith("commit a/fan").contains("release a/lamp");
    }
}
