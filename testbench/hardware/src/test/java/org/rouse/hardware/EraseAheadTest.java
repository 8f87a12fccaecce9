package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.hardware.JournalModel.DEVICE;
import static org.rouse.hardware.JournalModel.FULL_BYTES;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step is a millisecond, or one whole record. */
class EraseAheadTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** A boot writes its last record again, and a page that is not sealed yet is of no use to it. */
    @ParameterizedTest
    @CsvSource({"200, 3", "200, 300", "8000, 20", "8000, 60", "8000, 3000"})
    void aRecordWaitsForOneStepAtMostEvenJustAfterABoot(int stateBytes, int recordsALife) {
        JournalModel model = new JournalModel(stateBytes);
        JournalBench bench = filled(model, stateBytes, 8);
        int erases = 0;
        for (int record = 0; record < 12_000; record++) {
            if (random.nextInt(recordsALife) == 0) {
                erases += Arrays.stream(bench.erases()).sum();
                bench = new JournalBench(DEVICE, bench.afterPowerCut(random));
                model.booted(bench.journal());
            }
            model.shortTurn(bench.journal());
            bench.step();
            bench.step();
            assertThat(model.isConfirmed()).as("record %d", record).isTrue();
            bench.journal().radioSends();
            for (int pause = random.nextInt(stateBytes == FULL_BYTES ? 20 : 100); pause > 0; pause--) {
                bench.step();
            }
        }
        assertThat(erases).isGreaterThan(16);
    }

    @ParameterizedTest
    @CsvSource({"200, 8, 1.02", "8000, 8, 1.02", "200, 32, 1.02"})
    void pagesWearAlikeAndHoldLittleButWhatWasWritten(int stateBytes, int pages, double mostWaste) {
        JournalModel model = new JournalModel(stateBytes);
        JournalBench bench = filled(model, stateBytes, pages);
        while (bench.bytesWritten() < 100L * pages * PAGE_BYTES) {
            model.shortTurn(bench.journal());
            settle(bench);
        }
        IntSummaryStatistics erases = Arrays.stream(bench.erases()).summaryStatistics();
        assertThat(erases.getMax() - erases.getMin()).isLessThanOrEqualTo(1);
        assertThat((double) erases.getMax()).isBetween(99.0, 100 * mostWaste);
    }

    @ParameterizedTest
    @CsvSource({"200", "8000"})
    void aDeviceThatAnswersErasesOnlyWhileItSends(int stateBytes) {
        JournalModel model = new JournalModel(stateBytes);
        JournalBench bench = filled(model, stateBytes, 8);
        int slicesAlone = 0;
        for (int record = 0; record < 12_000; record++) {
            model.shortTurn(bench.journal());
            bench.journal().afterWrites(bench.journal()::radioSends);
            for (int step = 0; bench.isBusy(); step++) {
                slicesAlone += step > 2 && record > 2_000 && bench.isErasing() ? 1 : 0;
                bench.step();
            }
        }
        assertThat(slicesAlone).isZero();
        assertThat(Arrays.stream(bench.erases()).sum()).isGreaterThan(16);
    }

    private JournalBench filled(JournalModel model, int stateBytes, int pages) {
        JournalBench bench = new JournalBench(DEVICE, new NorFlash(new MemoryFlash(pages), pages));
        while (model.bytes() < stateBytes - 100) {
            model.randomTurn(bench.journal(), random);
            settle(bench);
        }
        return bench;
    }

    private static void settle(JournalBench bench) {
        do {
            bench.step();
        } while (bench.isBusy());
    }
}
