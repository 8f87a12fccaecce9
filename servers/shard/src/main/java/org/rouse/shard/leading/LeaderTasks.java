package org.rouse.shard.leading;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;

/**
 * Runs an event and all that follows from it, one task at a time, so that no part of the leader is re-entered.
 *
 * <p>Matches are brought up to date before any other task, so no decision is taken on a match that has ended and no
 * brief match goes unseen. New work comes last, from one {@link Lane} for each kind, once all that the event set off is known. So an overloaded
 * leader has a backlog of work that holds nothing, and not one of votes, commits and heartbeats.
 *
 * <p>A firing is cheapest in the event that set it off, while its sensor's vote is at hand. So the transactions that earlier events have left
 * have a lane of their own, and do not take that chance from new ones.
 */
public final class LeaderTasks {
    private static final int MOST_STARTS_A_TURN = 64;

    private final Loop loop;
    private final Predicate<Urgency> mayStart;
    private final ArrayDeque<Runnable> matches = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Lane safety = new Lane(this::safetyMayStart);
    private final Lane bagQueues = new Lane(() -> true);
    private final Lane starts = new Lane(() -> hasRoomToStart(this.starts));
    private final Lane backlog = new Lane(() -> hasRoomToStart(this.backlog));
    private final Lane requests = new Lane(() -> true);
    private final Lane reads = new Lane(() -> true);

    /** The work that is furthest along comes first. */
    private final List<Lane> lanes = new ArrayList<>(List.of(safety, bagQueues, starts, backlog, requests, reads));

    private final ArrayDeque<Runnable> endings = new ArrayDeque<>();
    private final List<ErrorSource> suspects = new ArrayList<>();
    private BiConsumer<List<ErrorSource>, Throwable> onError = (blamed, error) -> {
        throw new IllegalStateException(error);
    };
    private Runnable onEvent = () -> {};

    /** What pays for the running task, and since when. New work pays for all that follows from it. */
    private @Nullable Lane payer;

    private long payerSinceUs;
    private int timers;
    private int mostStarts = MOST_STARTS_A_TURN;
    private boolean turnOpen;
    private boolean running;
    private boolean stopped;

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
            if (takesAtOnce(bagQueues)) {
                task.run();
            } else {
                bagQueues.add(Urgency.NORMAL, false, task);
            }
        });
    }

    public void start(Rank rank, Urgency urgency, Runnable task) {
        (urgency == Urgency.SAFETY ? safety : starts).add(rank, task);
    }

    /** Runs a client's request, at once if there is time or it is for {@code safety}; or else the refusal, after {@code patienceUs}. */
    public void request(Urgency urgency, long patienceUs, Runnable work, Runnable refusal) {
        if (urgency == Urgency.SAFETY) {
            work.run();
        } else {
            inTurn(requests, urgency, patienceUs, work, refusal);
        }
    }

    /** Likewise for a client's read. */
    public void read(long patienceUs, Runnable work, Runnable refusal) {
        inTurn(reads, Urgency.NORMAL, patienceUs, work, refusal);
    }

    private void inTurn(Lane lane, Urgency urgency, long patienceUs, Runnable work, Runnable refusal) {
        if (takesAtOnce(lane)) {
            work.run();
            return;
        }
        Loop.Timer[] patience = new Loop.Timer[1];
        Lane.Place place = lane.add(urgency, false, () -> {
            patience[0].cancel();
            work.run();
        });
        patience[0] = after(patienceUs, () -> {
            place.leave();
            refusal.run();
        });
    }

    /** A further lane, whose work comes after all that there are so far. */
    Lane addLane(BooleanSupplier isOpen) {
        Lane lane = new Lane(isOpen);
        lanes.add(lane);
        return lane;
    }

    /** Whether work of the lane need not wait. If so, the lane pays for the rest of the task. */
    boolean takesAtOnce(Lane lane) {
        boolean isFree = lane.isFree();
        if (isFree && !lane.equals(payer)) {
            chargeTo(lane);
        }
        return isFree;
    }

    /** Whether there is time in this turn to start another transaction. */
    boolean hasTimeToStart() {
        return starts.hasTime() && starts.taken() < mostStarts;
    }

    /** A leader that takes on new work only now and then may have to start more than usual in one turn. */
    void expectStarts(int count) {
        mostStarts = Math.max(MOST_STARTS_A_TURN, count);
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
        for (Lane lane : lanes) {
            Runnable work = lane.take();
            if (work != null) {
                openTurn();
                chargeTo(lane);
                return work;
            }
        }
        starts.moveAllTo(backlog);
        return endings.poll();
    }

    private boolean safetyMayStart() {
        return safety.taken() < MOST_STARTS_A_TURN && mayStart.test(Urgency.SAFETY);
    }

    private boolean hasRoomToStart(Lane lane) {
        return safety.size() == 0 && lane.taken() < mostStarts && mayStart.test(Urgency.NORMAL);
    }

    private void chargeTo(@Nullable Lane next) {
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
        turnOpen = false;
        for (Lane lane : lanes) {
            if (lane.renew()) {
                openTurn();
            }
        }
    }
}
