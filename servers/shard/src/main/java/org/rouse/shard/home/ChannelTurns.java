package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.Intake;
import org.rouse.shard.leading.Lane;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/**
 * Starts only as many rounds in a cell as its channel can finish soon. The other transactions wait here and hold nothing,
 * so no vote ages and no device stays locked meanwhile. One that has waited too long to finish is shed before it costs a frame.
 *
 * <p>A transaction takes its turn in the cell of its last device in this building. A device that is being asked
 * already does not count, since one frame or one vote then serves both. But a rule's later firings do not pass others that wait.
 * {@code safety} transactions, follow-ups and the ends of holds never wait, but their rounds count, up to a bound for {@code safety}.
 *
 * <p>Each level of a gateway's strain halves the room in its cell, and past one round at a time it doubles a gap between them.
 * Every device then counts, since each part costs the gateway time. So it does while the leader is short of time itself, and its {@link Intake}
 * limits the rounds of all cells together. In either shortage the newest of a priority goes first: taken in order, each would wait until it was
 * nearly too late.
 */
public final class ChannelTurns {
    /**
     * The channel time that the votes of the rounds under way may need. One round counts for half of it at most. But where frames
     * collide, two that need so much take longer together than one after the other, so each goes alone. A wide one would keep all waiting.
     */
    private static final long MOST_UNDER_WAY_US = 150_000;

    /** A round on poor paths spends most of its time waiting for what was lost, so it takes this many to fill a channel. */
    private static final int LEAST_ROUNDS = 12;

    /** A round that takes longer is waiting for something other than the channel, unless it goes alone. */
    private static final long LONGEST_TURN_US = 2_000_000;

    /** What a round in a full cell needs. */
    private static final long LEAST_LEFT_US = 1_000_000;

    /** Half of the leader's least window. {@code safety} rounds never wait, so one cell could otherwise keep the window full against all others. */
    private static final int MOST_SAFETY_ROUNDS_COUNTED = 2;

    /** The strain at which a channel has room for about one round. */
    private static final int STRAIN_OF_ONE_ROUND = 4;

    /** A firing that has been passed over for this long goes before newer ones, so that none waits for ever. */
    private static final long OVERDUE_US = 10_000_000;

    private static final long HALF_THE_FIRST_GAP_US = 25_000;

    private static final List<Urgency> SERVED_FIRST = List.of(Urgency.MANUAL, Urgency.NORMAL, Urgency.COMFORT);

    private static final Comparator<Turn> BY_PRIORITY =
            Comparator.comparingInt(turn -> SERVED_FIRST.indexOf(turn.transaction.work.urgency()));

    /** A firing that is tried again keeps its place, and so begins its round with most of its time left. */
    private static final Comparator<Turn> OLDEST_FIRST = BY_PRIORITY
            .thenComparingLong(turn -> turn.transaction.work.sinceWallUs())
            .thenComparingLong(turn -> turn.transaction.id.getCounter());

    private static final Comparator<Turn> NEWEST_FIRST = BY_PRIORITY
            .thenComparingLong(turn -> turn.overdueSinceUs)
            .thenComparingLong(turn -> -turn.transaction.id.getCounter());

    private final LeaderContext context;
    private final Cells cells;
    private final Predicate<String> isBeingAsked;
    private final Map<String, Channel> channels = new LinkedHashMap<>();
    private final Map<HomeTransaction, Turn> turns = new HashMap<>();
    private int rounds;

    private static final class Channel {
        final String cell;
        final Set<Turn> underWay = new LinkedHashSet<>();
        final TreeSet<Turn> waiting = new TreeSet<>(OLDEST_FIRST);
        long loadUs;
        int safetyRounds;

        /** More rounds at once would then only lose each other's frames. */
        boolean collides;

        long begunUs = Long.MIN_VALUE / 2;
        long shedUs = Long.MIN_VALUE;

        /** Where it waits for the leader's time. */
        Lane.@Nullable Place place;

        Channel(String cell) {
            this.cell = cell;
        }

        /** How much of the leader's window it takes up. */
        int countedRounds() {
            return underWay.size() - Math.max(0, safetyRounds - MOST_SAFETY_ROUNDS_COUNTED);
        }
    }

    private static final class Turn {
        final HomeTransaction transaction;
        final Channel channel;
        final String device;
        final long costUs;
        long overdueSinceUs = Long.MAX_VALUE;
        long sinceUs;

