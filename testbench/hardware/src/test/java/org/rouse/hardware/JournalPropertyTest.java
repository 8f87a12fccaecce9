package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.device.BoardFlash.FLASH_BYTES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.hardware.JournalModel.DEVICE;
import static org.rouse.hardware.JournalModel.FULL_BYTES;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The journal against {@link JournalModel}. At every step a copy of the flash has its power cut, and is booted. Now and then the
 * run itself goes on from such a copy, and in some spells it does so at nearly every step, as on a dying battery.
 */
class JournalPropertyTest {
    private static final int SEEDS = Integer.getInteger("rouse.journalSeeds", 8);
    /** Enough to erase every page, and to write a checkpoint and all that can be waiting behind it. */
    private static final int MOST_STEPS_TO_CONFIRM = 4_000;

    static LongStream seeds() {
        return LongStream.range(0, SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void newFlashKeepsWhatWasConfirmedThroughACutAtEveryStep(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int pages = List.of(8, 8, 8, 9, 16).get(random.nextInt(5));
        run(new NorFlash(new MemoryFlash(pages), pages), modelFor(seed), random, 3_000, 1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void longRunsOfCutsNeverLoseARecordOrFillTheFlash(long seed) {
        run(new NorFlash(new MemoryFlash(), 8), modelFor(seed), new SplittableRandom(~seed), 60_000, 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRingKeepsWhatWasConfirmedAndSoDoesItsConversion(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        JournalModel model = modelFor(seed);
        RingDisk disk = new RingDisk(new byte[FLASH_BYTES]);
        int turnsAStep = 1 + random.nextInt(2);
        for (int step = random.nextInt(1_000); step > 0; step--) {
            for (int turn = random.nextInt(turnsAStep + 1); turn > 0 && !disk.journal.isBusy(); turn--) {
                model.randomTurn(disk.journal, random);
            }
            RingDisk rebooted = new RingDisk(disk.afterPowerCut(random));
            new JournalModel(model).booted(rebooted.journal);
            if (random.nextInt(100) == 0) {
                disk = rebooted;
                model.booted(disk.journal);
            }
            disk.step();
        }
        MemoryFlash bytes = new MemoryFlash();
        bytes.write(0, disk.afterPowerCut(random));
        run(new NorFlash(bytes, 8), model, random, 1_200, 1);
    }

    /** These writes are few, and only rare tears of them matter, so each is torn many times. */
    @Test
    void tornCheckpointsMarksAndFirstRecordsOfPagesNeverDecideWhatIsKept() {
        SplittableRandom random = new SplittableRandom(1);
        JournalModel model = new JournalModel(200);
        JournalBench bench = boot(new NorFlash(new MemoryFlash(), 8), model);
        for (int turn = 0; turn < 1_500; turn++) {
            model.randomTurn(bench.journal(), random);
            for (; bench.isBusy(); bench.step()) {
                boolean beginsPage = bench.roomInPage() > PAGE_BYTES - CHUNK_BYTES;
                int tears = bench.isErasing() ? 0 : model.isConfirmed() ? 20 : beginsPage ? 100 : 0;
                for (int tear = 0; tear < tears; tear++) {
                    JournalModel ofCopy = new JournalModel(model);
                    JournalBench copy = boot(bench.afterPowerCut(random), ofCopy);
                    goOnAndCutAgain(copy, ofCopy, random);
                    while (copy.isBusy() || eraseSome(copy)) {
                        copy.step();
                    }
                    goOnAndCutAgain(copy, ofCopy, random);
                }
            }
        }
    }

    /** Each spell of power is long enough for an erase, and too short for a checkpoint. */
    @Test
    void aFullDeviceThatNeverFinishesACheckpointGoesOnOnceItsPowerLasts() {
        SplittableRandom random = new SplittableRandom(1);
        JournalModel model = new JournalModel(FULL_BYTES);
        JournalBench bench = boot(new NorFlash(new MemoryFlash(), 8), model);
        while (model.bytes() < FULL_BYTES - 100) {
            model.randomTurn(bench.journal(), random);
            bench.step();
        }
        for (int step = 1; step <= 30_000; step++) {
            if (!bench.journal().isBusy()) {
                model.shortTurn(bench.journal());
            }
            bench.step();
            bench = step % 200 == 0 ? boot(bench.afterPowerCut(random), model) : bench;
        }
        assertThat(model.isConfirmed()).isFalse();
        goOnAndCutAgain(bench, model, random);
    }

    /** Its records leave no pause, so the checkpoint of one page is still unwritten when a boot would need two. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aDeviceThatFillsUpDuringACheckpointHasRoomForALargerOne(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        JournalModel model = new JournalModel(FULL_BYTES);
        JournalBench bench = boot(new NorFlash(new MemoryFlash(), 8), model);
        while (bench.isBusy()) {
            bench.step();
        }
        while (bench.bytesWritten() < FLASH_BYTES) {
            if (bench.bytesWritten() < 3 * PAGE_BYTES) {
                model.shortTurn(bench.journal());
            } else if (!bench.journal().isBusy()) {
                model.randomTurn(bench.journal(), random);
            }
            bench.step();
            if (model.bytes() > PAGE_BYTES) {
                JournalModel ofCopy = new JournalModel(model);
                goOnAndCutAgain(boot(bench.afterPowerCut(random), ofCopy), ofCopy, random);
            }
        }
    }

    /** Its records leave no pause for a checkpoint, so at the end of the sixth page a boot has no room to write the last again. */
    @Test
    void aBootOnFullFlashActsOnATornRecordOnlyOnceItIsSureToStay() {
        SplittableRandom random = new SplittableRandom(1);
        JournalModel model = new JournalModel(200);
        JournalBench bench = boot(new NorFlash(new MemoryFlash(), 8), model);
        while (bench.isBusy()) {
            bench.step();
        }
        while (bench.bytesWritten() < FLASH_BYTES) {
            model.shortTurn(bench.journal());
            bench.step();
            for (int tear = bench.roomInPage() <= 2 * CHUNK_BYTES ? 40 : 0; tear > 0; tear--) {
                JournalModel ofCopy = new JournalModel(model);
                JournalBench copy = boot(bench.afterPowerCut(random), ofCopy);
                boot(copy.afterPowerCut(random), ofCopy);
            }
        }
    }

    private static boolean eraseSome(JournalBench bench) {
        bench.journal().radioSends();
        bench.step();
        return bench.isBusy();
    }

    private static JournalModel modelFor(long seed) {
        return new JournalModel(List.of(FULL_BYTES, 200, 4_900, 4_100).get((int) (seed % 4)));
    }

    private static void run(NorFlash flash, JournalModel model, RandomGenerator random, int steps, int copies) {
        JournalBench bench = boot(flash, model);
        int stepsALife = 1;
        int stepsATurn = 1;
        for (int step = 0; step < steps; step++) {
            if (step % 400 == 0) {
                stepsALife = List.of(2, 10, 100, 300, 5_000, 5_000).get(random.nextInt(6));
                stepsATurn = List.of(1, 1, 2, 10).get(random.nextInt(4));
            }
            if (random.nextInt(stepsATurn) == 0 && (!bench.journal().isBusy() || random.nextInt(50) == 0)) {
                model.randomTurn(bench.journal(), random);
            }
            if (random.nextInt(4) == 0) {
                bench.journal().radioSends();
            }
            for (int copy = 0; copy < copies; copy++) {
                JournalModel ofCopy = new JournalModel(model);
                goOnAndCutAgain(boot(bench.afterPowerCut(random), ofCopy), ofCopy, random);
            }
            if (random.nextInt(stepsALife) == 0) {
                bench = boot(bench.afterPowerCut(random), model);
            } else {
                bench.step();
            }
        }
        goOnAndCutAgain(bench, model, random);
    }

    private static void goOnAndCutAgain(JournalBench bench, JournalModel model, RandomGenerator random) {
        for (int step = 0; !model.isConfirmed(); step++) {
            assertThat(step).isLessThan(MOST_STEPS_TO_CONFIRM);
            bench.step();
        }
        model.booted(new JournalBench(DEVICE, bench.afterPowerCut(random)).journal());
    }

    /** Like firmware, it writes a record before it says anything. */
    private static JournalBench boot(NorFlash flash, JournalModel model) {
        JournalBench bench = new JournalBench(DEVICE, flash);
        model.booted(bench.journal());
        model.shortTurn(bench.journal());
        return bench;
    }
}
