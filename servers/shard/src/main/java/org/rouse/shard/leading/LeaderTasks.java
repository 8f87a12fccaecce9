package org.rouse.shard.leading;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;

/**
 * Runs an event and all that follows from it, one task at a time, so that no part of the leader is re-entered.
 *
 * <p>Matches are brought up to date before any other task, so no decision is taken on a match that has ended and no
 * brief match goes unseen. Transactions start last, by rank, once all that the event set off is known.
 *
 * <p>Only so many start, and for only so long, before the loop has been through all that waits for it. So an overloaded leader has a backlog of
 * transactions that hold nothing and wait by rank, and not one of votes, commits and heartbeats.
 *
 * <p>A firing is cheapest in the event that set it off, while its sensor's vote is at hand. So the backlog does not take that
 * chance from new ones: it gets what they left of the last turn, and a small share in any case. A pressing one never joins it.
 *
 * <p>{@code safety} transactions have a queue and a share of each turn to themselves, whatever their rank.
 */
public final class LeaderTasks {
    private static final int MOST_STARTS_A_TURN = 64;
    private static final int LEAST_OF_THE_BACKLOG_A_TURN = 8;

    private final Loop loop;
    private final Predicate<Urgency> mayStart;
    private final ArrayDeque<Runnable> matches = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final PriorityQueue<Start> safety = new PriorityQueue<>(Comparator.comparing(Start::rank));
    private final PriorityQueue<Start> starts = new PriorityQueue<>(Comparator.comparing(Start::rank));
    private final PriorityQueue<Start> backlog = new PriorityQueue<>(Comparator.comparing(Start::rank));
    private final ArrayDeque<Runnable> endings = new ArrayDeque<>();
    private final List<ErrorSource> suspects = new ArrayList<>();
    private BiConsumer<List<ErrorSource>, Throwable> onError = (blamed, error) -> {
        throw new IllegalStateException(error);
    };
    private Runnable onEvent = () -> {};
    private final TurnBudget safetyTime = new TurnBudget();
    private final TurnBudget startTime = new TurnBudget();
    private final TurnBudget backlogTime = new TurnBudget();
    private final TurnBudget spareTime = new TurnBudget();

    /** What pays for the running task, and since when. A start pays for all that follows from it. */
    private @Nullable TurnBudget payer;

    private long payerSinceUs;
    private int timers;
    private int safetyStarted;
    private int started;
    private int backlogShare = MOST_STARTS_A_TURN;
    private boolean turnOpen;
    private boolean running;
    private boolean stopped;

    private record Start(Rank rank, boolean pressing, Runnable task) {}

    LeaderTasks(Loop loop, Predicate<Urgency> mayStart) {
        this.loop = loop;
        this.mayStart = mayStart;
    }

    /** The way in for every message, timer and commit. It does nothing once the term is over. */
    public void run(Runnable event) {
        tasks.add(onEvent);
        runQuietly(event);
    }

    public void onEvent(Runnable listener) {
        onEvent = listener;
    }

    /** For a tick or a heartbeat, which is no sign that there is work. */
    public void runQuietly(Runnable event) {
        tasks.add(event);
        if (running) {
            return;
        }
        running = true;
        try {
            for (Runnable task = next(); task != null; task = next()) {
                task.run();
            }
        } catch (RuntimeException | StackOverflowError error) {
            stop();
            onError.accept(suspects, error);
        }
        running = false;
    }

    /** No task runs after one that has thrown. The handler is given what that was acting for, the innermost first. */
    public void onError(BiConsumer<List<ErrorSource>, Throwable> handler) {
        onError = handler;
    }

