package org.rouse.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one attempt of a rule or of a client's key ended. Every replica writes it when it applies the decision.
 *
 * @param txn as {@link #id} makes it
 * @param decidedUs when this replica applied the decision; after the merge, when the first one did
 * @param reason in lower case, such as "nok"; null for a commit
 * @param bag the bag that is to blame
 * @param ops only of a commit, in line order within each bag
 * @param follows what a follow-up carries out some of; it has neither rule nor key
 * @param votingUs from its beginning until the leader proposed the decision; zero in a record that does not say
 */
public record Attempt(
        String txn,
        @Nullable String rule,
        @Nullable String key,
        long begunUs,
        long decidedUs,
        Outcome outcome,
        @Nullable String reason,
        @Nullable String bag,
        List<RecordedOp> ops,
        @Nullable Stage follows,
        Doubt doubt,
        long votingUs)
        implements RecordLine {
    public Attempt(
            String txn,
            @Nullable String rule,
            @Nullable String key,
            long begunUs,
            long decidedUs,
            Outcome outcome,
            @Nullable String reason,
            @Nullable String bag,
            List<RecordedOp> ops,
            @Nullable Stage follows) {
        this(txn, rule, key, begunUs, decidedUs, outcome, reason, bag, ops, follows, Doubt.NONE, 0);
    }

    public Attempt(
            String txn,
            @Nullable String rule,
            @Nullable String key,
            long begunUs,
            long decidedUs,
            Outcome outcome,
            @Nullable String reason,
            @Nullable String bag,
            List<RecordedOp> ops) {
        this(txn, rule, key, begunUs, decidedUs, outcome, reason, bag, ops, null);
    }

    /** The ops of a commit that stand after so many {@code then}. */
    public record Stage(String txn, int number) {
        /** Whether its follow-ups deliver what was left out. */
        public boolean isDelivery() {
            return number >= RecordedOp.OWED;
        }
    }

    /**
     * What a rule's attempt says that its shard could not know.
     *
     * @param mayBeRepeat whether a commit's match may be the one that committed before
     * @param mayHaveMissed whether a {@code missed} match may never have been
     * @param unheard the devices, or bags of other buildings, whose silence left the doubt
     */
    public record Doubt(boolean mayBeRepeat, boolean mayHaveMissed, List<String> unheard) {
        public static final Doubt NONE = new Doubt(false, false, List.of());

        /** A large record has millions of attempts with no doubt, which share one object. */
        public static Doubt of(boolean mayBeRepeat, boolean mayHaveMissed, List<String> unheard) {
            return mayBeRepeat || mayHaveMissed || !unheard.isEmpty()
                    ? new Doubt(mayBeRepeat, mayHaveMissed, List.copyOf(unheard))
                    : NONE;
        }
    }

    /** As the API shows it. */
    public static String id(String home, long term, long counter) {
        return home + "." + term + "." + counter;
    }

    /** The building whose shard decided it. */
    public String home() {
        int dot = txn.lastIndexOf('.', txn.lastIndexOf('.') - 1);
        return dot < 0 ? txn : txn.substring(0, dot);
    }

    /** The term of the leader that began it, or zero if the id is not one of {@link #id}'s. */
    public long term() {
        int dot = home().length();
        String digits = dot < txn.length() ? txn.substring(dot + 1, txn.lastIndexOf('.')) : "";
        return digits.matches("[0-9]{1,18}") ? Long.parseLong(digits) : 0;
    }

    public boolean committed() {
        return outcome == Outcome.COMMITTED;
    }

    /** Whether it is the record of a match that ended untried. */
    public boolean missed() {
        return "missed".equals(reason);
    }

    /** Whether it tells of an event that came before its rule's other lines were met. */
    public boolean discarded() {
        return "discarded".equals(reason);
    }

    public Attempt timed(long begunUs, long decidedUs) {
        return new Attempt(txn, rule, key, begunUs, decidedUs, outcome, reason, bag, ops, follows, doubt, votingUs);
    }
}