        Turn(HomeTransaction transaction, Channel channel, String device, long costUs) {
            this.transaction = transaction;
            this.channel = channel;
            this.device = device;
            this.costUs = costUs;
        }

        boolean isSafety() {
            return transaction.work.urgency() == Urgency.SAFETY;
        }

        boolean goesAlone() {
            return costUs == MOST_UNDER_WAY_US;
        }
    }

    ChannelTurns(LeaderContext context, Cells cells, Predicate<String> isBeingAsked) {
        this.isBeingAsked = isBeingAsked;
        this.context = context;
        this.cells = cells;
        context.intake().countWith(() -> rounds);
    }

    /** When a transaction was last shed in the cell, on the steady clock. */
    public long shedUs(String cell) {
        Channel channel = channels.get(cell);
        return channel == null ? Long.MIN_VALUE : channel.shedUs;
    }

    /**
     * Takes a turn on the channel, and returns null if a round may begin. Otherwise it returns why not, and the
     * transaction is started again when one may.
     */
    @Nullable
    Progress take(HomeTransaction transaction, Script script) {
        Turn turn = turns.get(transaction);
        if (turn == null) {
            turn = script.width() == 0 ? null : turnFor(transaction, script);
            if (turn == null) {
                return null;
            }
            boolean isFree =
                    isFirst(turn) && hasRoom(turn.channel) && context.intake().takesARound(transaction.work.urgency());
            turns.put(transaction, turn);
            if (neverWaits(transaction.work) || isFree) {
                begin(turn);
            } else {
                if (context.loop().wallUs() - transaction.work.sinceWallUs() >= OVERDUE_US) {
                    turn.overdueSinceUs = transaction.work.sinceWallUs();
                }
                turn.channel.waiting.add(turn);
                if (context.intake().isLimited()) {
                    awaitTheLeader(turn.channel);
                }
            }
        }
        return turn.channel.underWay.contains(turn) ? null : crowded(turn);
    }

    /** Whether a transaction that waits is likely to begin when the rounds now under way have ended. */
    boolean comesSoon(HomeTransaction transaction) {
        Channel channel = requireNonNull(turns.get(transaction)).channel;
        return channel.waiting.size() <= channel.underWay.size();
    }

    /** Gives up the transaction's turn, or its place in the queue. */
    void leave(HomeTransaction transaction) {
        Turn turn = turns.remove(transaction);
        if (turn != null && turn.channel.underWay.contains(turn)) {
            rounds -= turn.channel.countedRounds();
            turn.channel.underWay.remove(turn);
            turn.channel.safetyRounds -= turn.isSafety() ? 1 : 0;
            rounds += turn.channel.countedRounds();
            turn.channel.loadUs -= turn.costUs;
            callNext(turn.channel);
        } else if (turn != null) {
            turn.channel.waiting.remove(turn);
        }
    }

    void tick() {
        if (turns.isEmpty()) {
            return;
        }
        for (Turn turn : inOrder()) {
            if (turn.channel.underWay.contains(turn)) {
                if (context.steadyUs() - turn.sinceUs > LONGEST_TURN_US && !turn.goesAlone()) {
                    leave(turn.transaction);
                }
            } else if (turn.channel.waiting.contains(turn) && isTooLate(turn.transaction)) {
                turn.channel.shedUs = context.steadyUs();
                if (isShortOfTime(turn.channel)) {
                    turn.transaction.shed(crowded(turn));
                } else {
                    turn.transaction.abort(crowded(turn));
                }
            }
        }
        channels.values().forEach(this::callNext);
    }

    private List<Turn> inOrder() {
        List<Turn> all = new ArrayList<>();
        for (Channel channel : channels.values()) {
            all.addAll(channel.waiting);
            all.addAll(channel.underWay);
        }
        return all;
    }

    private @Nullable Turn turnFor(HomeTransaction transaction, Script script) {
        DeviceSpec last = null;
        long costUs = 0;
        for (int index = script.homeBags().size() - 1; index >= 0 && costUs < MOST_UNDER_WAY_US / 2; index--) {
            DeviceSpec device = context.plan().devices().get(script.homeBags().get(index));
            if (device != null
                    && (last == null || last.getCell().equals(device.getCell()))
                    && counts(device, transaction)) {
                last = last == null ? device : last;
                costUs += VotingTime.likelyUs(cells.path(device));
            }
        }
        if (last == null) {
            return null;
        }
        boolean goesAlone = costUs >= MOST_UNDER_WAY_US / 2
                && script.width() < VotingTime.FEWEST_TO_FILL
                && cells.path(last).getSlowerPercent() > 0;
        return new Turn(
                transaction,
                channels.computeIfAbsent(last.getCell(), Channel::new),
                last.getName(),
                goesAlone ? MOST_UNDER_WAY_US : Math.min(costUs, MOST_UNDER_WAY_US / 2));
    }

