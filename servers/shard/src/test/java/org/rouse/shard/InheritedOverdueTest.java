package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** A commit waits 8 s for its log. Its fan, whose bound is 15 s, never acknowledges it. */
class InheritedOverdueTest {
    @Test
    void aSlowCommitIsNotOverdueBeforeItsBound() {
        assertPendingTenSecondsAfterTheCommit(false);
    }

    @Test
    void aSlowCommitIsNotOverdueBeforeItsBoundUnderALeaderThatHasItFromASnapshot() {
        assertPendingTenSecondsAfterTheCommit(true);
    }

    private static void assertPendingTenSecondsAfterTheCommit(boolean failsOver) {
        TestCampus campus = new TestCampus();
        campus.gateway("a").asleep.add("a/fan");
        List<ShardReply> answer = campus.submit("start", "put a/fan (\"v\", 1)", Urgency.NORMAL);
        while (!campus.gateway("a").told.contains("prepare a/fan")) {
            campus.clock.advance(100);
        }
        campus.pass(10);
        campus.log("a").stalled = true;
        campus.pass(7_900);
        assertThat(answer).isEmpty();
        campus.submit("put a/store (1)");
        campus.pass(10);
        campus.log("a").stalled = false;
        while (campus.decisions.size() < 2) {
            campus.clock.advance(100);
        }
        if (failsOver) {
            campus.log("a").electAnother();
        }
        campus.pass(10_000);

        List<ShardReply> shown = campus.ask("a", ShardRequest.newBuilder().setLookUp("start"));
        campus.pass(100);
        assertThat(shown.get(0).getAnswer().getParts(0).getState()).isEqualTo(PartState.State.PENDING);
    }
}
