package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;

/** One of two leaders is so far behind that its answers are late, though the network between them is quick. */
class BusyFarShardTest {
    private static final String ON_BOTH = "put a/store (1); put b/store (1)";

    private final TestCampus campus = new TestCampus();

    @ParameterizedTest
    @CsvSource({"b, false", "b, true", "a, false", "a, true"})
    void aTransactionOnBothCommits(String late, boolean haveMet) {
        if (haveMet) {
            campus.submit(ON_BOTH);
            campus.pass(1_000);
        }
        campus.slowerFromUs.put(late, 800_000L);
        List<ShardReply> reply = campus.submit(ON_BOTH);
        campus.pass(6_000);

        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void onceItIsPromptAgainItsSilenceHoldsATupleNoLongerThanBefore() {
        campus.slowerFromUs.put("b", 800_000L);
        campus.submit(ON_BOTH);
        campus.pass(6_000);
        campus.slowerFromUs.clear();
        campus.submit(ON_BOTH);
        campus.pass(2_000);

        campus.deaf.add("b");
        campus.submit("get a/tokens (?t); put b/store (?t)");
        campus.pass(50);
        List<ShardReply> rival = campus.submit("get a/tokens (_)");
        campus.pass(700);

        assertThat(TestCampus.decision(rival).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }
}
