package org.rouse.shard;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.leading.Quarantine;
import org.rouse.shard.proto.Begun;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;

/**
 * An internal error that has ended a leader, and the term's last entry, which tells the successor of it.
 *
 * <p>The leader's own state may be damaged, so it is thrown away with all that it had not yet proposed, as in a crash. The entry is
 * worked out from the committed state alone, once all that was proposed is in that.
 *
 * @param client the cause of the client's transaction that met it, if one did
 * @param spareId an id that the leader has given to nothing
 */
record LeaderError(Alarm alarm, @Nullable Decided client, TxnId spareId, long steadyUs) {
    /** The leader may have stopped before it saw its last entries committed, so it vouches for none. */
    private static final int UNKNOWN_ENTRIES = Integer.MAX_VALUE;

    boolean isRepeated(CommittedState committedState) {
        return committedState.state().alarms().all().stream()
                .anyMatch(open -> open.getText().equals(alarm.getText()));
    }

    LogEntry entry(CommittedState committedState, long wallUs) {
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setFormat(committedState.clusterVersion())
                .setSteadyUs(steadyUs)
                .setWallUs(wallUs)
                .setUncommitted(UNKNOWN_ENTRIES)
                .addFacts(Quarantine.raised(alarm, wallUs, committedState.clusterVersion()));
        if (client != null && committedState.keys().find(client.getDecision().getKey()) == null) {
            entry.addFacts(Fact.newBuilder().setDecided(aborted(client, committedState, wallUs)));
        }
        return entry.build();
    }

    private Decided aborted(Decided cause, CommittedState committedState, long wallUs) {
        Decision attempt = committedState.state().undecided().stream()
                .map(Begun::getAttempt)
                .filter(begun -> begun.getKey().equals(cause.getDecision().getKey()))
                .findFirst()
                .orElseGet(() -> cause.getDecision().toBuilder()
                        .setTxn(spareId)
                        .setBegunUs(wallUs)
                        .build());
        return cause.toBuilder()
                .setSteadyUs(steadyUs)
                .setDecision(attempt.toBuilder()
                        .setProposedUs(wallUs)
                        .setOutcome(Outcome.ABORTED)
                        .setReason(Reason.NOK)
                        .setDetail(alarm.getText()))
                .build();
    }
}
