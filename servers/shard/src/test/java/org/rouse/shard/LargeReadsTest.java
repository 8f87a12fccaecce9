package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Readers of a bag that is too large to scan in one task. */
class LargeReadsTest {
    private static final int TUPLES = 40_000;

    private final TestCampus campus = new TestCampus();

    @BeforeEach
    void fill() {
        for (int first = 0; first < TUPLES; first += 2_000) {
            campus.submit(IntStream.range(first, first + 2_000)
                    .mapToObj(n -> "put a/store (" + n + ", " + n % 20_000 + ")")
                    .collect(Collectors.joining("\n")));
            campus.pass(20);
        }
    }

    @Test
    void aScanAnswersWithTheBagOfOneMomentThoughATupleMovesMeanwhile() {
        List<ShardReply> reply = read(19_999);
        campus.submit("get a/store (19999, _); put a/store (-1, 19999)");
        campus.pass(100);
        assertThat(tuples(reply)).containsExactly("(19999, 19999)", "(39999, 19999)");

        reply = read(19_999);
        campus.pass(100);
        assertThat(tuples(reply)).containsExactly("(39999, 19999)", "(-1, 19999)");
    }

    @Test
    void aFloodOfScansIsAnsweredInTurnOrRefusedAndThenEarnsAnIndex() {
        List<List<ShardReply>> replies =
                IntStream.range(0, 100).mapToObj(this::read).toList();
        campus.pass(1_000);
        for (int n = 0; n <= 32; n++) {
            assertThat(tuples(replies.get(n)))
                    .containsExactly("(" + n + ", " + n + ")", "(" + (n + 20_000) + ", " + n + ")");
        }
        assertThat(replies.get(99).get(0).getUnavailable()).contains("too many reads");

        replies = IntStream.range(0, 100).mapToObj(this::read).toList();
        campus.pass(20);
        assertThat(replies).allSatisfy(reply -> assertThat(tuples(reply)).hasSize(2));
    }

    private List<ShardReply> read(int second) {
        Pattern pattern = new Pattern(List.of(Condition.ANY, new Condition.Compare(Relation.EQUAL, Value.of(second))));
        return campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setRead(ReadBag.newBuilder().setBag("a/store").addAllPattern(Protos.data(pattern))));
    }

    private static List<String> tuples(List<ShardReply> reply) {
        return reply.get(0).getContents().getBags(0).getEntriesList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }
}
