package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;

/** Holds in a cluster that may still have a coordinator of release 0.3.0, and once it has none. */
class HoldGuardVersionTest {
    private static final String PAIR = "put a/fan (\"v\", 80); put a/store (1)";

    private final TestCampus campus = new TestCampus(0, 0, 3);

    @Test
    void aHoldFromBeforeTheUpgradeStopsATransactionOnlyAfterIt() {
        run("hold", "hold a/fan (\"v\", 7)", Urgency.MANUAL);
        assertThat(run("before", PAIR, Urgency.NORMAL).getOutcome()).isEqualTo(Outcome.COMMITTED);

        campus.clusterVersion = 4;

        assertThat(run("after", PAIR, Urgency.NORMAL).getDetail()).contains("the manual hold of client");
    }

    @Test
    void aSafetyPutLogsNoReleaseThatAnOldLeaderWouldMisread() {
        run("hold", "hold a/fan (\"v\", 7)", Urgency.MANUAL);
        assertThat(run("before", PAIR, Urgency.SAFETY).getOpsList()).hasSize(2).noneMatch(Op::hasHeldBy);

        campus.clusterVersion = 4;

        assertThat(run("after", PAIR, Urgency.SAFETY).getOpsList()).anyMatch(Op::getPreempts);
    }

    @Test
    void underHoldsIsRefusedUntilEveryCoordinatorCanReadIt() {
        assertThat(run("early", "put a/fan (\"v\", 80) under holds", Urgency.NORMAL)
                        .getDetail())
                .contains("finish the upgrade first");
    }

    private Decision run(String key, String lines, Urgency urgency) {
        List<ShardReply> reply = campus.submit(key, lines, urgency);
        campus.pass(6_000);
        return TestCampus.decision(reply);
    }
}
