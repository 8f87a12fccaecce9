package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.device.BoardFlash.ERASE_SLICES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NorFlashTest {
    private final NorFlash flash = new NorFlash(new MemoryFlash(), 8);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void onlyWholeBlankWordsOfOnePageCanBeWritten() {
        flash.write(8, new byte[4]);

        assertThatThrownBy(() -> flash.checkWrite(4, 8)).hasMessageContaining("since their last erase");
        assertThatThrownBy(() -> flash.checkWrite(13, 4)).hasMessageContaining("whole words");
        assertThatThrownBy(() -> flash.checkWrite(PAGE_BYTES - 4, 8)).hasMessageContaining("one page");
        erase(ERASE_SLICES);
        flash.checkWrite(4, 8);
    }

    @Test
    void aTornEraseSpoilsItsPageEvenIfThatReadsAsBlank() {
        int blank = 0;
        for (int round = 0; round < 20; round++) {
            flash.write(0, new byte[64]);
            erase(ERASE_SLICES - 1);
            assertThatThrownBy(() -> flash.checkWrite(128, 4)).hasMessageContaining("unfinished");
            flash.cutPower(random);
            blank += Arrays.equals(flash.read(0, PAGE_BYTES), NorFlash.blank(PAGE_BYTES)) ? 1 : 0;
            assertThatThrownBy(() -> flash.checkWrite(128, 4)).hasMessageContaining("unfinished");
            assertThatThrownBy(() -> flash.beginSlice(0, ERASE_SLICES - 1)).hasMessageContaining("after 0");
            erase(ERASE_SLICES);
            flash.checkWrite(0, PAGE_BYTES);
        }
        assertThat(blank).isBetween(1, 19);
    }

    @Test
    void aTornWriteSpoilsItsChunkAndMayReadAsWholeOnlyAtSomeBoots() {
        int fickle = 0;
        for (int offset = 0; offset < PAGE_BYTES; offset += 64) {
            flash.tearWrite(offset, new byte[32], 0, random);
            int lastWord = offset + 28;
            if (!Arrays.equals(flash.read(offset, 32), NorFlash.blank(32))) {
                assertThatThrownBy(() -> flash.checkWrite(lastWord, 4)).hasMessageContaining("unfinished");
            }
            Set<Boolean> whole = new HashSet<>();
            for (int boot = 0; boot < 10; boot++) {
                flash.cutPower(random);
                whole.add(Arrays.equals(flash.read(offset, 32), new byte[32]));
            }
            fickle += whole.size() - 1;
        }
        assertThat(fickle).isPositive();
    }

    private void erase(int slices) {
        for (int slice = 0; slice < slices; slice++) {
            flash.beginSlice(0, slice);
            flash.endSlice();
        }
    }
}
