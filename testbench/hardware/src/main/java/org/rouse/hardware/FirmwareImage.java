package org.rouse.hardware;

import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.Firmware;
import org.rouse.device.Provisioning;
import org.rouse.device.firmware.VotingFirmware;
import org.rouse.device.flash.FlashImage;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** The program that boards run. */
public interface FirmwareImage {
    /** The real firmware. */
    FirmwareImage ROUSE = new FirmwareImage() {
        @Override
        public Firmware load(Board board) {
            return new VotingFirmware(board);
        }

        @Override
        public List<Tuple> bag(Provisioning device, byte[] flash) {
            return FlashImage.of(device, flash).memory().bag().entries().stream()
                    .map(Entry::tuple)
                    .toList();
        }
    };

    Firmware load(Board board);

    /** The bag that a device with this flash holds. */
    List<Tuple> bag(Provisioning device, byte[] flash);
}