    /** Runs part of a task at once, and names what is to blame if it throws. */
    public void actFor(Supplier<? extends @Nullable ErrorSource> culprit, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError error) {
            ErrorSource suspect = culprit.get();
            if (suspect != null) {
                suspects.add(suspect);
            }
            throw error;
        }
    }

    public Loop.Timer after(long delayUs, Runnable event) {
        return new CountedTimer(delayUs, false, event);
    }

    Loop.Timer punctually(long delayUs, Runnable event) {
        return new CountedTimer(delayUs, true, event);
    }

    /** Whether anything is being timed. */
    boolean hasTimers() {
        return timers > 0;
    }

    private final class CountedTimer implements Loop.Timer {
        private Loop.@Nullable Timer waiting;

        CountedTimer(long delayUs, boolean isPunctual, Runnable event) {
            timers++;
            Runnable due = () -> {
                cancel();
                run(event);
            };
            waiting = isPunctual ? loop.punctually(delayUs, due) : loop.after(delayUs, due);
        }

        @Override
        public void cancel() {
            if (waiting != null) {
                waiting.cancel();
                waiting = null;
                timers--;
            }
        }
    }

    public void match(Runnable task) {
        matches.add(task);
    }

    /** For a task that records several facts in a row. */
    public void matchNow() {
        while (!matches.isEmpty()) {
            matches.remove().run();
        }
    }

    public void soon(Runnable task) {
        tasks.add(task);
    }

    /** As {@link #soon}, for a task that may be followed by any number of its like. Once those have had their time, it waits for the next turn. */
    public void whenThereIsTime(Runnable task) {
        tasks.add(() -> {
            if (!spareTime.hasTime()) {
                loop.execute(() -> run(() -> whenThereIsTime(task)));
                return;
            }
            chargeTo(spareTime);
            task.run();
        });
    }

    public void start(Rank rank, Urgency urgency, Runnable task) {
        (urgency == Urgency.SAFETY ? safety : starts).add(new Start(rank, rank.isPressing(loop.wallUs()), task));
    }

    /** For sending what the event has gathered. */
    public void atEnd(Runnable task) {
        endings.add(task);
    }

    /** How many transactions wait for the leader to have time for them. */
    public int unstarted() {
        return backlog.size();
    }

    public void stop() {
        stopped = true;
    }

    private @Nullable Runnable next() {
        if (stopped) {
            tasks.clear();
            return null;
        }
        if (!matches.isEmpty()) {
            return matches.remove();
        }
        if (!tasks.isEmpty()) {
            return tasks.remove();
        }
        chargeTo(null);
        Start start = nextStart();
        if (start != null) {
            return start.task();
        }
        while (!starts.isEmpty() && !starts.element().pressing()) {
            backlog.add(starts.remove());
        }
        return endings.poll();
    }

    private @Nullable Start nextStart() {
        if (!safety.isEmpty() && mayStart.test(Urgency.SAFETY)) {
            openTurn();
            if (safetyStarted < MOST_STARTS_A_TURN && safetyTime.hasTime()) {
                safetyStarted++;
                started++;
                chargeTo(safetyTime);
                return safety.remove();
            }
        }
        if ((starts.isEmpty() && backlog.isEmpty()) || !mayStart.test(Urgency.NORMAL)) {
            return null;
        }
        openTurn();
        if (!starts.isEmpty() && started < MOST_STARTS_A_TURN && startTime.hasTime()) {
            started++;
            chargeTo(startTime);
            return starts.remove();
        }
        if (!backlog.isEmpty() && backlogShare > 0 && backlogTime.hasTime()) {
            backlogShare--;
            chargeTo(backlogTime);
            return backlog.remove();
        }
        return null;
    }

    private void chargeTo(@Nullable TurnBudget next) {
        if (payer == null && next == null) {
            return;
        }
        long nowUs = loop.nowUs();
        if (payer != null && nowUs > payerSinceUs) {
            payer.spend(nowUs - payerSinceUs);
            openTurn();
        }
        payer = next;
        payerSinceUs = nowUs;
    }

    private void openTurn() {
        if (!turnOpen) {
            turnOpen = true;
            loop.execute(() -> run(this::endTurn));
        }
    }

    private void endTurn() {

        safetyStarted = 0;
        backlogShare = Math.max(LEAST_OF_THE_BACKLOG_A_TURN, MOST_STARTS_A_TURN - started);
        started = 0;
        turnOpen = false;
        for (TurnBudget budget : List.of(safetyTime, startTime, backlogTime, spareTime)) {
            if (budget.renew()) {
                openTurn();
            }
        }
    }
}
