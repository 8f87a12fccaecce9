package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.ShardState;

/** The home's view of all the branches of one round, in the order in which it first turned to their shards. */
final class BranchHandles {
    private final Home home;
    private final TxnId txn;
    private final WorkKind kind;
    private final int round;
    private final Map<String, BranchHandle> byBuilding = new LinkedHashMap<>();

    BranchHandles(Home home, TxnId txn, WorkKind kind, int round) {
        this.home = home;
        this.kind = kind;
        this.txn = txn;
        this.round = round;
    }

    Collection<BranchHandle> all() {
        return byBuilding.values();
    }

    @Nullable
    BranchHandle get(String building) {
        return byBuilding.get(building);
    }

    BranchHandle open(String building) {
        return byBuilding.computeIfAbsent(building, first -> new BranchHandle(home, kind, building));
    }

    boolean isAnyAwaited() {
        for (BranchHandle branch : all()) {
            if (branch.awaited) {
                return true;
            }
        }
        return false;
    }

    /** Whether any branch reads a sensor, whose vote vouches for the room. */
    boolean anySenses() {
        return all().stream().anyMatch(branch -> branch.progress.getSenses());
    }

    /** Whether any branch has sensors whose values go to actuators. */
    boolean anyPins() {
        return all().stream().anyMatch(branch -> branch.pins);
    }

    /** The first other building of {@code when} whose branch has seen changes that its feed has yet to bring here. */
    @Nullable
    String firstAheadOfItsFeed(Script script) {
        ShardState state = home.context.state();
        for (Script.Step step : script.steps()) {
            if (step.when() && !step.building().equals(home.context.building())) {
                long seen = requireNonNull(get(step.building())).progress.getFeedCursor();
                if (state.followedTo(step.building()) < seen || state.copies().anyUnfinished(step.names())) {
                    return step.building();
                }
            }
        }
        return null;
    }

    OptionalLong eventsLastUntilUs() {
        long untilUs = Long.MAX_VALUE;
        for (BranchHandle branch : all()) {
            untilUs = Math.min(untilUs, branch.eventsLastUntilUs().orElse(untilUs));
        }
        return untilUs == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(untilUs);
    }

    /** The age of the oldest vote of a sensor, rounded up. Zero if none has voted. */
    int voteAgeMs() {
        long ageMs = 0;
        for (BranchHandle branch : all()) {
            ageMs = branch.progress.getSenses() ? Math.max(ageMs, branch.voteAgeUs() / 1000 + 1) : ageMs;
        }
        return (int) ageMs;
    }

    /**
     * What to blame if the deadline falls now. A device that has not voted comes before anything else. A request that is
     * merely on its way, or has only just been queued, is no worse than what stopped the round before.
     */
    Progress waitingFor(Progress lastObstacle) {
        Progress blamed = home.participant.waitingFor(txn);
        BranchHandle own = get(home.context.building());
        if (round > 1 && own != null && own.hasJustAskedToBind()) {
            blamed = lastObstacle;
        }
        for (BranchHandle branch : all()) {
            if (branch.awaited && !branch.isHome() && (blamed == null || blamed.getReason() != Reason.UNREACHABLE)) {
                blamed = branch.progress.getReason() != Reason.NO_REASON
                        ? branch.progress
                        : round > 1 && !branch.isOverdue() ? lastObstacle : RoundStops.silence(branch.building);
            }
        }
        return blamed != null
                ? blamed
                : Progress.newBuilder()
                        .setReason(Reason.DEADLINE)
                        .setDetail("it was waiting for other transactions")
                        .build();
    }

    void abort() {
        Conclusion abort = Conclusion.newBuilder().setTxn(txn).setRound(round).build();
        if (get(home.context.building()) != null) {
            home.participant.conclude(abort);
        }
        for (BranchHandle branch : all()) {
            if (!branch.isHome()) {
                home.context
                        .log()
                        .afterCommit(() -> home.peers.send(
                                branch.building, PeerMessage.newBuilder().setConclusion(abort)));
            }
        }
    }

    /** Other shards hear of a commit through {@link CommitNotifier}. */
    void commitOwn() {
        BranchHandle own = get(home.context.building());
        if (own != null) {
            home.participant.conclude(Conclusion.newBuilder()
                    .setTxn(txn)
                    .setToken(own.token())
                    .setCommit(true)
                    .build());
        }
    }
}
