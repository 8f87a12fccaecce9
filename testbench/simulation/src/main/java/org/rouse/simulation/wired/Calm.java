package org.rouse.simulation.wired;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rouse.simulation.wired.PlantHistory.Trouble;

/** When one device has been left in peace for long enough that everything owed to it must be done. */
final class Calm {
    /** The brief's bound on an action: one wake period, which is a second here, and 10 s. */
    static final long ACTION_US = 11_000_000;

    /** How long a node may take to be back in service. */
    private static final long RETURN_US = 2_000_000;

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
        joinOverlappingHangs();
        List<Trouble> all = List.copyOf(troubles);
        troubles.replaceAll(trouble ->
                trouble.kind() == Trouble.Kind.HUNG_DISK && all.stream().anyMatch(other -> needsTheDisk(other, trouble))
                        ? new Trouble(Trouble.Kind.OUTAGE, device, trouble.fromUs(), trouble.toUs())
                        : trouble);
        history.showings.stream()
                .filter(showing ->
                        showing.device().equals(device) && showing.health().equals("override"))
                .forEach(showing ->
                        troubles.add(new Trouble(Trouble.Kind.OUTAGE, device, showing.atUs(), showing.atUs())));
    }

    /** The disk does not answer between two such hangs, so they are one. */
    private void joinOverlappingHangs() {
        List<Trouble> hangs = troubles.stream()
                .filter(trouble -> trouble.kind() == Trouble.Kind.HUNG_DISK)
                .sorted(Comparator.comparingLong(Trouble::fromUs))
                .toList();
        troubles.removeAll(hangs);
        ArrayDeque<Trouble> joined = new ArrayDeque<>();
        for (Trouble hang : hangs) {
            Trouble first =
                    (!joined.isEmpty() && hang.fromUs() < joined.getLast().toUs()) ? joined.removeLast() : hang;
            joined.add(new Trouble(first.kind(), first.device(), first.fromUs(), Math.max(first.toUs(), hang.toUs())));
        }
        troubles.addAll(joined);
    }

    /** A gateway cannot start, rejoin, report an override or write after a restart without its disk, so these last as long as it hangs. */
    private boolean needsTheDisk(Trouble trouble, Trouble hang) {
        return switch (trouble.kind()) {
            case HUNG_DISK -> false;
            case OUTAGE -> trouble.device() == null && trouble.touches(device, hang.fromUs() - RETURN_US, hang.toUs());
            case WIPE, INTERFERENCE, SIGNALLED_RESTART -> trouble.touches(device, hang.fromUs() - boundUs, hang.toUs());
        };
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
