package org.rouse.record;

import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;

/**
 * One bound line of a committed transaction.
 *
 * @param tuple read, taken or put; null for {@code none}, and for a proof, which is an {@code rd} with a stage
 * @param id the tuple's id in its bag; ignored for {@code none}
 * @param pattern of {@code rd} and {@code none}, as {@code Pattern.toString} gives it
 * @param number the device's part, or zero in a store bag
 * @param stage how often {@code then} stands above it; above zero it is only promised. See also {@link #TO_OTHER_SITE} and {@link #OWED}
 * @param ifAble whether its line says so, or an operator's word stood for that
 * @param leftOut the health for which its device was not asked, in which case its number is zero
 */
public record RecordedOp(
        Verb verb,
        String bag,
        @Nullable Tuple tuple,
        long id,
        @Nullable String pattern,
        long number,
        @Nullable Claim claim,
        int stage,
        boolean ifAble,
        @Nullable String leftOut) {
    /** The stage of a put for another site, or of a withheld command, that stands above any {@code then}. It is only promised too, but waits for nothing. */
    public static final int TO_OTHER_SITE = 100;

    /** The stage of a command that was left out in its turn. The follow-up that delivers it has this plus the stage of its line. */
    public static final int OWED = 200;

    public RecordedOp(
            Verb verb,
            String bag,
            @Nullable Tuple tuple,
            long id,
            @Nullable String pattern,
            long number,
            @Nullable Claim claim,
            int stage) {
        this(verb, bag, tuple, id, pattern, number, claim, stage, false, null);
    }

    public RecordedOp(Verb verb, String bag, @Nullable Tuple tuple, long id, @Nullable String pattern, long number) {
        this(verb, bag, tuple, id, pattern, number, null, 0);
    }

    /**
     * What a {@code hold} or {@code release} says beyond its tuple.
     *
     * @param priority in lower case
     * @param owner empty in a record from before holds had owners
     * @param lastsUs the time of a timed hold, or zero
     * @param preempts of a release that has no line, by which a {@code safety} put ends a lower hold
     */
    public record Claim(String priority, String owner, long lastsUs, boolean preempts) {
        public Claim(String priority, String owner, long lastsUs) {
            this(priority, owner, lastsUs, false);
        }
    }

    /** What the line does. */
    public enum Verb {
        RD,
        GET,
        PUT,
        NONE,
        HOLD,
        RELEASE
    }

    /** How often {@code then} stands above its line. */
    public int writtenStage() {
        return stage == TO_OTHER_SITE || isOwed() ? 0 : stage;
    }

    /** Whether it was left out in its turn, and is owed until its device returns. */
    public boolean isOwed() {
        return stage == OWED;
    }

    /** Whether it is a release that no line asks for. */
    public boolean preempts() {
        return claim != null && claim.preempts();
    }

    public boolean writes() {
        return verb != Verb.RD && verb != Verb.NONE;
    }
}
