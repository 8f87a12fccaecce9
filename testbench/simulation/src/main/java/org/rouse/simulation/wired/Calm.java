package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.List;
import org.rouse.simulation.wired.PlantHistory.Trouble;

/** When one device has been left in peace for long enough that everything owed to it must be done. */
final class Calm {
    /** The brief's bound on an action: one wake period, which is a second here, and 10 s. */
    static final long ACTION_US = 11_000_000;

    private final String device;
    private final long boundUs;
    private final List<Trouble> troubles = new ArrayList<>();

    /** An override that is being shown counts as a trouble, since nothing is written in it. */
    Calm(PlantHistory history, String device, long writeUs) {
        this.device = device;
        this.boundUs = ACTION_US + 2 * writeUs;
        history.troubles.stream()
                .filter(trouble -> trouble.touches(device, 0, PlantHistory.NEVER))
                .forEach(troubles::add);
        history.showings.stream()
                .filter(showing ->
                        showing.device().equals(device) && showing.health().equals("override"))
                .forEach(showing ->
                        troubles.add(new Trouble(Trouble.Kind.OUTAGE, device, showing.atUs(), showing.atUs())));
    }

    long boundUs() {
        return boundUs;
    }

    List<Trouble> troubles() {
        return troubles;
    }

    boolean isWholeAt(long atUs) {
        return troubles.stream().noneMatch(trouble -> trouble.touches(device, atUs - boundUs, atUs));
    }

    boolean isAtButForTheDisk(long atUs) {
        return firstButForTheDisk(atUs) == atUs;
    }

    /** The first such moment from this one on. */
    long firstButForTheDisk(long fromUs) {
        for (Trouble trouble : troubles) {
            if (trouble.kind() != Trouble.Kind.HUNG_DISK && trouble.touches(device, fromUs - boundUs, fromUs)) {
                return firstButForTheDisk(trouble.toUs() + boundUs + 1);
            }
        }
        return fromUs;
    }
}
