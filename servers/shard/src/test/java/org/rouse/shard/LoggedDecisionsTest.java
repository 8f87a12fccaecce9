package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.Sampled;

class LoggedDecisionsTest {
    private static final List<Decision> DECISIONS = List.of(
            Decision.newBuilder().setKey("first").build(),
            Decision.getDefaultInstance(),
            Decision.newBuilder().setKey("long").setWhy("x".repeat(20_000)).build(),
            Decision.newBuilder().setRule("last").build());

    private final LoggedDecisions logged;

    LoggedDecisionsTest() {
        LogEntry.Builder entry = LogEntry.newBuilder().setFormat(6).setWallUs(7).setUncommitted(1);
        for (Decision decision : DECISIONS) {
            entry.addFacts(Fact.newBuilder().setSampled(Sampled.newBuilder().setDevice("a/b")))
                    .addFacts(Fact.newBuilder()
                            .setDecided(
                                    Decided.newBuilder().setDecision(decision).setLinesHash(9)));
        }
        logged = new LoggedDecisions(entry.build(), entry.build().toByteArray());
    }

    @Test
    void eachDecisionIsGivenItsOwnBytes() {
        DECISIONS.forEach(decision -> assertThat(logged.bytesOf(decision)).isEqualTo(decision.toByteArray()));
    }

    @Test
    void oneThatIsNotInTheEntryOrComesOutOfTurnIsEncoded() {
        Decision stranger = Decision.newBuilder().setKey("stranger").build();

        for (Decision decision : List.of(DECISIONS.get(2), DECISIONS.get(0), stranger, DECISIONS.get(3))) {
            assertThat(logged.bytesOf(decision)).isEqualTo(decision.toByteArray());
        }
    }
}
