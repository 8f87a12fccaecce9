package org.rouse.gateway.cell;

import static org.rouse.wire.GatewayLink.PREVIOUS_VERSION;
import static org.rouse.wire.GatewayLink.VERSION;

/**
 * Chooses the version of the radio protocol in which one device is spoken to. Firmware takes only its own, so a wrong choice
 * loses the frame and nothing more. Word of the older version may be out of date, or a recording, so where it is in doubt
 * both are tried.
 */
final class SpokenVersion {
    /** By the roster, and by the device's newest frame. Zero if not known. */
    private int listed;

    int heard;

    private int frames;

    void enrolled(int byTheRoster) {
        listed = byTheRoster;
        heard = 0;
    }

    /** The version of the last frame that this process opened. A backup's may be from before the firmware was changed. */
    void remembered(int version) {
        if (version != PREVIOUS_VERSION || listed != VERSION) {
            heard = version;
        }
    }

    int next(boolean isSilent) {
        int likely = heard != 0 ? heard : listed;
        if (likely != 0 && likely != PREVIOUS_VERSION) {
            return VERSION;
        }
        boolean inDoubt = likely == 0 || (isSilent && (heard == 0 || listed == VERSION));
        // The turns have no period, so they cannot fall in step with a device's windows.
        return inDoubt && Integer.bitCount(frames) % 2 == 0 ? VERSION : PREVIOUS_VERSION;
    }

    void sent() {
        frames++;
    }
}
