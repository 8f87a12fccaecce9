package org.rouse.cli.terminal;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.rouse.client.Answer;
import org.rouse.rules.Durations;
import org.rouse.tuples.Tuple;

/** Answers and tuples as people read them. */
public final class Answers {
    private Answers() {}

    public static String tuple(List<Object> fields) {
        return Tuple.ofPlain(fields).toString();
    }

    /** Its rule, its key or the commit that it follows. */
    public static String cause(Answer answer) {
        if (answer.follows() != null) {
            return (answer.wasLeftOut() ? "left out of " : answer.wayOut() ? "else of " : "then of ")
                    + answer.follows();
        }
        return Objects.requireNonNullElse(answer.rule(), "key " + answer.key());
    }

    public static String verdict(Answer answer) {
        StringBuilder text = new StringBuilder(answer.outcome());
        if (answer.txn() != null) {
            text.append(' ').append(answer.txn());
        }
        if (answer.reason() != null) {
            text.append(": ").append(answer.reason());
        }
        if (answer.bag() != null) {
            text.append(" at ").append(answer.bag());
        }
        if (answer.detail() != null) {
            text.append(" (").append(answer.detail()).append(')');
        }
        return text.toString();
    }

    /** As a transaction would have it. */
    public static String line(Answer.Op op) {
        return op.op() + " " + op.bag()
                + (op.tuple().isEmpty() ? "" : " " + tuple(op.tuple()))
                + (op.forMs() == null ? "" : " for " + Durations.print(Duration.ofMillis(op.forMs())))
                + (op.owner() == null ? "" : " as " + op.owner()) + (op.ifAble() ? " if able" : "");
    }

    public static String op(Answer.Op op) {
        if (op.proof() != null) {
            return "then when " + line(op) + " " + op.proof() + " within "
                    + Durations.print(Duration.ofMillis(op.withinMs()));
        }
        return (op.stage() == null ? "" : op.wayOut() ? "else " : "then ")
                + line(op)
                + (op.priority() == null ? "" : " at the priority " + op.priority())
                + (op.leftOut() == null ? "" : ", left out (" + op.leftOut() + ")")
                + (op.noVote() ? ", with no vote" : "")
                + (op.preempts() ? ", for the safety put" : "")
                + (op.endsNothing() ? ", which found no such hold and released nothing" : "")
                + (op.heldBy() == null ? "" : held(op.heldBy()));
    }

    private static String held(Answer.Holder holder) {
        return ", but the output stays held at "
                + Tuple.ofPlain(List.of(holder.value())).get(0)
                + (holder.owner() == null ? "" : " by " + holder.owner()) + " at the priority " + holder.priority();
    }

    public static String inFull(Answer answer) {
        StringBuilder text = new StringBuilder(verdict(answer));
        answer.ops().forEach(op -> text.append("\n  ").append(op(op)));
        answer.parts()
                .forEach(part -> text.append("\n  " + part.device() + " is " + part.state()
                        + (part.noVote() ? " (over MQTT)" : "")
                        + (answer.ops().stream()
                                        .anyMatch(op ->
                                                op.heldBy() != null && op.bag().equals(part.device()))
                                ? ", under a hold"
                                : "")
                        + (part.apart() == null ? "" : ", but " + part.apart())));
        return text.toString();
    }
}
