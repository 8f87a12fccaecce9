package org.rouse.messages;

import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.DeviceSpec;

/** What is true of wired equipment, whichever protocol reaches it. */
public final class Wiring {
    private Wiring() {}

    /** Whether the device's gateway keeps its locks and reaches it by wire. */
    public static boolean isWired(DeviceSpec device) {
        return device.hasModbus() || device.hasBacnet();
    }

    /** Whether the output goes back to its controller's own value when Rouse commands nothing. */
    public static boolean relinquishes(DeviceSpec device, String point) {
        return device.getBacnet().getObjectsList().stream()
                .anyMatch(object -> object.getCommandable() && object.getPoint().equals(point));
    }

    /** Which objects of which controller the points are. An edit of anything else needs no new join. */
    public static BacnetSpec mapping(BacnetSpec spec) {
        BacnetSpec.Builder mapping = BacnetSpec.newBuilder().setDevice(spec.getDevice());
        spec.getObjectsList()
                .forEach(object ->
                        mapping.addObjects(object.toBuilder().clearDeadband().clearTolerance()));
        return mapping.build();
    }
}
