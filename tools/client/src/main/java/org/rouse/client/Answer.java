package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a transaction, or one attempt of a rule, ended.
 *
 * @param outcome {@code committed}, {@code aborted} or {@code refused}; from a look-up, {@code unknown} while it runs
 * @param follows of a follow-up, which has neither key nor rule: the commit whose lines after {@code then} it carries out
 * @param wasLeftOut of a follow-up: it delivers what that commit left out
 * @param wayOut with that: they are the lines of the {@code else} of a proof
 * @param bag the one that is to blame
 * @param latchedBy of an abort: the {@code safety} commits whose latches stopped it; see {@link Transaction#resetting}
 * @param mayBeRepeat of a rule's commit: its match cannot be told from the one that committed before
 * @param mayHaveMissed of a {@code missed} attempt: nobody can tell whether there was a match
 * @param unheard with either: the devices, or bags of other buildings, whose silence left the doubt
 * @param voteAgeMs of a commit: the age of its oldest sensor's vote, or zero if none voted
 * @param parts empty in a stream of outcomes
 * @param by of a key: the name of the token that first sent it
 * @param why of a key: the reason that came with it
 * @param missing of a look-up: the buildings that are out of reach, where the key may have another answer
 */
public record Answer(
        String outcome,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String key,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String rule,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String follows,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wasLeftOut,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wayOut,
        String building,
        @Nullable String txn,
        @Nullable String reason,
        @Nullable String bag,
        @Nullable String detail,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> latchedBy,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayBeRepeat,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayHaveMissed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unheard,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int voteAgeMs,
        @Nullable String begun,
        @Nullable String decided,
        List<Op> ops,
        List<Part> parts,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String by,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String why,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> missing) {

    public boolean committed() {
        return outcome.equals("committed");
    }

    /** Whether it committed, and every device has acted, on every proof that it waited for. */
    public boolean applied() {
        return committed()
                && parts.stream()
                        .allMatch(part ->
                                part.state().equals("applied") || part.state().equals("skipped"));
    }

    /**
     * A tuple that was read, taken or put. That of a {@code none} is empty. One after {@code then} has a stage, and a {@code hold} or
     * {@code release} has a priority and an owner.
     *
     * @param preempts of a release that has no line: a {@code safety} put has ended this lower hold
     * @param endsNothing of a release whose owner had no hold at its priority
     * @param heldBy the hold that kept the output at another value, or that keeps it after a release
     * @param noVote its device is reached over MQTT, and was not asked before the commit
     * @param leftOut of a command that says {@code if able}: the health for which its device was not asked
     * @param wayOut it stands in the {@code else} of a proof, whose stages count from 1 again
     * @param proof of an {@code rd} with a stage: the pattern for which that stage waits, for {@code withinMs}
     */
    public record Op(
            String op,
            String bag,
            List<Object> tuple,
            @Nullable String id,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer stage,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String priority,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String owner,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long forMs,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean preempts,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean endsNothing,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Holder heldBy,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noVote,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ifAble,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String leftOut,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wayOut,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String proof,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long withinMs) {
        public Op {
            tuple = Bag.decimals(tuple);
        }
    }

    /** A hold on an output. Its value is a String, Boolean or BigDecimal. */
    public record Holder(@Nullable String owner, String priority, Object value) {
        public Holder {
            value = Bag.decimals(List.of(value)).get(0);
        }
    }

    /**
     * A device's part, whose state is {@code pending} or {@code overdue}, and in the end {@code applied}, {@code dropped}, {@code superseded} or {@code left-out}.
     * With a proof it can also end as {@code skipped} or {@code unproven}.
     *
     * @param apart why it did not stand together with a timed hold of its stage, or may not have
     * @param noVote as in {@link Op}
     */
    public record Part(
            String device,
            String state,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String apart,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noVote) {}
}
