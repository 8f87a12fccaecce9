package org.rouse.gateway.cell;

import org.jspecify.annotations.Nullable;
import org.rouse.wire.DeviceLife;
import org.rouse.wire.GatewayLink;

/**
 * Chooses the mark with which one device is spoken to: that of its last frame, or else of its logged {@link DeviceLife}. A wrong choice loses the
 * frame. A device that is in another life takes an unmarked frame as a call to speak, so one that may be is sent some.
 */
final class SpokenMark {
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private DeviceLife life = DeviceLife.UNKNOWN;
    private @Nullable Integer heard;
    private int frames;

    DeviceLife life() {
        return life;
    }

    /** By a roster. The device may have joined through another gateway since it was last heard. */
    void enrolled(DeviceLife logged) {
        heard = logged.nonce() == life.nonce() ? heard : null;
        life = logged;
    }

    void welcomed(DeviceLife logged) {
        life = logged;
        heard = null;
    }

    void heard(int mark) {
        heard = mark;
    }

    /** @param isOwedParts such a frame is too dear to lose, unless the mark is in doubt */
    int next(GatewayLink link, long hardwareId, boolean mayBeInAnotherLife, boolean isOwedParts) {
        int logged = life.isMarked() ? link.markOf(hardwareId, life) : DeviceLife.UNMARKED;
        int likely = heard != null ? heard : logged;
        boolean seeks = mayBeInAnotherLife && (!isOwedParts || likely != logged);
        // A quarter of the turns, with no period that could fall in step with a device's windows.
        return seeks && (++frames * GOLDEN_RATIO) >>> (Integer.SIZE - 2) == 0 ? DeviceLife.UNMARKED : likely;
    }
}
