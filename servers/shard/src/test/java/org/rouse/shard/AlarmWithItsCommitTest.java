package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;

/** A status shows the alarms of every commit that a client has been told of, though the log commits nothing after it. */
class AlarmWithItsCommitTest {
    private static final String LEAVES_THE_FAN_OUT = "put a/fan (\"v\", 1) if able; put a/lamp (\"v\", 1)";

    private final TestCampus campus = new TestCampus();

    AlarmWithItsCommitTest() {
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(3_000);
    }

    @Test
    void aCommandThatIsLeftOutHasItsAlarm() {
        commitAndStall(LEAVES_THE_FAN_OUT);

        assertThat(campus.alarms("a")).containsOnlyOnce("left-out a/fan");
    }

    @Test
    void theNextLeaderShowsThatAtOnce() {
        commitAndStall(LEAVES_THE_FAN_OUT);
        campus.log("a").stalled = false;
        campus.log("a").electAFollower();
        campus.pass(10);
        campus.log("a").stalled = true;

        assertThat(campus.alarms("a")).containsOnlyOnce("left-out a/fan");
    }

    @Test
    void aSecondCommandSharesTheAlarm() {
        commitAndStall(LEAVES_THE_FAN_OUT);
        campus.log("a").stalled = false;
        commitAndStall(LEAVES_THE_FAN_OUT);

        assertThat(campus.alarms("a")).containsOnlyOnce("left-out a/fan");
    }

    @Test
    void anAlarmLineHasItsAlarm() {
        commitAndStall("put a/store (1); alarm \"lost\"");

        assertThat(campus.alarms("a")).containsOnlyOnce("raised k1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/fan (\"v\", 1) if able; put a/store (1)", "put a/store (1); alarm \"lost\""})
    void neitherIsShownBeforeItsCommit(String lines) {
        List<String> before = campus.alarms("a");
        campus.log("a").stalled = true;
        campus.submit(lines);
        campus.pass(100);

        assertThat(campus.alarms("a")).isEqualTo(before);
    }

    private void commitAndStall(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        for (int steps = 0; reply.isEmpty() && steps < 50_000; steps++) {
            campus.clock.advance(100);
        }
        campus.log("a").stalled = true;
        campus.submit("put a/store (0)");
        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }
}
