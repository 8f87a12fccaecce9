package org.rouse.shard.leading;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;

/**
 * How much new work from the plant a leader takes on: devices' reports, and the rounds that wait for its time. While it keeps up it takes each at
 * once. Otherwise it has a <b>window</b>: so many rounds may be under way. It then works in <b>steps</b>. Each waits in the loop's queue behind all
 * votes and commits, fills the window with the newest work of the highest priority, and proposes one entry. So the queues of the loop, the log and
 * the gateways stay short enough for {@code safety} to pass promptly.
 *
 * <pre>
 * open --the loop has been behind several times in a row--> limited --nothing has had to wait for a while--> open
 * </pre>
 *
 * <p>The window follows how long each step had to wait. That is timed from a task that is running, so a process that is only frozen now and then,
 * as by a quota, shows short turns for as long as it keeps up in between.
 */
public final class Intake {
    /** Well above what a process waits for a shared core, which no smaller window would shorten. */
    static final long WANTED_TURN_US = 50_000;

    static final long STEP_US = 40_000;

    private static final long NAP_US = 1_000;
    private static final long LOOKS_APART_US = 20_000;
    private static final long LONG_TURN_US = 30_000;
    /** A pause of any length counts once. */
    private static final int LONG_TURNS_IN_A_ROW = 4;

    private static final double LEAST_WINDOW = 4;
    private static final double GROWS_E_FOLD_IN_US = 300_000;
    private static final double TURNS_AVERAGED = 8;
    /** An entry waits for the threads of the log, the disk and a follower. */
    private static final double TURNS_A_COMMIT = 4;
    /** One long pause says little about the load. */
    private static final long LONGEST_STEP_US = 100_000;

    /** Matches that are logged go before reports that are not. But so many can be overdue that nothing would be served promptly. */
    private static final int REPORTS_LEAD_ONE_STEP_IN = 4;

    /** Reading a report and refusing its firing costs a fraction of a round. With fewer, a leader at a ninth of its needs leaves matches untried for 30 s. */
    private static final int OVERDUE_A_ROUND = 4;

    private static final long OPENS_AFTER_US = 500_000;

    /** Until gateways gather at all, a deep overload sends more messages than the leader can read, and {@code safety} waits behind them. */
    private static final long FIRST_GATHERING_US = 250_000;

    /** An offer that has waited longer is too old to count. */
    private static final long LONGEST_GATHERING_US = 900_000;

    private final LeaderContext context;
    private final Loop loop;
    private final Lane rounds;
    private final Lane reports;
    private final Lane overdue;
    private BooleanSupplier withholdsReports = () -> false;
    private Runnable onChange = () -> {};
    private Executor afterUnread = Runnable::run;
    private IntSupplier underWay = () -> 0;
    private double window = Double.POSITIVE_INFINITY;
    private boolean stepping;
    private boolean wasFull;
    private long steps;
    private long adjustedUs;
    private long fullUs;
    private long emptiedUs;
    private double usualTurnUs;

    private Loop.Timer watchdog = () -> {};
    private boolean timing;
    private long timedUs = Long.MIN_VALUE / 2;
    private long barksUs;
    private int longTurns;

    Intake(LeaderContext context) {
        this.context = context;
        loop = context.loop();
        rounds = context.agenda().addLane(this::takesRounds);
        reports = context.agenda().addLane(this::takesReports);
        overdue = context.agenda().addLane(this::takesOverdue);
    }

    /** Names what counts the transactions that take up the window. */
    public void countWith(IntSupplier counter) {
        underWay = counter;
    }

    /** The listener is run when it has become limited, or open again. */
    public void onChange(Runnable listener) {
        onChange = listener;
    }

    /** Names what runs a task once the messages that have been put aside are read. They are part of the loop's queue. */
    public void waitBehind(Executor unread) {
        afterUnread = unread;
    }

    /** For a simulation, in which reports can be kept waiting however little work there is. */
    public void withholdReportsWhile(BooleanSupplier condition) {
        withholdsReports = condition;
    }

    public boolean isLimited() {
        return window < Double.POSITIVE_INFINITY;
    }

    /** Whether a report need not wait. If so, it has to be read at once. */
    public boolean takesAReport() {
        return !isLimited() && context.agenda().takesAtOnce(reports);
    }

    /** Whether a round need not wait. */
    public boolean takesARound(Urgency urgency) {
        return !isLimited() || (hasRoom() && !rounds.hasAbove(urgency) && !reports.hasAbove(urgency));
    }

    /** Runs the work when there is room for a round. The newest goes first: taken in order, each would wait until it was nearly too late. */
    public Lane.Place addRound(Urgency urgency, Runnable work) {
        return rounds.add(urgency, true, work);
    }

    /** Likewise, but a leader that is only busy for a moment keeps their order. */
    public Lane.Place addReport(Urgency urgency, Runnable work) {
        return reports.add(urgency, isLimited(), work);
    }

    /** For a report that can wait no longer. These need no room in the window, but never take all of the time. */
    public Lane.Place addOverdue(Runnable work) {
        return overdue.add(Urgency.NORMAL, false, work);
    }

