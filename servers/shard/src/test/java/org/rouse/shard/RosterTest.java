package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;

/** A new leader opens its session with a gateway that is slow, or misses something. */
class RosterTest {
    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aGatewayThatIsASecondBehindGetsOneRosterAndServes() {
        gateway.delayMs = 1_000;
        campus.pass(1_500);
        gateway.rosters = 0;
        campus.log("a").electAnother();
        campus.pass(3_000);
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 1)");
        campus.pass(5_100);

        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(gateway.rosters).isEqualTo(1);
    }

    @Test
    void aRosterThatIsLostIsSentAgainWithinHalfASecond() {
        gateway.rosters = 0;
        gateway.rostersToLose = 1;
        campus.log("a").electAnother();
        campus.pass(500);

        assertThat(gateway.rosters).isEqualTo(2);
    }
}
