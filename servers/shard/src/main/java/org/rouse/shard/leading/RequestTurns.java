package org.rouse.shard.leading;

import java.util.Comparator;
import java.util.TreeSet;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;

/**
 * The clients' requests that a leader has had no time for yet. They wait here by priority and not in the loop's queue, so that
 * votes, commits and {@code safety} work pass them however many or long they are. One that has waited for too long is turned away unread.
 */
public final class RequestTurns {
    private final Loop loop;
    private final LeaderTasks agenda;
    private final TurnBudget budget = new TurnBudget();
    private final TreeSet<Waiting> waiting =
            new TreeSet<>(Comparator.comparingLong((Waiting each) -> -Rank.headStartUs(each.urgency))
                    .thenComparingLong(each -> each.number));
    private long numbers;
    private boolean turnOpen;

    private final class Waiting {
        final long number = ++numbers;
        final Urgency urgency;
        final Runnable work;
        final Loop.Timer patience;

        Waiting(Urgency urgency, long patienceUs, Runnable work, Runnable refusal) {
            this.urgency = urgency;
            this.work = work;
            patience = agenda.after(patienceUs, () -> {
                waiting.remove(this);
                refusal.run();
            });
        }
    }

    public RequestTurns(Loop loop, LeaderTasks agenda) {
        this.loop = loop;
        this.agenda = agenda;
    }

    /** Runs the work, at once if there is time or it is for {@code safety}; or else the refusal, after {@code patienceUs}. */
    public void take(Urgency urgency, long patienceUs, Runnable work, Runnable refusal) {
        if (urgency == Urgency.SAFETY || (waiting.isEmpty() && budget.hasTime())) {
            serve(work);
        } else {
            waiting.add(new Waiting(urgency, patienceUs, work, refusal));
        }
    }

    private void serve(Runnable work) {
        long beganUs = loop.nowUs();
        work.run();
        long tookUs = loop.nowUs() - beganUs;
        budget.spend(tookUs);
        if (tookUs > 0) {
            openTurn();
        }
    }

    private void openTurn() {
        if (!turnOpen) {
            turnOpen = true;
            loop.execute(() -> agenda.runQuietly(this::beginTurn));
        }
    }

    private void beginTurn() {
        turnOpen = false;
        if (budget.renew()) {
            openTurn();
        }
        serveNext();
    }

    private void serveNext() {
        Waiting next = budget.hasTime() ? waiting.pollFirst() : null;
        if (next != null) {
            next.patience.cancel();
            serve(next.work);
            agenda.run(this::serveNext);
        }
    }
}
