package org.rouse.device;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.NOTE;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.io.IOException;
import java.io.InputStream;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.rouse.device.flash.FlashImage;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Fragments;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/** The images in {@code 0.1.0} are the flash of a {@link Rig} that the firmware of that release had filled to its limits. */
class RamBudgetTest {
    @Test
    void theSharesOfRamAddUpToNoMoreThanEightKiB() {
        assertThat(RamBudget.POOL_BYTES
                        + RamBudget.BACKLOG_BYTES
                        + RamBudget.NUMBERS_BYTES
                        + RamBudget.JOURNAL_BYTES
                        + RamBudget.FIXED_BYTES
                        + RamBudget.LINK_BYTES)
                .isLessThanOrEqualTo(8 * 1024);
    }

    @Test
    void aDeviceThatIsFloodedWithEventsAndPartsKeepsToItsSharesAndCanStillBeEmptied() {
        Rig rig = Rig.joined();
        for (int number = 1; number <= 200; number++) {
            rig.sense(BADGE, 1_000_000 + number);
            rig.sense(PPM, number);
            rig.tell(prepare(number, number, new Op.Put(NOTE, note(0))));
            rig.tell(commit(number));
        }
        rig.board.runMs(1_000);

        Memory memory = memoryOf(rig);
        assertThat(memory.poolBytes()).isBetween(RamBudget.POOL_FOR_LOCKS_BYTES - 200, RamBudget.POOL_BYTES);
        assertThat(backlogBytes(memory)).isBetween(RamBudget.BACKLOG_BYTES - 20, RamBudget.BACKLOG_BYTES);
        assertThat(rig.ask(prepare(201, 201, new Op.Get(NOTE, note(0))))).isEqualTo(Answer.OK);
    }

    @Test
    void aLongPartIsGatheredOnlyWhereThePoolHasRoomForItsPieces() throws IOException {
        Op[] reads = IntStream.rangeClosed(1, 16)
                .mapToObj(number -> new Op.None(NOTE, Condition.equalTo(note(100 + number))))
                .toArray(Op[]::new);
        Rig empty = Rig.joined();
        Rig full = withFlash("tuples");

        Fragments.split(prepare(100, 100, reads)).forEach(empty::tell);
        Fragments.split(prepare(100, 100, reads)).forEach(full::tell);
        empty.board.runMs(100);
        full.board.runMs(100);

        assertThat(empty.last(Uplink.Vote.class).answer()).isEqualTo(Answer.OK);
        assertThat(full.all(Uplink.Vote.class)).isEmpty();
    }

    @Test
    void theFullPoolAndBacklogOfRelease010OpenWholeWithinTodaysShares() throws IOException {
        Rig rig = withFlash("tuples");

        Memory memory = memoryOf(rig);
        assertThat(memory.bag().of(NOTE)).hasSize(64);
        assertThat(memory.backlog().samples()).hasSizeGreaterThanOrEqualTo(118);
        assertThat(memory.poolBytes()).isLessThanOrEqualTo(RamBudget.POOL_FOR_READINGS_BYTES);
        assertThat(backlogBytes(memory)).isLessThanOrEqualTo(RamBudget.BACKLOG_BYTES);
        assertThat(rig.ask(prepare(100, 100, new Op.Get(NOTE, note(1))))).isEqualTo(Answer.OK);
    }

    @Test
    void theSixtyFourLocksAndEventsOfRelease010OpenWholeAndCommit() throws IOException {
        Rig rig = withFlash("locks");
        assertThat(memoryOf(rig).locks()).hasSize(64);
        assertThat(memoryOf(rig).bag().of(BADGE)).hasSize(64);
        assertThat(memoryOf(rig).poolBytes()).isLessThanOrEqualTo(RamBudget.POOL_FOR_LOCKS_BYTES);

        for (int number = 1; number <= 64; number++) {
            rig.tell(commit(number));
        }
        assertThat(rig.bag()).contains("position=64");
        assertThat(rig.ask(prepare(65, 65, put(DAMPER, 1)))).isEqualTo(Answer.OK);
    }

    private static Rig withFlash(String name) throws IOException {
        Rig rig;
        try (InputStream image = new GZIPInputStream(
                requireNonNull(RamBudgetTest.class.getResourceAsStream("0.1.0/" + name + ".flash.gz")))) {
            rig = Rig.bootedOn(image.readAllBytes());
        }
        // It erases three pages, and writes all that it has in two of them.
        rig.board.runMs(500);
        return rig;
    }

    private static Memory memoryOf(Rig rig) {
        return FlashImage.of(rig.board.provisioning(), rig.board.flash).memory();
    }

    private static int backlogBytes(Memory memory) {
        return memory.backlog().samples().stream()
                .mapToInt(sample -> Backlog.bytesFor(sample.value()))
                .sum();
    }

    private static Value note(int number) {
        return Value.of("%048d".formatted(number));
    }
}
