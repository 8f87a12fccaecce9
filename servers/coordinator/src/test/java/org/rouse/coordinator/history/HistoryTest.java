package org.rouse.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.coordinator.volumes.UnwrittenRecords;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.shard.clients.DecisionRun;
import org.rouse.shard.state.Hashes;

class HistoryTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final SimulatedDisk disk = new SimulatedDisk(clock, new SplittableRandom(1));
    private long missed;

    @Test
    void aReplayAfterACrashLeavesEachDecisionThereOnce() {
        add(open(100), 1, 100_000);
        disk.crash();
        DecisionHistory restarted = open(100);
        add(restarted, 70_001, 120_000);

        assertThat(recall(restarted, Recall.newBuilder()))
                .isEqualTo(LongStream.range(0, 120_000)
                        .map(back -> 120_000 - back)
                        .boxed()
                        .toList());
        assertThat(missed).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWrongBitInAFileHidesADecisionInSilence(boolean isOfAnEarlierRelease) throws IOException {
        DecisionHistory writer = open(100);
        for (int first = 1; first <= 9; first += 3) {
            add(writer, first, first + 2L);
            writer.write();
        }
        clock.advance(100_000);
        String file = disk.list().get(0);
        ByteArrayOutputStream sound = new ByteArrayOutputStream();
        for (ByteArrayInputStream in = new ByteArrayInputStream(disk.read(file)); in.available() > 0; ) {
            HistoryBlock.Builder block = HistoryBlock.parseDelimitedFrom(in).toBuilder();
            (isOfAnEarlierRelease ? block.clearCrc() : block).build().writeDelimitedTo(sound);
        }
        for (int bit = -1; bit < 8 * sound.size(); bit++) {
            byte[] bytes = sound.toByteArray();
            if (bit >= 0) {
                bytes[bit / 8] ^= (byte) (1 << (bit % 8));
            }
            disk.list().forEach(old -> disk.delete(Disk.Lane.BULK, old, failure -> {}));
            disk.append(Disk.Lane.BULK, file, List.of(ByteBuffer.wrap(bytes)), failure -> {});
            clock.advance(100_000);
            DecisionHistory reader = open(100);
            add(reader, 10, 10);
            reader.write();
            missed = 0;
            List<Long> found = recall(reader, Recall.newBuilder().setSinceUs(2).setUntilUs(8));
            if (bit < 0 || missed == 0) {
                assertThat(found).as("with bit %d flipped", bit).containsExactly(8L, 7L, 6L, 5L, 4L, 3L, 2L);
            }
            clock.advance(100_000);
        }
    }

    /** history-of-a-point-empties-after-5-s */
    @ParameterizedTest
    @ValueSource(strings = {"speed", "SAT.PV"})
    void aPointIsFoundInAWrittenBlock(String point) {
        DecisionHistory history = open(100);
        Decision.Builder decision = Decision.newBuilder().setProposedUs(1);
        decision.addOpsBuilder()
                .setBag("b1/fan.2")
                .getEntryBuilder()
                .getTupleBuilder()
                .addFieldsBuilder()
                .setText(point);
        history.add(DecisionRun.of(
                Decisions.newBuilder().addDecisions(decision).setCursor(1).build()));
        history.write();
        clock.advance(10_000_000);

        assertThat(recall(history, Recall.newBuilder().setName("b1/fan.2." + point)))
                .containsExactly(1L);
        assertThat(recall(history, Recall.newBuilder().setName("b1/fan.2.other")))
                .isEmpty();
    }

    @Test
    void aNameAndTimesNarrowIt() {
        DecisionHistory history = open(100);
        add(history, 1, 5_000);

        assertThat(recall(
                        history,
                        Recall.newBuilder().setName("rule-7").setSinceUs(1_000).setUntilUs(1_300)))
                .containsExactly(1_207L, 1_107L, 1_007L);
    }

    @Test
    void blocksThatArePassedOverUnreadAreNotCountedAsMissed() {
        DecisionHistory history = open(100);
        add(history, 1, 5_000);
        history.add(DecisionRun.of(Decisions.newBuilder()
                .addDecisions(Decision.newBuilder()
                        .setKey("Tür")
                        .setTxn(TxnId.newBuilder().setHome("b.1").setTerm(2).setCounter(3))
                        .setProposedUs(5_001))
                .setCursor(5_001)
                .build()));
        add(history, 5_002, 9_000);

        assertThat(recall(history, Recall.newBuilder().setName("Tür"))).containsExactly(5_001L);
        assertThat(recall(history, Recall.newBuilder().setName("b.1.2.3"))).containsExactly(5_001L);
        assertThat(recall(history, Recall.newBuilder().setName("nothing"))).isEmpty();
        assertThat(missed).isZero();
    }

    @Test
    void theOldestFilesGoAndAreReportedAsMissed() {
        DecisionHistory history = open(2);
        add(history, 1, 200_000);

        int kept = recall(history, Recall.newBuilder()).size();
        assertThat(disk.list()).hasSize(2);
        assertThat(missed).isPositive().isEqualTo(200_000L - kept);
    }

    @Test
    void anInternalErrorInOneFileIsReportedAndItsDecisionsAreMissed() {
        add(open(100), 1, 100_000);
        String oldest = disk.list().get(0);
        InvocationHandler faulty = (proxy, method, arguments) -> {
            if (method.getName().equals("read") && arguments[0].equals(oldest)) {
                throw new IllegalStateException("planted");
            }
            return method.invoke(disk, arguments);
        };
        Disk through = (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, faulty);
        List<Throwable> errors = new ArrayList<>();
        DecisionHistory history = new DecisionHistory(
                "b1", clock, through, clock::execute, 100, new UnwrittenRecords(Assertions::fail), errors::add);
        add(history, 99_001, 100_000);

        int found = recall(history, Recall.newBuilder()).size();
        assertThat(missed).isPositive().isEqualTo(100_000L - found);
        assertThat(errors).extracting(Throwable::getMessage).containsOnly("planted");
    }

    @Test
    void whatIsWrittenBeforeASnapshotDoesNotWaitForTheThreadThatPacks() {
        DecisionHistory history = new DecisionHistory(
                "b1", clock, disk, neverRun -> {}, 100, new UnwrittenRecords(Assertions::fail), Assertions::fail);
        add(history, 1, 10_000);
        history.write();
        clock.advance(1_000_000);
        disk.crash();
        DecisionHistory restarted = open(100);
        add(restarted, 10_001, 10_001);

        assertThat(recall(restarted, Recall.newBuilder())).hasSize(10_001);
        assertThat(missed).isZero();
    }

    @Test
    void whatAFailedSyncLeftReadableOutlastsALaterPowerCut() {
        DecisionHistory history = open(100);
        disk.failNextSync();
        add(history, 1, 2_000);

        assertAllOutlastAPowerCut(history, 2_000);
    }

    @Test
    void writesThatFailDoNotPushOutWhatIsKept() {
        DecisionHistory history = open(5);
        add(history, 1, 1_000);
        history.write();
        clock.advance(1_000_000);
        disk.setCapacityBytes(0);

        for (long number = 1_001; number <= 1_020; number++) {
            add(history, number, number);
            clock.advance(10_000_000);
        }

        assertThat(recall(history, Recall.newBuilder())).hasSize(1_000);
    }

    @Test
    void syncsThatFailAndLeaveSmallFilesDoNotPushOutWhatIsKept() {
        DecisionHistory history = open(5);
        add(history, 1, 1_000);

        for (long number = 1_001; number <= 1_020; number++) {
            disk.failNextSync();
            add(history, number, number);
            clock.advance(10_000_000);
        }

        assertThat(recall(history, Recall.newBuilder())).hasSize(1_020);
    }

    @Test
    void theLimitHoldsThroughRestarts() {
        for (long first = 1; first < 400_000; first += 10_000) {
            add(open(3), first, first + 9_999);
            clock.advance(10_000_000);
        }

        assertThat(disk.usedBytes()).isBetween(1L << 20, 3L << 20);
    }

    @Test
    void restartsDoNotPushOutWhatIsKept() {
        for (long number = 1; number <= 20; number++) {
            add(open(5), number, number);
            clock.advance(10_000_000);
        }
        DecisionHistory history = open(5);
        add(history, 21, 21);

        assertThat(recall(history, Recall.newBuilder())).hasSize(21);
    }

    @Test
    void decisionsOutlastAPowerCutThoughTheProcessEndedBeforeItHeardOfAFailedSync() {
        Loop dead = new VirtualClock(0);
        DecisionHistory history = new DecisionHistory(
                "b1", dead, disk, neverRun -> {}, 100, new UnwrittenRecords(Assertions::fail), Assertions::fail);
        add(history, 1, 100);
        disk.failNextSync();
        history.write();
        clock.advance(1_000_000);

        assertAllOutlastAPowerCut(open(100), 100);
    }

    private void assertAllOutlastAPowerCut(DecisionHistory history, int decisions) {
        history.write();
        clock.advance(1_000_000);
        disk.crash();
        DecisionHistory restarted = open(100);
        add(restarted, decisions + 1, decisions + 1);

        assertThat(recall(restarted, Recall.newBuilder())).hasSize(decisions + 1);
    }

    @Test
    void decisionsExpireOnlyOnceBothTheDateAndTheSteadyClockSayThatTheyAreOld() {
        AtomicLong steadyUs = new AtomicLong();
        DecisionHistory history = open(1);
        history.ageBy(steadyUs::get);
        history.keep(Duration.ofSeconds(100), 100);
        add(history, 1, 100_000);

        clock.advance(200_000_000);
        add(history, 100_001, 150_000);
        assertThat(recall(history, Recall.newBuilder())).as("by the date alone").hasSize(150_000);

        steadyUs.set(200_000_000);
        add(history, 150_001, 200_000);
        assertThat(recall(history, Recall.newBuilder())).hasSizeBetween(50_000, 100_000);
    }

    @Test
    void theHistoryWarnsBeforeItsSizeCutsItsTimeShortAndStopsOnceItHasRoom() {
        DecisionHistory history = open(100);
        history.keep(Duration.ofDays(1), 4);
        int added = 0;
        for (; added < 400_000 && !history.fallsShort(); added += 1_000) {
            add(history, added + 1L, added + 1_000L);
        }
        assertThat(recall(history, Recall.newBuilder())).hasSize(added);

        history.keep(Duration.ofDays(1), 40);
        assertThat(history.fallsShort()).isFalse();
    }

    private DecisionHistory open(int mostMib) {
        return new DecisionHistory(
                "b1", clock, disk, clock::execute, mostMib, new UnwrittenRecords(Assertions::fail), Assertions::fail);
    }

    private void add(DecisionHistory history, long first, long last) {
        for (long number = first; number <= last; number++) {
            Decision.Builder decision = Decision.newBuilder()
                    .setRule("rule-" + number % 100 + ":lab")
                    .setProposedUs(number)
                    .setDetail(Hashes.of("a" + number) + " " + Hashes.of("b" + number));
            history.add(DecisionRun.of(Decisions.newBuilder()
                    .addDecisions(decision)
                    .setCursor(number)
                    .build()));
            clock.advance(100);
        }
    }

    private List<Long> recall(DecisionHistory history, Recall.Builder recall) {
        List<Long> numbers = new ArrayList<>();
        Transport alone = new Transport() {
            @Override
            public String self() {
                return "coordinator-1";
            }

            @Override
            public void send(String node, String mailbox, byte[] message) {}

            @Override
            public void listen(String mailbox, Loop loop, Receiver receiver) {}
        };
        OtherHistories none = new OtherHistories("b1", clock, new GuardedTransport(alone, node -> true), List::of);
        SharedHistory shared = new SharedHistory(history, none, clock);
        do {
            shared.recall(recall.build(), 0, page -> {
                page.getDecisionsList().forEach(decision -> numbers.add(decision.getProposedUs()));
                missed += page.getMissed();
                recall.setBefore(page.getCursor());
            });
            clock.advance(0);
        } while (recall.getBefore() != 0);
        return numbers;
    }
}
