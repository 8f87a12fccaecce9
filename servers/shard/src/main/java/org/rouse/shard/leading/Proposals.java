package org.rouse.shard.leading;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.state.ShardState;

/**
 * The leader's end of the log. A fact takes effect on the leader's own state when it is recorded, so scheduling never
 * waits for a disk. What would tell anyone of it waits for the commit instead. That is safe because a term's entries
 * commit in order or not at all, and the leader's state is thrown away with the term.
 *
 * <p>Entries are proposed on a beat that all shards share, so that one message to each node and one sync serve them all.
 */
public final class Proposals {
    private static final long BEAT_US = 4_000;
    private static final long ECONOMICAL_US = 10 * Intake.STEP_US;
    private static final long LAZY_US = 10 * BEAT_US;
    private static final long LONGEST_SILENCE_US = 1_000_000;
    private static final long LONGEST_REST_US = 90_000_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final int FACTS_OF_A_CROWD = 32;
    private static final int MOST_UNCOMMITTED_FACTS = 20_000;

    /** Transactions of more than this are limited by their bytes too. */
    private static final int BULKY_BYTES = 8 << 10;

    private static final int MOST_UNCOMMITTED_BULK_BYTES = 512 << 10;

    /** So many always leave room for other work, however large they are. */
    private static final int FEWEST_BULKY_TOGETHER = 5;

    private final LeaderContext context;
    private final Proposer proposer;
    private final IntSupplier clusterVersion;
    private final ShardState.Listener listener;
    private final ArrayDeque<Batch> proposed = new ArrayDeque<>();
    private final CommitTimes times = new CommitTimes();
    private Batch open = new Batch();
    private int version;
    private long leastPeriodUs;
    private long quickestCommitUs = NEVER;
    private int uncommittedFacts;
    private long uncommittedBulkBytes;
    private long uncommittedForeignBulkBytes;
    private long proposedUs;
    private long timedUntilUs = Long.MIN_VALUE;
    private List<StaleVote> justStale = List.of();

    /** Takes entries for the log. */
    public interface Proposer {
        void propose(LogEntry entry, boolean hurried);
    }

    private static final class Batch {
        final LogEntry.Builder entry = LogEntry.newBuilder();
        final List<Runnable> waiting = new ArrayList<>();
        long bulkBytes;
        long foreignBulkBytes;
        boolean isCrowded;
        long periodUs = NEVER;
        /** A busy leader proposes it later than this. */
        long dueUs = NEVER;

        Loop.Timer timer = () -> {};
    }

    private @Nullable Long asOfUs;
    private boolean isAShare;
    private @Nullable Long undatedShareSinceUs;

    Proposals(LeaderContext context, Proposer proposer, IntSupplier clusterVersion, ShardState.Listener listener) {
        this.context = context;
        this.proposer = proposer;
        this.clusterVersion = clusterVersion;
        this.listener = listener;
        version = clusterVersion.getAsInt();
    }

    /** Raises the next entry's version to the cluster's, unless it already has facts. */
    public int latestVersion() {
        followClusterVersion();
        return version;
    }

    /** That of the next entry. It rises only between entries, so the leader applies each fact as its followers will. */
    int version() {
        return version;
    }

    public void record(Fact.Builder fact) {
        proposeOnTheBeat();
        add(fact.build());
    }

    /** For news of something that happened at this earlier time of the steady clock. */
    public void recordAsOf(long steadyUs, Fact.Builder fact) {
        asOfUs = Math.min(steadyUs, context.steadyUs());
        isAShare = fact.hasResolved();
        try {
            record(fact);
        } finally {
            asOfUs = null;
        }
    }

    /** For the share of another building's commit, of whose decision it is known only that it followed this time. */
    public void recordUndatedShare(long sinceUs, Fact.Builder fact) {
        undatedShareSinceUs = sinceUs;
        try {
            recordAsOf(context.steadyUs(), fact);
        } finally {
            undatedShareSinceUs = null;
        }
    }

    /** That time, while such a fact is being applied. */
    public @Nullable Long undatedShareSinceUs() {
        return undatedShareSinceUs;
    }

    /** While a fact is being applied: when it really happened, or null if it is happening now. */
    public @Nullable Long asOfUs() {
        return asOfUs;
    }

    /** The same, if the fact is the share of another building's commit. */
    public @Nullable Long shareDecidedUs() {
        return isAShare ? asOfUs : null;
    }

    /** For a fact that nobody is waiting for: it shares an entry with the next that somebody is. */
    public void recordLazily(Fact.Builder fact) {
        proposeWithin(LAZY_US);
        add(fact.build());
    }

