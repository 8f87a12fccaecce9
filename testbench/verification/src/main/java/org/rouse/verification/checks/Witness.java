package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Spans;

/**
 * The time in which a commit saw its match, which places it among the rule's matches. Its decision does not: the room may have changed
 * by then.
 *
 * @param fromUs when all that it read was in place
 * @param votedUs when the first of the bags of its {@code when} vouched for that. A change after it may have gone unseen
 */
record Witness(long fromUs, long votedUs) {
    static Witness of(History history, Rule rule, Commit commit) {
        Rule followed = Followed.by(commit, rule);
        Binding binding = Binding.of(followed.lines(), commit);
        long fromUs = -Spans.FOREVER_US;
        long votedUs = Spans.FOREVER_US;
        for (int index = 0; index < followed.when().size(); index++) {
            RecordedOp op = binding.ops().get(index);
            BagHistory bag = op == null ? null : history.bag(op.bag());
            if (op != null && bag != null) {
                CommittedPart part = history.part(commit.attempt().txn(), op.bag());
                long lockedUs = part == null || part.lock() == null
                        ? commit.begunUs()
                        : part.lock().taken().atUs();
                votedUs = Math.min(votedUs, lockedUs);
                boolean none = followed.when().get(index).is(Line.Verb.NONE);
                fromUs = Math.max(fromUs, none ? lockedUs : cameUs(history, bag, op));
            }
        }
        return new Witness(fromUs, Math.min(votedUs, commit.decidedUs()));
    }

    private static long cameUs(History history, BagHistory bag, RecordedOp op) {
        if (bag.isSensed(op)) {
            DeviceLine read = requireNonNull(bag.device()).published(op.id());
            return read == null ? -Spans.FOREVER_US : history.takenUs(read);
        }
        Life life = bag.life(op);
        return life == null || life.putter() == null
                ? -Spans.FOREVER_US
                : life.putter().decidedUs();
    }
}
