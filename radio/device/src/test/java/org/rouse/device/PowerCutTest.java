package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.COUNT;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.FIRST_TUPLES;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.NOTE;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.countUp;
import static org.rouse.device.Rig.highPpm;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.device.FakeBoard.Cut;
import org.rouse.device.flash.FlashImage;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Vote;

class PowerCutTest {

    private static final int PARTS = 175;
    private static final byte[] HALF_USED = halfUsedFlash();

    /** The parts are long, so that they take the journal through checkpoints and round the pages. */
    @ParameterizedTest
    @EnumSource(Cut.class)
    void everyPartIsAppliedOnceAndInOrderWhicheverWriteIsCut(Cut cut) {
        Rig uncut = halfUsed();
        runParts(uncut);
        assertThat(uncut.board.writeSizes.stream().mapToInt(bytes -> bytes).sum())
                .isGreaterThan(Board.FLASH_BYTES / 2);
        assertThat(uncut.board.writeSizes).as("slices of erases").contains(0);
        List<String> expected = uncut.board.log.lines;
        assertThat(uncut.board.log.starting("act")).hasSize(PARTS);
        for (int write = 0; write < uncut.board.writeSizes.size(); write++) {
            Rig rig = halfUsed();
            rig.board.planCut(write, cut);
            runParts(rig);
            assertThat(rig.board.cuts).isEqualTo(1);
            assertThat(rig.board.log.lines).as("cut at write %d", write).isEqualTo(expected);
            assertThat(rig.board.moves).isEqualTo(uncut.board.moves);
            assertThat(rig.bag()).isEqualTo(uncut.bag());
        }
    }

    /** The part is long, so that its lock takes longer to write than a vote to send. */
    @Test
    void noOkIsHeardForALockThatAPowerCutKeptFromFlash() {
        Value note = Value.of("n".repeat(30));
        Downlink part = prepare(1, 1, new Op.Put(NOTE, note), new Op.Get(NOTE, note));
        Rig rig = Rig.joined();
        rig.board.planCut(0, Cut.BEFORE);

        rig.tell(part);

        assertThat(rig.board.cuts).isOne();
        assertThat(rig.all(Vote.class)).isEmpty();
        assertThat(rig.ask(part)).isEqualTo(Answer.OK);
    }

    @ParameterizedTest
    @EnumSource(Cut.class)
    void aJoinCutAtItsWriteEndsWithOneSnapshot(Cut cut) {
        Rig rig = new Rig();
        rig.board.planCut(0, cut);
        rig.join(1, FIRST_TUPLES);
        if (rig.bag().isEmpty()) {
            rig.join(1, FIRST_TUPLES);
        }
        assertThat(rig.board.log.starting("restore")).hasSize(1);
        assertThat(rig.ask(prepare(1, 1, countUp(0)))).isEqualTo(Answer.OK);
    }

    @Test
    void aCheckpointOfAFullDeviceDelaysNoActByMoreThanAMillisecond() {
        Rig rig = Rig.joined();
        for (int number = 1; number <= 40; number++) {
            rig.tell(prepare(number, number, new Op.Put(NOTE, Value.of("n".repeat(70)))), commit(number));
        }
        for (int number = 41; number < 1000; number++) {
            rig.tell(prepare(number, number, put(DAMPER, number % 100)));
            rig.board.firmware().received(rig.seal(commit(number)));
            // One for a piece of the checkpoint or a slice of an erase, and one for the record itself.
            rig.board.runMs(2);
            assertThat(rig.board.outputs).containsEntry(DAMPER, Value.of(number % 100));
            rig.board.runMs(3);
        }
        rig.board.cutPower();
        assertThat(rig.bag()).hasSize(42).contains("position=99");
    }

    @Test
    void aHeldSampleAndItsWithdrawalOutliveACheckpoint() {
        Rig rig = halfUsed();
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        rig.sense(PPM, 500);
        Value note = Value.of("n".repeat(40));
        for (int number = 2; number < 100; number++) {
            rig.tell(prepare(number, 1, new Op.Put(NOTE, note), new Op.Get(NOTE, note)));
            rig.tell(commit(number));
        }
        assertThat(FlashImage.of(rig.board.provisioning(), rig.board.flash).checkpointPosition())
                .isPositive();
        rig.board.sensors.clear();
        rig.board.cutPower();
        assertThat(rig.ask(prepare(1, 1, highPpm()))).isEqualTo(Answer.WITHDRAWN);
        rig.tell(release(1));
        assertThat(rig.board.log.starting("publish")).containsExactly("publish 1200", "publish 500");
    }