    /** For a fact that only spares the next leader some work. All of a node's shards write theirs together, once a second. */
    public void recordSometime(Fact.Builder fact) {
        proposeWithin(LONGEST_SILENCE_US);
        add(fact.build());
    }

    /** Each entry costs every member messages and a sync, so a leader that is short of processor time makes only one in each step. */
    void economise(boolean does) {
        leastPeriodUs = does ? ECONOMICAL_US : 0;
    }

    /** Ends a step of such a leader. */
    void proposeWhatWaits() {
        if (open.periodUs <= ECONOMICAL_US) {
            open.timer.cancel();
            propose(open);
        }
    }

    /** For a client or another shard, which waits for the beat only if the leader is short of time. */
    public void hurry() {
        if (open.periodUs != NEVER) {
            proposeWithin(0);
        }
        // A timer passes the loop's queue, so the log works on this entry while the leader goes on with the rest of a
        // crowd.
        Batch batch = open;
        if (batch.periodUs == 0 && batch.entry.getFactsCount() >= FACTS_OF_A_CROWD && !batch.isCrowded) {
            batch.isCrowded = true;
            batch.timer = context.agenda().punctually(0, () -> propose(batch));
        }
    }

    /** For a {@code safety} rule, which never waits for the beat. */
    public void hurryForSafety() {
        if (open.periodUs != NEVER) {
            proposeEvery(0);
        }
    }

    /**
     * Proposes an empty entry if there has been none for a while. A member that has restarted can only go on from the steady
     * time of the last entry, so timers would lose the whole of a silence if it came to lead. With nothing being timed, that does no harm.
     */
    public void keepTime() {
        followClusterVersion();
        if (context.agenda().hasTimers() || context.steadyUs() <= timedUntilUs) {
            endSilenceOf(LONGEST_SILENCE_US);
            context.ticker().within(proposedUs + LONGEST_SILENCE_US - context.steadyUs());
        } else {
            endSilenceOf(LONGEST_REST_US);
        }
    }

    /** Keeps logging the time until {@code steadyUs}, so that a restart loses at most a second of a hold or rest. */
    public void keepTimeUntil(long steadyUs) {
        timedUntilUs = Math.max(timedUntilUs, steadyUs);
    }

    /** Proposes an empty entry if there has been none for this long. */
    public void endSilenceOf(long silenceUs) {
        if (proposed.isEmpty() && context.steadyUs() - proposedUs >= silenceUs) {
            proposeWithin(LAZY_US);
        }
    }

    /** How long the oldest entry that is not committed has been in the log. */
    private long lagUs() {
        return proposed.isEmpty()
                ? 0
                : context.steadyUs() - proposed.getFirst().entry.getSteadyUs();
    }

    /** By how much that is longer than this leader's quickest commit. */
    public long excessLagUs() {
        return Math.max(0, lagUs() - quickestCommitUs);
    }

    /** How long a fact that is recorded now is likely to take to commit. Empty until this leader has committed an entry. */
    public OptionalLong commitUs() {
        return times.areKnown()
                ? OptionalLong.of(proposed.isEmpty() ? times.aloneUs() : times.behindUs(lagUs()))
                : OptionalLong.empty();
    }

    /** False if {@link #commitUs} goes by a time from before a rest. */
    public boolean wasTimedLately() {
        return times.areFresh(context.steadyUs());
    }

    /** Runs the task, in the order given, once every fact recorded so far is committed. */
    public void afterCommit(Runnable task) {
        if (open.periodUs != NEVER) {
            afterBarrier(task);
        } else if (proposed.isEmpty()) {
            task.run();
        } else {
            proposed.getLast().waiting.add(task);
        }
    }

    /**
     * Runs the task once a new entry is committed, which also proves that no later leader had been elected when this
     * was called. Anything that speaks of what is <em>not</em> in the log needs that.
     */
    public void afterBarrier(Runnable task) {
        open.waiting.add(task);
        proposeOnTheBeat();
    }

