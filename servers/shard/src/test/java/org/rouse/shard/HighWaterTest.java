package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.HighWater;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.shard.state.Epoch;

/** A gateway says that it has been given a higher term than its shard has. */
class HighWaterTest {
    private static final long NOW_US = 1_800_000_000_000_000L;
    private static final long TERM_NOW = Epoch.at(NOW_US) / 4;

    private final TestCampus campus = new TestCampus(NOW_US);

    @Test
    void aPausedShardPassesIt() {
        pause();
        claim(TERM_NOW + 1_000_000);

        assertThat(term()).isGreaterThan(TERM_NOW + 1_000_000);
    }

    @Test
    void aShardThatPassesAGatewaysTermGivesItsConditionsHigherIds() {
        pause();
        claim(TERM_NOW + 1_000_000);

        campus.cutOff.add("a/gw");
        campus.pass(60_000);

        assertThat(campus.status("a").getAlarmsList())
                .filteredOn(alarm -> alarm.getKind().equals("unserved"))
                .singleElement()
                .matches(alarm -> alarm.getConditionId() > 4 * (TERM_NOW + 1_000_000));
    }

    @Test
    void aShardThatServesItsDevicesTakesNoNotice() {
        long before = term();
        claim(TERM_NOW + 1_000_000);

        assertThat(term()).isEqualTo(before);
    }

    @Test
    void aGatewayThatAlwaysClaimsMoreRestartsTheLeaderOnlySomeTwentyTimes() {
        pause();
        int rises = 0;
        for (long before = 0; before != term() && rises < 100; rises++) {
            before = term();
            claim(before + 1);
        }

        assertThat(rises).isBetween(10, 30);
        assertThat(term()).isLessThan(TERM_NOW + 21L * 366 * 86_400 / 4);
    }

    private void pause() {
        campus.ask("a", ShardRequest.newBuilder().setMend(Mend.newBuilder().setPause(Pause.getDefaultInstance())));
        campus.pass(500);
    }

    private void claim(long term) {
        campus.gateway("a").highWater = HighWater.newBuilder().setTerm(term).build();
        campus.pass(500);
    }

    private long term() {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setStatus(true));
        campus.pass(50);
        return reply.get(0).getStatus().getTerm();
    }
}