    @Test
    void recordsThatLeaveNoPauseForACheckpointNeverOverwriteWhatFlashStillNeeds() {
        Rig rig = Rig.joined();
        Op read = new Op.None(NOTE, Condition.equalTo(Value.of("n".repeat(70))));
        for (int number = 1; number < 1500; number++) {
            rig.board
                    .firmware()
                    .received(rig.seal(prepare(number, number, read, put(DAMPER, number % 100)), commit(number)));
            rig.board.runMs(1);
            assertThat(rig.bag()).contains("position=" + rig.board.outputs.get(DAMPER));
        }
        assertThat(rig.board.writeSizes.stream().mapToInt(bytes -> bytes).sum()).isGreaterThan(Board.FLASH_BYTES);
    }

    @Property(tries = 40, seed = "1")
    void whateverIsSaidAndSensedNoLineIsLoggedTwiceAndFlashHoldsWhatWasLogged(@ForAll long seed) {
        Random random = new Random(seed);
        Rig rig = Rig.joined();
        long floor = 1;
        for (int step = 0; step < 2500; step++) {
            long number = floor + random.nextInt(12);
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> say(rig, prepare(number, floor, randomOp(random), randomOp(random)));
                case 4, 5, 6 -> say(rig, commit(number));
                case 7 -> say(rig, release(number));
                case 8 -> say(rig, new Downlink.Logged(ME, 1, random.nextInt(step / 8 + 1)));
                case 9 -> rig.board.sample(random.nextBoolean() ? PPM : BADGE, Value.of(random.nextInt(2000)));
                case 10 -> floor += random.nextInt(5);
                default ->
                    rig.board.planCut(random.nextInt(12), List.of(Cut.values()).get(random.nextInt(4)));
            }
            rig.board.runMs(random.nextInt(4) == 0 ? 100 : random.nextInt(3));
        }
        rig.board.planCut(-1, Cut.AFTER);
        rig.board.runMs(500);
        rig.tell(new Downlink.Floor(ME, floor + 12));
        rig.board.runMs(500);
        FakeLog log = rig.board.log;
        assertThat(log.starting("lock", "unlock"))
                .doesNotHaveDuplicates()
                .hasSize(2 * log.starting("lock").size());
        assertThat(log.starting("act")).isNotEmpty();
        List<String> tuples = rig.bag();
        assertThat(tuples).contains("position=" + rig.board.outputs.get(DAMPER));
        assertThat(tuples.stream()
                        .filter(tuple -> tuple.matches("(count|note)=.*"))
                        .count())
                .isEqualTo(
                        1L + log.starting("add").size() - log.starting("take").size());
    }

    /** Its journal is nearly due for a checkpoint, and its last two pages have to be erased. */
    private static byte[] halfUsedFlash() {
        Rig rig = Rig.joined();
        for (int boot = 0; boot < 130; boot++) {
            rig.board.cutPower();
            rig.board.runMs(20);
            rig.logAll();
        }
        Arrays.fill(rig.board.flash, 6 * Board.PAGE_BYTES, Board.FLASH_BYTES, (byte) 0);
        return rig.board.flash;
    }

    private static Rig halfUsed() {
        Rig rig = Rig.joined();
        System.arraycopy(HALF_USED, 0, rig.board.flash, 0, HALF_USED.length);
        rig.board.cutPower();
        rig.board.runMs(20);
        rig.logAll();
        rig.forgetHistory();
        return rig;
    }

    private static void say(Rig rig, Downlink item) {
        rig.board.firmware().received(rig.seal(item));
    }

    private static Op randomOp(Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> highPpm();
            case 1 -> new Op.None(BADGE, Condition.equalTo(Value.of(random.nextInt(2000))));
            case 2 -> put(COUNT, random.nextInt(3));
            case 3 -> new Op.Get(COUNT, Value.of(random.nextInt(3)));
            case 4 -> new Op.Put(NOTE, Value.of("n".repeat(random.nextInt(45))));
            default -> put(DAMPER, random.nextInt(100));
        };
    }

    /** As a gateway would: each item is repeated until it is answered. */
    private static void runParts(Rig rig) {
        Value note = Value.of("n".repeat(40));
        for (int number = 1; number <= PARTS; number++) {
            Op[] count = countUp(number - 1);
            Downlink part = prepare(
                    number,
                    number,
                    count[0],
                    count[1],
                    put(DAMPER, number % 100),
                    new Op.Put(NOTE, note),
                    new Op.Get(NOTE, note));
            tellUntil(rig, part, item -> item instanceof Vote vote && vote.answer() == Answer.OK);
            long committed = number;
            tellUntil(rig, commit(number), item -> Rig.acknowledges(item, committed));
        }
    }

    private static void tellUntil(Rig rig, Downlink item, Predicate<Uplink> answers) {
        rig.heard.clear();
        for (int tries = 0; rig.heard.stream().noneMatch(answers); tries++) {
            if (tries == 3) {
                throw new AssertionError("no answer to " + item);
            }
            rig.tell(item);
        }
    }
}
