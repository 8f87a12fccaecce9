package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardItem;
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

    @ParameterizedTest
    @CsvSource({"1000, false", "5000, true"})
    void aNewGatewayIsToldToPressACommitOnlyIfItsAcknowledgementIsOverdue(long ageMs, boolean presses) {
        gateway.asleep.add("a/fan");
        campus.install("rule cool\nwhen\nrd a/co2 (\"v\", 1)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.pass(300);
        gateway.sample("a/co2", 1);
        campus.pass(ageMs);
        gateway.items.clear();

        gateway.restart();
        campus.pass(300);
        assertThat(gateway.items)
                .filteredOn(ShardItem::hasCommit)
                .extracting(item -> item.getCommit().getEffort().getAwaited())
                .containsExactly(presses);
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
