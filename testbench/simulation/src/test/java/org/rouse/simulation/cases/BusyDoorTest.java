package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.tuples.Value;

class BusyDoorTest {
    private static final int BADGES = 20;
    /** A firing that begins only once the one before is proposed overlaps it by no more than this. */
    private static final long LONGEST_COMMIT_US = 10_000;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"a/census", "b/census"})
    void firingsOverlapAndCommitInTheOrderOfTheirEventsWhereverTheyCount(String counter) {
        Played played = door(counter).play(10);

        List<Attempt> commits = assertTakenInOrder(played);
        assertThat(played.attempts("admit")).hasSize(BADGES);
        assertThat(IntStream.range(1, BADGES)
                        .filter(at ->
                                commits.get(at).begunUs() < commits.get(at - 1).decidedUs() - LONGEST_COMMIT_US))
                .hasSizeGreaterThan(BADGES / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void theOrderOutlastsEitherBuildingsLeader(String building) {
        assertTakenInOrder(door("b/census")
                .fault("at: 2300ms, do: kill, target: leader " + building + ", for: 3s")
                .play(15));
    }

    @Test
    void aQueueInAStoreBagKeepsItsOrderWhenFiringsAbort() {
        String jobs = LongStream.rangeClosed(1, BADGES)
                .mapToObj(id -> "put a/jobs (\"v\", " + id + ")")
                .collect(joining("\n"));

        assertTakenInOrder(queue("")
                .request(2_000, "jobs", 2_000, jobs)
                .fault("at: 2100ms, do: kill, target: leader b, for: 3s")
                .play(15));
    }

    @Test
    void aRuleThatFillsItsOwnQueueInAnotherBuildingIsHeldBack() {
        Played played = queue("put a/jobs (\"v\", ?id + 1)")
                .request(1_000, "first", 2_000, "put a/jobs (\"v\", 1)")
                .play(20);

        List<Attempt> commits = played.commits("admit");
        assertThat(commits.stream().filter(commit -> commit.decidedUs() / 10_000_000 == 1))
                .as("from 10 to 20 s")
                .hasSizeBetween(5, 11);
        for (int index = 33; index < commits.size(); index++) {
            assertThat(commits.get(index).begunUs() - commits.get(index - 1).begunUs())
                    .isGreaterThanOrEqualTo(1_000_000);
        }
    }

    private Stage queue(String alsoDoes) {
        return new Stage(folder).path(3, 0.15).actuators("b/latch").rules("""
                        bag a/jobs
                        bag b/census holds ("n", 0)
                        rule admit
                        when
                          get a/jobs ("v", ?id)
                        do
                          get b/census ("n", ?n)
                          put b/census ("n", ?n + 1)
                          put b/latch ("v", ?id)
                        """ + alsoDoes + "\nend");
    }

    private Stage door(String counter) {
        Stage stage = new Stage(folder)
                .path(3, 0.15)
                .device("a/reader", "event", "")
                .actuators("a/latch")
                .rules("""
                        bag COUNTER holds ("n", 0)
                        rule admit
                        when
                          get a/reader ("v", ?id)
                        do
                          get COUNTER ("n", ?n)
                          put COUNTER ("n", ?n + 1)
                          put a/latch ("v", ?id)
                        end""".replace("COUNTER", counter));
        LongStream.rangeClosed(1, BADGES).forEach(id -> stage.sample(2_000 + 30 * id, "a/reader", id, "admit"));
        return stage;
    }

    private static List<Attempt> assertTakenInOrder(Played played) {
        List<Attempt> commits = played.commits("admit");
        assertThat(commits)
                .extracting(
                        commit -> requireNonNull(commit.ops().get(0).tuple()).get(1))
                .isEqualTo(LongStream.rangeClosed(1, BADGES).mapToObj(Value::of).toList());
        return commits;
    }
}
