package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.ShardReply;
import org.rouse.shard.proto.StateImage;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.HeapQuota;

/** A rule of building a reads a large bag of building b. */
class LargeFeedTest {
    private static final String RULE =
            "rule r; when; rd a/count (\"n\", 0); rd b/store (7, _); do; put a/store (1); end";
    private static final String BULK = "\"" + "x".repeat(4_000) + "\"";
    private static final int A_PAGE_BYTES = 1_500_000;

    private final TestCampus campus = new TestCampus();

    @Test
    void aBagThatBecomesFollowedTravelsInPages() {
        fill(0, 2_000);
        campus.install(RULE);
        campus.pass(2_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
        assertThat(campus.mostBetweenShardsBytes).isLessThan(A_PAGE_BYTES);
        assertThat(campus.alarms("a")).isEmpty();
        assertCopied();
    }

    @Test
    void aBagWhoseFollowerFellBehindTravelsInPagesAndAMatchThatLastedDoesNotFireAgain() {
        campus.install(RULE);
        fill(0, 50);
        campus.pass(1_000);
        campus.cutOff.add("a");
        fill(50, 2_000);
        campus.cutOff.clear();
        campus.mostBetweenShardsBytes = 0;
        campus.pass(2_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, ABORTED);
        assertThat(campus.mayHaveMissed("r")).hasSize(1);
        assertThat(campus.mostBetweenShardsBytes).isLessThan(A_PAGE_BYTES);
        assertCopied();
    }

    @Test
    void theCopyEndsUpEqualThoughTheBagAndBothLeadersChangeMeanwhile() {
        fill(0, 2_000);
        campus.betweenShardsUs = 150_000;
        campus.install(RULE);
        int partial = 0;
        for (int turn = 0; turn < 60; turn++) {
            List<EntryData> copy = entries("a");
            partial += !copy.isEmpty() && copy.size() < 1_800 ? 1 : 0;
            run("get b/store (%d, _); put b/store (%d, 0)".formatted(8 + turn * 31, 5_000 + turn));
            if (turn == 12 || turn == 22) {
                campus.log(turn == 12 ? "a" : "b").electAnother();
                campus.pass(200);
            }
            campus.pass(50);
        }
        campus.pass(10_000);

        assertThat(partial).isGreaterThan(10);
        assertThat(campus.outcomes("r")).containsOnlyOnce(COMMITTED);
        assertCopied();
    }

    @Test
    void aRuleThatNeedsATupleToBeAbsentIsNotMatchedAgainstAPartOfTheBag() {
        fill(0, 2_000);
        campus.install(RULE.replace("rd b/store (7", "none b/store (1999"));
        campus.pass(3_000);

        assertThat(campus.outcomes("r")).isEmpty();
        assertCopied();
    }

    @Test
    void followingAnotherBagDoesNotFetchItAgain() {
        fill(0, 2_000);
        campus.install(RULE);
        campus.pass(2_000);
        campus.mostBetweenShardsBytes = 0;
        campus.install(RULE, RULE.replace("rule r", "rule s").replace("b/store (7, _)", "b/tokens (_)"));
        campus.pass(2_000);

        assertThat(campus.outcomes("s")).containsExactly(COMMITTED);
        assertThat(campus.mostBetweenShardsBytes).isLessThan(10_000);
    }

    @Test
    void aBagWithNoRoomForItsCopyIsRefusedWithAnAlarmUntilItHasShrunk() {
        leaveRoomForAThousand();
        fill(0, 1_200);
        campus.install(RULE);
        campus.pass(20_000);

        assertThat(campus.alarms("a")).containsExactly("unworkable r");
        assertThat(entries("a")).isEmpty();

        IntStream.range(900, 1_200).forEach(number -> run("get b/store (" + number + ", _)"));
        campus.pass(7_000);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
        assertCopied();
    }

    @Test
    void aBagThatOutgrowsItsRoomWhileItIsFollowedIsRefusedWithAnAlarm() {
        leaveRoomForAThousand();
        campus.install(RULE);
        fill(0, 1_200);
        campus.pass(20_000);

        assertThat(campus.alarms("a")).containsExactly("unworkable r");
        assertThat(entries("a")).isEmpty();
    }

    private void leaveRoomForAThousand() {
        HeapQuota ample = new HeapQuota(Long.MAX_VALUE);
        campus.heapLimits = new HeapLimits(Long.MAX_VALUE, ample, ample, ample, new HeapQuota(8 << 20));
        List.of("a", "b").forEach(building -> campus.log(building).electAnother());
        campus.pass(500);
    }

    private void fill(int from, int to) {
        for (int first = from; first < to; first += 50) {
            run(IntStream.range(first, first + 50)
                    .mapToObj(number -> "put b/store (" + number + ", " + BULK + ")")
                    .collect(Collectors.joining("\n")));
        }
    }

    private void run(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        for (int waits = 0; waits < 100 && reply.isEmpty(); waits++) {
            campus.pass(50);
        }
        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    private void assertCopied() {
        assertThat(entries("a").stream().map(EntryData::getId).toList())
                .isNotEmpty()
                .isEqualTo(entries("b").stream().map(EntryData::getId).toList());
    }

    private List<EntryData> entries(String building) {
        return CommittedState.parse(
                        StateImage.parser(),
                        campus.log(building)
                                .shard()
                                .snapshot()
                                .get()
                                .chunks()
                                .get(2)
                                .toByteArray())
                .getBagsList()
                .stream()
                .filter(bag -> bag.getName().equals("b/store"))
                .flatMap(bag -> bag.getEntriesList().stream())
                .toList();
    }
}
