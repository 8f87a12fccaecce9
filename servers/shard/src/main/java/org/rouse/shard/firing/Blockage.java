package org.rouse.shard.firing;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Rule;
import org.rouse.rules.Severity;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/**
 * Why a rule or loop that is due has not committed.
 *
 * <pre>
 * clear --it is due--> waiting --30 s, and a cause is known--> blocked --30 s of another cause--> blocked by that
 * any --it commits, or is no longer due--> clear
 * </pre>
 */
public final class Blockage {
    /** An attempt lasts 25 s at most, so by then one has failed. */
    private static final long PATIENCE_US = 30_000_000;

    public final Rule rule;

    private final LeaderContext context;
    private @Nullable Long sinceUs;
    private @Nullable Cause latest;
    private @Nullable Cause told;
    private long toldSeenUs;
    private boolean hasTried;

    /**
     * What is in a rule's way.
     *
     * @param place a bag, cell, building or order. The rules that one place stops have one cause.
     * @param isALatch whether the alarm {@code latched} tells of it
     */
    public record Cause(String place, String text, boolean isALatch) {
        public Cause(String place, String text) {
            this(place, text, false);
        }
    }

    public Blockage(LeaderContext context, Rule rule) {
        this.context = context;
        this.rule = rule;
    }

    public void due() {
        sinceUs = sinceUs == null ? Long.valueOf(context.steadyUs()) : sinceUs;
    }

    public void clear() {
        sinceUs = null;
        latest = null;
        told = null;
        hasTried = false;
    }

    /** Null unless it is due. */
    public @Nullable Long sinceUs() {
        return sinceUs;
    }

    /** Takes note of what stopped an attempt, or is keeping it waiting. One that is given up for newer values counts only if nothing else is known. */
    public void stopped(HomeTransaction attempt) {
        Progress why = attempt.hindrance();
        if (why != null && sinceUs != null && (!hasTried || !attempt.wasCancelled())) {
            stoppedBy(new Cause(placeOf(why), why.getBag() + ": " + why.getDetail(), why.getLatchedByCount() > 0));
        }
    }

    public void stoppedBy(Cause cause) {
        if (!hasTried && told != null && !told.place.equals(cause.place)) {
            // What kept it from trying is over, and the new cause may be a passing one.
            told = null;
            sinceUs = context.steadyUs();
        }
        latest = cause;
        hasTried = true;
    }

    /** Takes note of what keeps the rule from trying. That does not end the cause which its last attempt met. */
    void keptBackBy(Cause cause) {
        latest = hasTried ? latest : cause;
    }

    /** False while nothing shows whether the cause that an earlier leader or text of the rule met still stands. */
    public boolean hasTried() {
        return hasTried;
    }

    /** What last stood in its way, however briefly. */
    public @Nullable Cause latest() {
        return latest;
    }

    /** People have been told of the cause that is known now. */
    public void tell() {
        if (told == null) {
            told = latest;
            toldSeenUs = context.steadyUs();
        }
    }

    /** The cause to tell people of, or null. It does not follow attempts that blame two places in turn. */
    public @Nullable Cause cause() {
        long nowUs = context.steadyUs();
        if (sinceUs != null && nowUs - sinceUs >= PATIENCE_US) {
            tell();
        }
        if (told != null && latest != null && (latest.place.equals(told.place) || nowUs - toldSeenUs >= PATIENCE_US)) {
            told = latest;
            toldSeenUs = nowUs;
        }
        return told;
    }

    /** A cell that is out of reach or short of time is one cause, whichever of its devices an attempt blames. */
    private String placeOf(Progress why) {
        DeviceSpec device = context.plan().devices().get(why.getBag());
        if (device == null) {
            return why.getReason() == Reason.OVERLOAD ? context.building() : why.getBag();
        }
        boolean isTheCells = why.getReason() == Reason.OVERLOAD
                || why.getReason() == Reason.DEADLINE
                || (why.getReason() == Reason.UNREACHABLE
                        && context.state().conditions().all().stream()
                                .anyMatch(alarm -> alarm.getSubject().equals(device.getCell())
                                        && Severity.standsForOthers(alarm.getKind())));
        return isTheCells ? device.getCell() : why.getBag();
    }
}