    private boolean counts(DeviceSpec device, HomeTransaction transaction) {
        Channel channel = channels.get(device.getCell());
        return !isBeingAsked.test(device.getName())
                || cells.strain(device.getCell()) > 0
                || context.intake().isLimited()
                || (!transaction.isFirstInLine() && channel != null && !channel.waiting.isEmpty());
    }

    private void callNext(Channel channel) {
        while (!context.intake().isLimited() && hasWorkAndRoom(channel)) {
            callFirst(channel);
        }
        if (channel.place == null && hasWorkAndRoom(channel)) {
            awaitTheLeader(channel);
        }
    }

    private void awaitTheLeader(Channel channel) {
        if (channel.place != null) {
            channel.place.leave();
        }
        channel.place = context.intake()
                .addRound(channel.waiting.first().transaction.work.urgency(), () -> {
                    channel.place = null;
                    if (hasWorkAndRoom(channel)) {
                        callFirst(channel);
                        callNext(channel);
                    }
                });
    }

    private boolean hasWorkAndRoom(Channel channel) {
        return !channel.waiting.isEmpty() && hasRoom(channel);
    }

    private boolean isShortOfTime(Channel channel) {
        return context.intake().isLimited() || cells.strain(channel.cell) > 0;
    }

    private boolean isFirst(Turn newest) {
        TreeSet<Turn> waiting = newest.channel.waiting;
        return waiting.isEmpty() || (context.intake().isLimited() && BY_PRIORITY.compare(newest, waiting.first()) <= 0);
    }

    private void callFirst(Channel channel) {
        Turn next = isShortOfTime(channel) ? Collections.min(channel.waiting, NEWEST_FIRST) : channel.waiting.first();
        channel.waiting.remove(next);
        begin(next);
        next.transaction.start();
    }

    private void begin(Turn turn) {
        DeviceSpec device = context.plan().devices().get(turn.device);
        turn.channel.collides = device != null && cells.path(device).getSlowerPercent() > 0;
        turn.sinceUs = context.steadyUs();
        turn.channel.begunUs = turn.sinceUs;
        rounds -= turn.channel.countedRounds();
        turn.channel.underWay.add(turn);
        turn.channel.safetyRounds += turn.isSafety() ? 1 : 0;
        rounds += turn.channel.countedRounds();
        turn.channel.loadUs += turn.costUs;
    }

    private boolean hasRoom(Channel channel) {
        int strain = cells.strain(channel.cell);
        long gapUs = strain > STRAIN_OF_ONE_ROUND ? HALF_THE_FIRST_GAP_US << (strain - STRAIN_OF_ONE_ROUND) : 0;
        return (channel.loadUs < MOST_UNDER_WAY_US >> strain
                        || (!channel.collides && channel.underWay.size() < LEAST_ROUNDS >> strain))
                && context.steadyUs() - channel.begunUs >= gapUs;
    }

    private static boolean neverWaits(TransactionSpec work) {
        return work.urgency() == Urgency.SAFETY || work.kind().finishesACommit();
    }

    private static boolean isTooLate(HomeTransaction transaction) {
        return transaction.leftUs()
                < Math.min(LEAST_LEFT_US, transaction.work.deadline().toNanos() / 1000 / 2);
    }

    private Progress crowded(Turn turn) {
        return Progress.newBuilder()
                .setReason(Reason.OVERLOAD)
                .setBag(turn.device)
                .setDetail(shortage(turn.channel))
                .build();
    }

    private String shortage(Channel channel) {
        if (hasRoom(channel) && context.intake().isLimited()) {
            return context.building()
                    + " has more work than its leader has processor time for; if that lasts, give the coordinators more";
        }
        return "the cell " + channel.cell + " has more work than "
                + (cells.strain(channel.cell) > 0
                        ? "its gateway has processor time for; if that lasts, give the gateway more"
                        : "its radio can carry; if that lasts, give some of its devices another gateway");
    }
}