    /** For how long gateways may gather reports into one batch. It grows for as long as the leader has enough to do without them. */
    public int gatheringMs() {
        long busyUs = adjustedUs - emptiedUs;
        return isLimited() && busyUs > 0
                ? (int) (Math.min(LONGEST_GATHERING_US, FIRST_GATHERING_US + busyUs) / 1_000)
                : 0;
    }

    /** Times the loop's next turn, unless one has been timed just now: how long it takes to be woken, and to get through all that waits. */
    public void look() {
        if (isLimited()) {
            return;
        }
        long beganUs = loop.nowUs();
        if (!timing && beganUs - timedUs >= LOOKS_APART_US) {
            timing = true;
            setWatchdog();
            loop.after(NAP_US, () -> afterTheQueue(() -> timed(beganUs)));
        } else if (timing && beganUs >= barksUs) {
            // A loop that is far behind looks even at its timers rarely.
            bark();
        }
    }

    private void timed(long beganUs) {
        watchdog.cancel();
        timing = false;
        timedUs = loop.nowUs();
        longTurns = timedUs - beganUs < LONG_TURN_US ? 0 : longTurns;
    }

    private void setWatchdog() {
        watchdog.cancel();
        barksUs = loop.nowUs() + LONG_TURN_US;
        watchdog = loop.after(LONG_TURN_US, this::bark);
    }

    /** Timers go ahead of the queue. At eight times its capacity, a leader that waited for the turn to end would be seconds behind by then. */
    private void bark() {
        if (++longTurns < LONG_TURNS_IN_A_ROW) {
            setWatchdog();
        } else {
            context.agenda().run(this::limit);
        }
    }

    void limit() {
        if (!isLimited()) {
            window = Math.max(LEAST_WINDOW, underWay.getAsInt() / 2.0);
            adjustedUs = loop.nowUs();
            fullUs = adjustedUs;
            emptiedUs = adjustedUs - 1;
            changed();
            stepLater();
        }
    }

    /** All shards step on the same beat, so that one message to each node and one sync serve them all. */
    private void stepLater() {
        long inUs = STEP_US - Math.floorMod(loop.wallUs(), STEP_US);
        long dueUs = loop.nowUs() + inUs;
        loop.punctually(inUs, () -> afterTheQueue(() -> context.agenda().run(() -> step(dueUs))));
    }

    private void afterTheQueue(Runnable task) {
        loop.execute(() -> afterUnread.execute(task));
    }

    private void step(long dueUs) {
        adjust(loop.nowUs() - dueUs);
        context.agenda().expectStarts((int) window);
        stepping = true;
        steps++;
        context.agenda().atEnd(this::endStep);
    }

    private void adjust(long tookUs) {
        long nowUs = loop.nowUs();
        usualTurnUs += (Math.min(tookUs, 2 * WANTED_TURN_US) - usualTurnUs) / TURNS_AVERAGED;
        // A log that lags beside prompt turns lacks a quick disk or line, which no smaller window would give it.
        double logUs = Math.min(context.log().excessLagUs() / TURNS_A_COMMIT, TURNS_AVERAGED * usualTurnUs);
        double spare = Math.max(-1, 1 - Math.max((double) tookUs, logUs) / WANTED_TURN_US);
        if (spare < 0 || wasFull) {
            double share = Math.min(nowUs - adjustedUs, LONGEST_STEP_US) / GROWS_E_FOLD_IN_US;
            window = Math.max(LEAST_WINDOW, window * StrictMath.exp(spare * share));
            fullUs = nowUs;
        }
        adjustedUs = nowUs;
    }

    private void endStep() {
        stepping = false;
        context.log().proposeWhatWaits();
        wasFull = underWay.getAsInt() >= window;
        if (rounds.size() + reports.size() == 0) {
            emptiedUs = adjustedUs;
        }
        if (adjustedUs - fullUs < OPENS_AFTER_US || emptiedUs < adjustedUs) {
            stepLater();
        } else {
            window = Double.POSITIVE_INFINITY;
            longTurns = 0;
            context.agenda().expectStarts(0);
            changed();
        }
    }

    private void changed() {
        context.log().economise(isLimited());
        context.ticker().economise(isLimited());
        onChange.run();
    }

    private boolean hasRoom() {
        return !isLimited() || (stepping && underWay.getAsInt() < window);
    }

    private boolean takesRounds() {
        boolean reportsLead = steps % REPORTS_LEAD_ONE_STEP_IN == 0 && !rounds.outranks(reports);
        return hasRoom() && !((reportsLead || reports.outranks(rounds)) && reports.canGo());
    }

    /** Not every report starts a round. */
    private boolean takesReports() {
        return hasRoom()
                && reports.taken() < 2 * window
                && context.agenda().hasTimeToStart()
                && !withholdsReports.getAsBoolean();
    }

    private boolean takesOverdue() {
        return !isLimited() || (stepping && overdue.taken() < OVERDUE_A_ROUND * window);
    }
}
