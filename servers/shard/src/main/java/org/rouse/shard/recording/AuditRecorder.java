package org.rouse.shard.recording;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Derivation;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.state.AlarmKey;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ShardState;

/** Picks out what belongs in the audit: people's actions, alarms and {@code safety} firings. */
public final class AuditRecorder {
    public static final String CLOSED = "closed";

    private final String building;
    private final Consumer<AuditRecord> audit;

    /** The building is empty for the catalog. */
    public AuditRecorder(String building, Consumer<AuditRecord> audit) {
        this.building = building;
        this.audit = audit;
    }

    public void acted(Action action) {
        audit.accept(at(action.getAtUs()).setAction(action).build());
    }

    /** The state has the latest actions, even those from before there was an audit. */
    public void recall(Function<Recall, Actions> kept) {
        kept.apply(Recall.newBuilder().setLimit(ActionLog.KEPT).build())
                .getActionsList()
                .forEach(this::acted);
    }

    void restored(AuditPage page) {
        page.getRecordsList().forEach(audit);
    }

    void decided(Decided decided) {
        Decision decision = decided.getDecision();
        if (belongs(decision, decided.getUrgency())) {
            audit.accept(at(decision.getProposedUs())
                    .setDecision(decision)
                    .setUrgency(decided.getUrgency())
                    .build());
        }
    }

    /** Either is null if the alarm was not open. What a person did to it has an action of its own. */
    void alarmChanged(
            @Nullable Alarm before, @Nullable Alarm after, ShardState state, boolean isRestoring, long wallUs) {
        String change = isRestoring && before == null ? "restored" : change(before, after, state.factVersion());
        if (change != null) {
            audit.accept(at(wallUs)
                    .setAlarm(AuditRecord.AlarmChange.newBuilder()
                            .setChange(change)
                            .setAlarm(AlarmPolicies.described(after != null ? after : requireNonNull(before), state)))
                    .build());
        }
    }

    private static @Nullable String change(@Nullable Alarm before, @Nullable Alarm after, int factVersion) {
        if (after == null) {
            return CLOSED;
        }
        if (before == null
                || (after.getCount() > before.getCount()
                        && (before.getCauseEnded() || before.getMatchSteadyUs() != after.getMatchSteadyUs()))) {
            return "raised";
        }
        if (!after.getEscalatedTo().isEmpty()
                && !after.getEscalatedTo().equals(before.getEscalatedTo())
                && (before.getEscalatedTo().isEmpty() || factVersion >= AlarmKey.DETAILS_VERSION)) {
            return "escalated";
        }
        return after.getCauseEnded() && !before.getCauseEnded() ? "returned" : null;
    }

    /** A program may pass thousands of tuples a second through store bags, and six years of those would fill any disk. */
    private static boolean belongs(Decision decision, Urgency urgency) {
        if (urgency == Urgency.SAFETY) {
            return decision.getReason() != Reason.WATCHING
                    && !decision.getRule().equals(Derivation.AUTHOR);
        }
        if (decision.hasRule()) {
            return urgency == Urgency.MANUAL && decision.getRule().equals(Owners.TIME_IS_UP);
        }
        return urgency == Urgency.MANUAL
                || decision.getByHand()
                || !decision.getWhy().isEmpty()
                || (decision.hasKey() && decision.getOpsList().stream().anyMatch(AuditRecorder::goesBeyondStoreBags));
    }

    private static boolean goesBeyondStoreBags(Op op) {
        return Ops.writes(op)
                && (op.getNumber() > 0 || op.getStage() > 0 || op.getBag().equals(Names.ALARMS));
    }

    private AuditRecord.Builder at(long wallUs) {
        return AuditRecord.newBuilder().setAtUs(wallUs).setBuilding(building);
    }
}
