package org.rouse.simulation.play;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.platform.VirtualClock;
import org.rouse.record.ClientAnswer;
import org.rouse.record.FaultLine;
import org.rouse.record.MemoryRecorder;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.simulation.Scenarios;

class PlayTest {
    private static final long SECOND_US = 1_000_000;

    private final VirtualClock clock = new VirtualClock(0);
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final Scripted cluster = new Scripted();

    @Test
    void timeZeroWaitsForTheLastDeviceAndAnIdleRunEndsSoonAfterItsDuration(@TempDir Path folder) throws IOException {
        cluster.survey = new Survey(3, 0, 0, 0, 0, 0);
        CompletableFuture<RecordLine.Run> run = play(folder, "").start(0);
        clock.advance(7 * SECOND_US);
        cluster.survey = new Survey(4, 0, 0, 0, 0, 0);
        clock.advance(60 * SECOND_US);

        assertThat(run).isCompleted();
        assertThat(run.join().zeroUs()).isBetween(7 * SECOND_US, 8 * SECOND_US);
        assertThat(run.join().endUs() - run.join().zeroUs()).isEqualTo(50 * SECOND_US);
    }

    @Test
    void aDeviceThatNeverJoinsFailsTheRunAndSaysSo(@TempDir Path folder) throws IOException {
        cluster.survey = new Survey(3, 0, 0, 0, 0, 0);
        CompletableFuture<RecordLine.Run> run = play(folder, "").start(0);
        clock.advance(130 * SECOND_US);
        assertThatThrownBy(() -> run.getNow(null)).hasMessageContaining("3 of 4 devices have joined");
    }

    @Test
    void clientsAskAgainAndSettlingGivesUpAfterAMinute(@TempDir Path folder) throws IOException {
        cluster.silentKey = "missing";
        CompletableFuture<RecordLine.Run> run = play(folder, "").start(0);
        clock.advance(200 * SECOND_US);

        assertThat(run).isCompleted();
        assertThat(run.join().endUs() - run.join().zeroUs()).isEqualTo(105 * SECOND_US);
        assertThat(recorder.lines().stream()
                        .filter(ClientAnswer.class::isInstance)
                        .map(line -> ((ClientAnswer) line).key() + " " + ((ClientAnswer) line).outcome()))
                .containsExactly("note COMMITTED", "garbled COMMITTED", "missing UNANSWERED");
    }

    @Test
    void overlappingFaultsEndWithTheLastAndOneForALeaderWaitsUntilThereIsOne(@TempDir Path folder) throws IOException {
        cluster.leader = null;
        CompletableFuture<RecordLine.Run> run = play(folder, """
                faults:
                  - {at: 1s, do: kill, target: coordinator 1, for: 4s}
                  - {at: 2s, do: kill, target: coordinator 1, for: 8s}
                  - {at: 3s, do: pause, target: leader b1}
                  - {at: 7s, do: isolate, target: follower b1}
                  - {at: 20s, do: jam, target: device b1/*a*, for: 1s}
                """).start(0);
        clock.advance(6 * SECOND_US + SECOND_US / 2);
        cluster.leader = "coordinator-2";
        clock.advance(100 * SECOND_US);

        assertThat(run).isCompleted();
        assertThat(cluster.faults)
                .containsExactly(
                        "1 kill coordinator-1",
                        "6 pause coordinator-2",
                        "7 isolate coordinator-3",
                        "10 end kill coordinator-1",
                        "20 jam b1/damper",
                        "20 jam b1/fan",
                        "21 end jam b1/damper",
                        "21 end jam b1/fan");
    }

    @Test
    void aWhenFaultStrikesOnceAndOnlyAfterItIsArmed(@TempDir Path folder) throws IOException {
        Play play = play(folder, """
                faults:
                  - {when: locked purge, after: 5s, do: kill, target: gateway b1/gw}
                  - {when: decided settle, after: 5s, do: pause, target: gateway b2/gw}
                """);
        assertThat(play.start(0)).isNotDone();
        clock.advance(2 * SECOND_US);
        play.decided("purge", true, clock.wallUs());
        clock.advance(4 * SECOND_US);
        List.of("b1/co2", "b1/damper", "b1/fan").forEach(device -> play.lockChanged(device, 1, true));
        play.decided("settle", true, SECOND_US);
        play.decided("settle", false, clock.wallUs());
        assertThat(cluster.faults).isEmpty();

        play.lockChanged("b2/lamp", 1, true);
        play.decided("purge", true, clock.wallUs());
        play.decided("settle", true, clock.wallUs());
        play.decided("settle", true, clock.wallUs());
        assertThat(cluster.faults).containsExactly("5 kill b1/gw", "5 pause b2/gw");
    }

    private Play play(Path folder, String settings) throws IOException {
        return new Play(
                clock,
                Scenarios.lab(folder, settings, ""),
                cluster,
                recorder,
                new Play.Label("sim", "textbook"),
                progress -> {});
    }

    /** Commits each request at its third try. */
    private final class Scripted implements Cluster {
        final List<String> faults = new ArrayList<>();
        Survey survey = new Survey(4, 0, 0, 0, 0, 0);

        @Nullable
        String leader = "coordinator-1";

        String silentKey = "";
        long zeroUs;

        @Override
        public CompletableFuture<Survey> survey() {
            return completedFuture(survey);
        }

        @Override
        public void playStimuli(long zeroWallUs) {
            zeroUs = zeroWallUs;
        }

        @Override
        public void copyDisks() {}

        @Override
        public void fault(FaultLine.Target target, String name, Fault.Action action, boolean begins) {
            faults.add((clock.wallUs() - zeroUs) / SECOND_US + (begins ? " " : " end ") + action + " " + name);
        }

        @Override
        public @Nullable String leaderOf(String building) {
            return leader;
        }

        @Override
        public List<String> membersOf(String building) {
            return List.of("coordinator-1", "coordinator-2", "coordinator-3");
        }

        @Override
        public CompletableFuture<Reply> submit(Request request, int tries) {
            if (tries == 0 || request.key().equals(silentKey)) {
                return new CompletableFuture<>();
            }
            return tries == 1
                    ? failedFuture(new IOException("connection refused"))
                    : completedFuture(new Reply(Outcome.COMMITTED, null, "b2:1:1"));
        }

        @Override
        public CompletableFuture<Void> stopHardware() {
            return completedFuture(null);
        }

        @Override
        public CompletableFuture<List<RecordLine.Bag>> storeBags(String building) {
            return completedFuture(List.of());
        }
    }
}
