package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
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
