package org.rouse.hardware;

import java.util.List;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/** A device as the air sees it. Whether it was listening is its own affair. */
public interface Station {
    /** The frame's last hop has just ended here. */
    void frameArrives(Frame frame);

    /** A call for this device, its cell or some group has just ended here. */
    void callArrives(List<WakeAddress> addresses);
}
