package org.rouse.sequences;

import java.util.Locale;

/** Something that may happen to a building after any entry of its log, and that its plant must not notice. */
enum Disturbance {
    /** The leader dies before it hears that the entry is committed. A follower that has applied the whole log leads a little later.
     * What was lost meanwhile is sent again after a second, and some alarms are looked for only once a second. */
    FAILOVER(2_000_000),

    /** The leader acts on the entry. Then a member that has only a snapshot leads, and gets all that is on its way to the building. */
    SNAPSHOT(2_000_000),

    /** An edit gives every zone, device, bag and rule with "lab" in its name another name. A building believes for a second
     * that another lacks a name, and a rule pauses about as long again after the attempts that this has aborted.
     */
    RENAME(2_500_000);

    /** How much sooner or later anything may happen because of it. */
    final long mostShiftUs;

    Disturbance(long mostShiftUs) {
        this.mostShiftUs = mostShiftUs;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
