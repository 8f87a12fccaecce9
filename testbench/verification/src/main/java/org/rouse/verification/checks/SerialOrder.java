package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Times;

/**
 * The commits can be put in one order in which each tuple is put, then read, then removed, and in which a transaction
 * that was decided before another began comes first. That is so if these demands form no cycle.
 *
 * <p>Nodes 0 to n-1 are the commits. Node n+i is the moment of commit i's decision: chaining the moments gives real time
 * in 3n edges instead of n squared.
 */
final class SerialOrder {
    private final History history;
    private final List<Commit> commits;
    private final Graph graph;

    private SerialOrder(History history) {
        this.history = history;
        this.commits = history.commits();
        this.graph = new Graph(2 * commits.size());
    }

    static void check(History history, Findings findings) {
        SerialOrder order = new SerialOrder(history);
        history.bags().forEach(order::addTuples);
        order.addRealTime();
        List<Attempt> cycle = order.graph.cycle().stream()
                .filter(node -> node < order.commits.size())
                .map(node -> order.commits.get(node).attempt())
                .toList();
        if (!cycle.isEmpty()) {
            findings.add(
                    "each of these " + cycle.size()
                            + " commits must come before the next, and the last before the first",
                    cycle);
        }
    }

    private void addTuples(BagHistory bag) {
        bag.lives().forEach(life -> precedes(life.putter(), life.remover()));
        Map<Long, Commit> eventTakers = new HashMap<>();
        for (BagHistory.Use use : bag.uses()) {
            if (use.op().verb() == RecordedOp.Verb.GET && bag.isSensed(use.op())) {
                eventTakers.putIfAbsent(use.op().id(), use.commit());
            }
        }
        for (BagHistory.Use use : bag.uses()) {
            RecordedOp op = use.op();
            Life life = bag.life(op);
            if (life != null && op.verb() != RecordedOp.Verb.PUT) {
                precedes(life.putter(), use.commit());
                precedes(use.commit(), life.remover());
                if (op.verb() == RecordedOp.Verb.GET) {
                    precedes(life.remover(), use.commit());
                }
            } else if (op.verb() == RecordedOp.Verb.RD) {
                precedes(use.commit(), eventTakers.get(op.id()));
            }
        }
    }

    private void addRealTime() {
        int moments = commits.size();
        for (Commit commit : commits) {
            graph.add(commit.index(), moments + commit.index());
            if (commit.index() > 0) {
                graph.add(moments + commit.index() - 1, moments + commit.index());
            }
            int over = Times.countUpTo(commits, Commit::decidedUs, commit.begunUs() - history.slackUs() - 1);
            if (over > 0) {
                graph.add(moments + over - 1, commit.index());
            }
        }
    }

    private void precedes(@Nullable Commit one, @Nullable Commit other) {
        if (one != null && other != null && one.index() != other.index()) {
            graph.add(one.index(), other.index());
        }
    }
}