    /** The oldest entry that this leader has proposed is committed. */
    public void committed() {
        Invariants.check(!proposed.isEmpty(), "only an entry that was proposed is committed");
        context.leaderLag().note(lagUs());
        quickestCommitUs = Math.min(quickestCommitUs, lagUs());
        Batch batch = proposed.getFirst();
        times.note(context.steadyUs(), context.steadyUs() - Math.min(batch.dueUs, batch.entry.getSteadyUs()));
        if (lagUs() >= SlowCommits.SLOW_US) {
            SlowCommits.dateOwn(context, batch.entry.getFactsList());
        }
        justStale = context.recentVotes().committed(batch.entry.getFactsList(), batch.entry.getSteadyUs());
        for (int index = 0; index < batch.waiting.size(); index++) {
            batch.waiting.get(index).run();
        }
        uncommittedFacts -= batch.entry.getFactsCount();
        uncommittedBulkBytes -= batch.bulkBytes;
        uncommittedForeignBulkBytes -= batch.foreignBulkBytes;
        proposed.removeFirst();
        Invariants.check(
                !proposed.isEmpty() || uncommittedFacts == open.entry.getFactsCount(),
                "every recorded fact is in exactly one entry");
    }

    /** For a task that has waited for this decision's commit: the decision with the age of its votes, if they have grown stale. */
    public Decision asCommitted(Decision decision) {
        return justStale.stream()
                .filter(stale -> stale.getTxn().equals(decision.getTxn()))
                .findAny()
                .map(stale -> StaleVotes.withAge(decision, stale))
                .orElse(decision);
    }

    /** Whether every fact that has yet to commit is in the oldest proposed entry. */
    public boolean endsWithOldestProposal() {
        return !proposed.isEmpty() && proposed.getFirst().entry.getFactsCount() == uncommittedFacts;
    }

    public boolean hasRoom() {
        return uncommittedFacts < MOST_UNCOMMITTED_FACTS;
    }

    /** A {@code safety} commit waits for all that is in the log before it, so lesser work leaves that short. */
    public boolean hasRoomToStart(Urgency urgency) {
        return urgency == Urgency.SAFETY
                ? uncommittedFacts < 2 * MOST_UNCOMMITTED_FACTS
                : hasRoom() && uncommittedBulkBytes < MOST_UNCOMMITTED_BULK_BYTES;
    }

    /** Other shards' branches have room of their own. They cannot queue here, and those that do take theirs as soon as it is free. */
    public boolean hasRoomToJoin(Advance request) {
        return request.getUrgency() == Urgency.SAFETY
                ? hasRoomToStart(Urgency.SAFETY)
                : hasRoom()
                        && (uncommittedForeignBulkBytes < MOST_UNCOMMITTED_BULK_BYTES
                                || request.getSerializedSize() <= BULKY_BYTES);
    }

    private void add(Fact fact) {
        if ((fact.hasDecided() || fact.hasPrepared()) && fact.getSerializedSize() > BULKY_BYTES) {
            int counted = Math.min(fact.getSerializedSize(), MOST_UNCOMMITTED_BULK_BYTES / FEWEST_BULKY_TOGETHER);
            if (fact.hasDecided()) {
                open.bulkBytes += counted;
                uncommittedBulkBytes += counted;
            } else {
                open.foreignBulkBytes += counted;
                uncommittedForeignBulkBytes += counted;
            }
        }
        open.entry.addFacts(fact);
        uncommittedFacts++;
        context.state().apply(fact, version, listener);
    }

    private void followClusterVersion() {
        if (open.entry.getFactsCount() == 0) {
            version = Math.max(version, clusterVersion.getAsInt());
        }
    }

    private void proposeOnTheBeat() {
        proposeWithin(BEAT_US);
    }

    /** Events that are already queued on the loop get into the same entry. The wall clock only lines the beats up. */
    private void proposeWithin(long wantedUs) {
        proposeEvery(Math.max(wantedUs, leastPeriodUs));
    }

    private void proposeEvery(long periodUs) {
        Batch batch = open;
        if (periodUs < batch.periodUs) {
            batch.periodUs = periodUs;
            batch.dueUs = Math.min(batch.dueUs, context.steadyUs() + periodUs);
            batch.timer.cancel();
            if (periodUs == 0) {
                context.loop().execute(() -> context.agenda().run(() -> propose(batch)));
            } else {
                batch.timer = context.agenda()
                        .punctually(periodUs - Math.floorMod(context.loop().wallUs(), periodUs), () -> propose(batch));
            }
        }
    }

    private void propose(Batch batch) {
        if (batch == open) {
            open = new Batch();
            batch.entry.setUncommitted(proposed.size());
            proposed.add(batch);
            proposedUs = context.steadyUs();
            batch.entry
                    .setFormat(version)
                    .setSteadyUs(context.steadyUs())
                    .setWallUs(context.loop().wallUs());
            followClusterVersion();
            proposer.propose(batch.entry.build(), batch.periodUs == 0 && leastPeriodUs == 0);
        }
    }
}
