package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.DrivePoint.Kind;

/** A random piece of wired equipment. Its first output is called {@code speed}, and it has a sensor {@code load}. */
abstract sealed class DrawnEquipment permits DrawnDrive, DrawnController {
    final String name;
    final List<DrivePoint> points = new ArrayList<>();
    /** Of its outputs of numbers. It is near no command, or an ignored write would look like a rounded one. Its booleans begin as false. */
    double initial;

    DrawnEquipment(String name) {
        this.name = name;
    }

    List<DrivePoint> outputs() {
        return points.stream().filter(point -> point.kind() == Kind.OUTPUT).toList();
    }

    @Nullable
    DrivePoint point(Kind kind) {
        return points.stream().filter(point -> point.kind() == kind).findFirst().orElse(null);
    }
}
