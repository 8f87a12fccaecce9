package org.rouse.simulation.play;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.NodeListener;
import org.rouse.messages.Protos;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TxnId;
import org.rouse.record.Attempt;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.record.Recorder;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Fitness;
import org.rouse.shard.ReplicaContents;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;

/** Writes a coordinator's part of the record. */
public final class RecordingListener implements NodeListener {
    private final Recorder recorder;
    private final LongSupplier wallUs;
    private final Consumer<Decision> afterDecision;
    private final Consumer<String> onFatal;
    private ReplicaComparison replicas = new ReplicaComparison();
    private BooleanSupplier withholdsReports = () -> false;

    /** {@code afterDecision} hears of each decision once it is written, and before the shard tells anyone of it. */
    public RecordingListener(
            Recorder recorder, LongSupplier wallUs, Consumer<Decision> afterDecision, Consumer<String> onFatal) {
        this.recorder = recorder;
        this.wallUs = wallUs;
        this.afterDecision = afterDecision;
        this.onFatal = onFatal;
    }

    /** For nodes that share a thread. */
    public RecordingListener comparedIn(ReplicaComparison comparison) {
        replicas = comparison;
        return this;
    }

    public RecordingListener withholdingReportsWhile(BooleanSupplier condition) {
        withholdsReports = condition;
        return this;
    }

    @Override
    public boolean withholdsReports() {
        return withholdsReports.getAsBoolean();
    }

    /** What a client that is shown this decision has been told. */
    public static Cluster.Reply reply(Decision decision) {
        return new Cluster.Reply(
                outcome(decision),
                reason(decision),
                decision.hasTxn() ? id(decision.getTxn()) : null,
                decision.getLatchedByList().stream().map(Protos::text).toList());
    }

    @Override
    public void numbered(TxnId txn, List<PartId> parts) {
        String id = id(txn);
        for (PartId part : parts) {
            recorder.write(new RecordLine.Numbered(id, part.getDevice(), part.getNumber(), part.getShared()));
        }
    }

    @Override
    public void decided(Decision decision) {
        recorder.write(new Attempt(
                id(decision.getTxn()),
                decision.hasRule() ? decision.getRule() : null,
                decision.hasKey() ? decision.getKey() : null,
                decision.getBegunUs(),
                wallUs.getAsLong(),
                outcome(decision),
                reason(decision),
                decision.getBag().isEmpty() ? null : decision.getBag(),
                decision.getOpsList().stream().map(RecordingListener::op).toList(),
                decision.hasFollows()
                        ? new Attempt.Stage(
                                id(decision.getFollows().getTxn()),
                                promised(decision.getFollows().getNumber()))
                        : null,
                Attempt.Doubt.of(decision.getMayBeRepeat(), decision.getMayHaveMissed(), decision.getUnheardList()),
                Math.max(0, decision.getProposedUs() - decision.getBegunUs())));
        afterDecision.accept(decision);
    }

    @Override
    public void applied(String building, long index, byte[] entry, Supplier<ReplicaContents> contents) {
        replicas.applied(building, index, entry, contents);
    }

    @Override
    public void appliedOwn(String building, ShardState committed, Supplier<Optional<ShardState>> leaders) {
        replicas.appliedOwn(building, committed, leaders);
    }

    @Override
    public void staleVote(StaleVote stale) {
        boolean isKnown = stale.getAgeMs() < VotingTime.UNKNOWN_AGE_MS;
        recorder.write(new RecordLine.StaleVote(
                Protos.text(stale.getTxn()),
                isKnown ? stale.getAgeMs() * 1000 : Long.MAX_VALUE / 4,
                isKnown ? stale.getWaitedMs() * 1000 : Long.MAX_VALUE / 4));
    }

    @Override
    public void diagnosed(long loggedUs, String device, Fitness health, boolean leaveOut) {
        recorder.write(new RecordLine.Health(loggedUs, device, health.toString(), leaveOut));
    }

    @Override
    public void withheld(TxnId txn, String device) {
        recorder.write(new RecordLine.Withheld(id(txn), device));
    }

    @Override
    public void acknowledged(String building, Alarm alarm) {
        recorder.write(new RecordLine.Acknowledged(
                wallUs.getAsLong(),
                building,
                alarm.getId(),
                alarm.getKind(),
                alarm.getSubject(),
                alarm.getText(),
                alarm.getCount()));
    }

    @Override
    public void skipped(String device, long id, Skipped summary) {
        recorder.write(new RecordLine.Skipped(
                device,
                id,
                summary.getCount(),
                Tuple.of(Protos.value(summary.getLeast()), Protos.value(summary.getGreatest()))));
    }

    @Override
    public void shownSample(String device, long id) {
        recorder.write(new RecordLine.ShownSample(wallUs.getAsLong(), device, id));
    }

    @Override
    public void shownApplied(TxnId txn, String device) {
        recorder.write(new RecordLine.ShownApplied(wallUs.getAsLong(), id(txn), device));
    }

    @Override
    public void beforeTelling() {
        recorder.flush();
    }

    @Override
    public void fatal(String why) {
        onFatal.accept(why);
    }

    private static String id(TxnId txn) {
        return Attempt.id(txn.getHome(), txn.getTerm(), txn.getCounter());
    }

    private static Outcome outcome(Decision decision) {
        return Outcome.valueOf(decision.getOutcome().name());
    }

    private static @Nullable String reason(Decision decision) {
        Reason reason = decision.getReason();
        return reason == Reason.NO_REASON ? null : reason.name().toLowerCase(Locale.ROOT);
    }

    private static RecordedOp op(org.rouse.messages.proto.Op op) {
        RecordedOp.Verb verb = RecordedOp.Verb.valueOf(op.getVerb().name());
        return new RecordedOp(
                verb,
                op.getBag(),
                op.hasEntry() ? Protos.tuple(op.getEntry().getTuple()) : null,
                op.getEntry().getId(),
                verb == RecordedOp.Verb.RD || verb == RecordedOp.Verb.NONE
                        ? Protos.pattern(op.getPatternList()).toString()
                        : null,
                op.getNumber(),
                verb == RecordedOp.Verb.HOLD || verb == RecordedOp.Verb.RELEASE
                        ? new RecordedOp.Claim(
                                op.getPriority().name().toLowerCase(Locale.ROOT),
                                op.getOwner(),
                                op.getLastsMs() * 1000,
                                op.getPreempts())
                        : null,
                op.getToOtherSite() || AbleLines.isOwed(op.getStage()) ? promised(op.getStage()) : op.getStage(),
                op.getIfAble(),
                op.getLeftOut().isEmpty() ? null : op.getLeftOut());
    }

    private static int promised(int stage) {
        if (AbleLines.isOwed(stage)) {
            return RecordedOp.OWED + AbleLines.writtenStage(stage);
        }
        return stage == 0 ? RecordedOp.TO_OTHER_SITE : stage;
    }
}
