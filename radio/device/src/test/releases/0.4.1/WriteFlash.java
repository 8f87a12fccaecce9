package org.rouse.device;

import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.NOTE;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.rouse.device.flash.FlashImage;
import org.rouse.device.memory.Memory;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;

/** Runs the firmware of 0.4.1 on that release's test rig, and saves its flash with what that firmware reads from it. */
final class WriteFlash {
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        save(folder, "young", locked(busy(5), 6));
        save(folder, "first-slot", locked(busy(250), 251));
        save(folder, "second-slot", locked(busy(800), 801));

        Rig torn = busy(800);
        torn.board.planCut(0, FakeBoard.Cut.TORN);
        torn.board.firmware().received(torn.seal(prepare(801, 801, put(DAMPER, 1))));
        torn.board.runMs(1);
        save(folder, "torn-record", torn);

        Rig full = Rig.joined();
        for (int number = 1; number <= 200; number++) {
            full.sense(BADGE, 1_000_000 + number);
            full.sense(PPM, number);
            full.tell(prepare(number, number, new Op.Put(NOTE, Value.of("%048d".formatted(number)))));
            full.tell(commit(number));
        }
        int number = 201;
        while (new FlashImage(full.board.provisioning(), full.board::readFlash).checkpointPosition() == 0) {
            move(full, number++);
        }
        save(folder, "full", full);
        while (full.board.flash[8 * 1024 + 8] == 0) {
            move(full, number++);
        }
        save(folder, "full-amid-a-checkpoint", full);
    }

    private static void move(Rig rig, int number) {
        rig.tell(prepare(number, number, put(DAMPER, number % 100)));
        rig.tell(commit(number));
    }

    private static Rig busy(int parts) {
        Rig rig = Rig.joined();
        for (int number = 1; number <= parts; number++) {
            rig.sense(PPM, number);
            rig.logAll();
            rig.tell(prepare(number, number, put(DAMPER, number % 100)));
            rig.tell(commit(number));
            rig.board.runMs(60_000);
        }
        return rig;
    }

    private static Rig locked(Rig rig, int number) {
        rig.sense(BADGE, 7);
        rig.tell(prepare(number, number, put(DAMPER, 77)));
        return rig;
    }

    private static void save(Path folder, String name, Rig rig) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(name + ".flash.gz")))) {
            out.write(rig.board.flash);
        }
        FlashImage image = new FlashImage(rig.board.provisioning(), rig.board::readFlash);
        Memory memory = image.memory();
        Files.write(folder.resolve(name + ".txt"), List.of(
                "checkpoint=" + image.checkpointPosition(),
                "count=" + rig.newestCount,
                "floor=" + memory.floor(),
                "locks=" + memory.locks().stream().map(lock -> lock.number()).toList(),
                "samples=" + memory.backlog().newest(),
                "unlogged=" + memory.backlog().samples().size(),
                "bag=" + rig.bag()));
    }
}
