package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;

class BrokenChainTest {
    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aChainWhoseMembersRunOutOfTimeOneByOneIsNotAskedForAgainInFullEachTime() {
        gateway.mute.add("a/slot");
        command("slow", 50);
        campus.pass(7_000);

        assertThat(campus.decisions).hasSize(50);
        assertThat(prepares()).isLessThan(4 * 50);
    }

    @Test
    void commitsLetTheChainGrowAgain() {
        gateway.mute.add("a/slot");
        command("slow", 50);
        campus.pass(7_000);
        gateway.mute.clear();
        command("quick", 60);
        campus.pass(1_000);

        gateway.mute.add("a/slot");
        gateway.told.clear();
        command("later", 50);
        campus.pass(100);
        assertThat(prepares()).isEqualTo(50);
    }

    @Test
    void aRuleWhoseFiringHasAbortedTriesOneEventAtATimeUntilItCommitsAgain() {
        campus.install("rule badge\ndeadline 1s\nwhen\nget a/reader (\"v\", ?id)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.pass(300);
        gateway.mute.add("a/fan");
        gateway.sample("a/reader", LongStream.range(0, 40).toArray());
        campus.pass(1_100);
        gateway.told.clear();
        campus.pass(1_000);
        assertThat(gateway.told).containsOnlyOnce("prepare a/fan");

        gateway.mute.clear();
        for (int ms = 0; ms < 10_000 && !campus.outcomes("badge").contains(Outcome.COMMITTED); ms += 10) {
            campus.pass(10);
        }
        // One at a time, they would take 20 ms each.
        campus.pass(300);
        assertThat(campus.tuples("a/reader")).isEmpty();
    }

    private void command(String key, int count) {
        for (int index = 0; index < count; index++) {
            Submit.Builder submit = Submit.newBuilder()
                    .setKey(key + index)
                    .setLines("get a/slot (\"v\", ?n); put a/slot (\"v\", ?n + 1)")
                    .setDeadlineMs(1_000 + 100 * index);
            campus.ask("a", ShardRequest.newBuilder().setSubmit(submit));
        }
    }

    private int prepares() {
        return Collections.frequency(gateway.told, "prepare a/slot");
    }
}
