package org.rouse.hardware;

import static org.rouse.device.BoardFlash.FLASH_BYTES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;

import java.util.List;
import java.util.SplittableRandom;
import org.rouse.device.Provisioning;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.wire.CellSecret;

/**
 * Flash that has served another installation, so that firmware starts blank on it. New flash sees no checkpoint and no erase
 * before its device has written 16 KiB, which a short run never does.
 */
public final class UsedFlash {
    private static final Provisioning FORMER =
            new Provisioning("former", 0, List.of(), 1_000_000, true, 0, new CellSecret(new byte[16]).keysOf(0));

    private UsedFlash() {}

    /** Most have pages left to erase, and a journal that is near the end of a page. */
    public static Flash of(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        MemoryFlash flash = new MemoryFlash();
        if (random.nextInt(10) == 0) {
            flash.write(0, new byte[FLASH_BYTES]);
            return flash;
        }
        JournalBench bench = new JournalBench(FORMER, new NorFlash(flash, Physics.FLASH_PAGES));
        Journal journal = bench.journal();
        journal.write(new Change.Installed(FORMER.unitDigest()));
        int bytes = random.nextInt(2 * FLASH_BYTES);
        int room = random.nextInt(100, 600);
        while (bench.bytesWritten() < bytes || bench.roomInPage() > room) {
            for (int filler = bench.roomInPage() > PAGE_BYTES / 4 ? 100 : 20; filler > 0; filler--) {
                journal.write(new Change.Spent(0));
            }
            do {
                bench.step();
            } while (bench.isBusy());
        }
        return flash;
    }
}
