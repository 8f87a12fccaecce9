package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;

/** A store bag gives the tuple that is oldest in the serial order of the commits. */
class BagOrderTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void aPutComesAfterOneThatWasReportedThoughItsShardHasYetToHearOfThat() {
        List<ShardReply> first = campus.submit("put a/store (1); put b/store (1)");
        while (campus.decisions.isEmpty()) {
            campus.clock.advance(100);
        }
        campus.deaf.add("b");
        campus.pass(10);
        assertThat(decision(first).getOutcome()).isEqualTo(COMMITTED);
        campus.submit("put b/store (2)");
        campus.pass(50);
        campus.deaf.clear();
        campus.pass(1_000);

        assertThat(campus.tuples("b/store")).containsExactly("(1)", "(2)");
    }

    @Test
    void twoBuildingsAgreeOnTheOrderOfTwoTransactionsPuts() {
        campus.submit("put a/store (1); put b/store (1)");
        campus.submit("put b/store (2); put a/store (2)");
        campus.pass(1_000);

        assertThat(campus.tuples("a/store")).hasSize(2).isEqualTo(campus.tuples("b/store"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"get a/store (?n)", "rd a/store (?n)", "rd a/store (\"job\", ?n); get a/store (?n)"})
    void aLineDoesNotPassOverATupleWhoseTakerAborts(String lines) {
        fill("put a/store (1); put a/store (2); put a/store (\"job\", 1); put a/store (\"job\", 2)");
        holdInVain("get a/store (?n)");
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(1_000);

        assertThat(decision(reply).getOpsList())
                .extracting(op -> Protos.tuple(op.getEntry().getTuple()).toString())
                .contains("(1)");
    }

    @Test
    void takersOfLikeTokensDoNotWaitForEachOther() {
        fill("put a/tokens (\"t\")");
        holdInVain("get a/tokens (\"t\")");
        List<ShardReply> reply = campus.submit("get a/tokens (\"t\")");
        campus.pass(10);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void likeTokensKeepTheirPlacesAroundAnother() {
        fill("put a/tokens (\"u\"); put a/tokens (\"t\")");
        holdInVain("get a/tokens (\"t\")");
        campus.submit("get a/tokens (\"t\")");
        campus.pass(1_000);

        assertThat(campus.tuples("a/tokens")).containsExactly("(\"u\")", "(\"t\")");
    }

    @Test
    void aTakerOfAnOlderTupleDoesNotWaitForThatOfANewer() {
        fill("put a/store (1); put a/store (2)");
        holdInVain("get a/store (2)");
        List<ShardReply> reply = campus.submit("get a/store (?n)");
        campus.pass(10);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void theUpperOfTwoLinesThatAnIfTiesTogetherGetsItsOldestThoughOnlyTheLowerTakesAToken() {
        fill("put a/tokens (4); put a/tokens (3); put a/store (4); put a/store (5)");
        campus.submit("rd a/tokens (?x > 0); get a/store (?y); if ?y > ?x; put a/fan (\"v\", 1)");
        campus.pass(500);

        assertThat(campus.tuples("a/store")).containsExactly("(4)");
    }

    @Test
    void theUpperOfTwoLinesThatAnIfTiesTogetherGetsItsOldestThoughTheLowerReadsASlot() {
        fill("put a/tokens (4); put a/tokens (3)");
        for (int value : new int[] {4, 5}) {
            campus.submit("put a/slot (\"v\", " + value + ")");
            campus.pass(500);
        }
        campus.submit("rd a/tokens (?x > 0); rd a/slot (\"v\", ?y); if ?y > ?x; put a/fan (\"v\", ?y)");
        campus.pass(500);

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 5)");
    }

    private void fill(String lines) {
        campus.submit(lines);
        campus.pass(10);
    }

    private void holdInVain(String line) {
        campus.gateway("a").mute.add("a/lamp");
        Submit.Builder submit = Submit.newBuilder()
                .setKey("doomed")
                .setLines(line + "; put a/lamp (\"v\", 1)")
                .setDeadlineMs(300);
        campus.ask("a", ShardRequest.newBuilder().setSubmit(submit));
        campus.pass(50);
    }
}
