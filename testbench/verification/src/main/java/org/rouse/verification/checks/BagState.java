package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Limits;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** What a store bag held from one commit until the next that changed it. The first state has no commit. */
record BagState(@Nullable Commit commit, List<Tuple> tuples) {
    /** A derived bag may lag by as long as a reader can hold its old value, and a little more. */
    static final long LONGEST_LAG_US = Times.micros(Limits.DEADLINE) + 5 * Times.SECOND_US;

    static List<BagState> allOf(History history, StoreBag bag) {
        List<BagState> states = new ArrayList<>(List.of(new BagState(null, bag.holds())));
        for (BagHistory.Use use : requireNonNull(history.bag(bag.name())).uses()) {
            BagState last = states.get(states.size() - 1);
            if (use.op().writes() && !use.commit().equals(last.commit)) {
                last = new BagState(use.commit(), new ArrayList<>(last.tuples));
                states.add(last);
            }
            if (use.op().verb() == RecordedOp.Verb.PUT) {
                last.tuples.add(requireNonNull(use.op().tuple()));
            } else if (use.op().verb() == RecordedOp.Verb.GET) {
                last.tuples.remove(use.op().tuple());
            }
        }
        return states;
    }

    long sinceUs() {
        return commit == null ? -Spans.FOREVER_US : commit.decidedUs();
    }

    @Nullable
    Attempt attempt() {
        return commit == null ? null : commit.attempt();
    }

    /** Those of its tuples of one field, of which a derived bag has one at most. */
    List<Value> values() {
        return tuples.stream()
                .filter(tuple -> tuple.size() == 1)
                .map(tuple -> tuple.get(0))
                .toList();
    }
}
