package org.rouse.shard.home;

import static org.rouse.shard.state.ProofWaits.awaited;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Durations;
import org.rouse.rules.Line;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.ProofClause;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.ProofWaits;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.state.TimedHoldsAbove;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The leader's side of {@link ProofWaits}. It goes by logged readings, so a wait wakes nobody, and it ends the waits that are over. */
final class ProofWatch {
    private ProofWatch() {}

    static Op op(Line.Proof proof) {
        Pattern pattern = new Pattern(
                proof.read().fields().stream().map(Line.Field::condition).toList());
        return Op.newBuilder()
                .setVerb(Verb.RD)
                .setBag(proof.bag())
                .addAllPattern(Protos.data(pattern))
                .setStage(proof.stage())
                .setLastsMs(proof.within().toMillis())
                .build();
    }

    /** A commit's ops, with each proof at the head of its stage. */
    static List<Op> among(List<Op> proofs, List<Op> ops) {
        return proofs.isEmpty()
                ? ops
                : Stream.concat(proofs.stream(), ops.stream())
                        .sorted(Comparator.comparingInt(op -> AbleLines.writtenStage(op.getStage())))
                        .toList();
    }

    /** The lines with which a follow-up has the part's sensor vote. */
    static Stream<Line> reads(StagedPart part) {
        return part.getProofsList().stream()
                .map(proof -> new Line.Seek(
                        Line.Verb.RD,
                        part.getBag(),
                        Protos.pattern(proof.getPatternList()).conditions().stream()
                                .map(condition -> new Line.Field(null, condition))
                                .toList()));
    }

    static boolean isOnASensor(Plan plan, String device, Op proof) {
        Value point = Protos.pattern(proof.getPatternList()).conditions().get(0).only();
        return point != null
                && proof.getPatternCount() == 2
                && plan.role(device, Tuple.of(point)) == PointSpec.Role.SENSOR;
    }

    /** The first of the awaited parts whose sensor's last reading does not fit, or null. */
    static @Nullable StagedPart unshown(ShardState state, List<StagedPart> awaited) {
        for (StagedPart part : awaited) {
            for (Op proof : part.getProofsList()) {
                if (!isOnASensor(state.plan(), part.getBag(), proof)
                        || !state.shardBags()
                                .find(part.getBag(), Protos.pattern(proof.getPatternList()))
                                .hasNext()) {
                    return part;
                }
            }
        }
        return null;
    }

    /** Takes the way out if the commit's wait is over. {@code hindrance} is what last stopped its stage. */
    static void endIfOver(Home home, TxnId txn, @Nullable Progress hindrance) {
        LeaderContext context = home.context;
        ShardState state = context.state();
        List<StagedPart> awaited = awaited(state, txn);
        if (awaited.isEmpty() || ProofClause.isOpen(state, awaited.get(0).getStage(), context.steadyUs())) {
            return;
        }
        StagedPart overtaken = ProofWaits.overtaken(state, txn);
        String lapsed = TimedHoldsAbove.lapsed(state, txn, context.steadyUs());
        StagedPart unshown = unshown(state, awaited);
        StagedPart part = unshown != null ? unshown : awaited.get(0);
        String proof = Protos.pattern(part.getProofs(0).getPatternList()).toString();
        String time = Durations.print(Duration.ofMillis(part.getProofs(0).getLastsMs()));
        String why;
        String particulars = "";
        if (overtaken != null) {
            why = overtaken.getBag() + " was given another command during the wait for " + proof;
            particulars = ", by " + Protos.text(overtaken.getOvertakenBy());
        } else if (lapsed != null) {
            why = "the timed hold on " + lapsed + " ended during the wait for " + proof;
        } else if (home.deliveries.firstUnfinishedAtThisSite(txn)
                < part.getStage().getNumber()) {
            why = "the lines above the proof " + proof + " were not applied within " + time;
        } else if (unshown != null) {
            why = "it did not show " + proof + " within " + time;
        } else {
            why = "its last reading fits " + proof + ", but the stage could not commit within " + time;
            particulars = hindrance == null ? "" : "; " + hindrance.getBag() + ": " + hindrance.getDetail();
        }
        long nowUs = context.loop().wallUs();
        context.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind("unproven")
                                .setSubject(part.getBag())
                                .setText(why + ", so the stage was given up")
                                .setSinceUs(nowUs)));
        Decision.Builder decision = Decision.newBuilder()
                .setTxn(home.nextId())
                .setFollows(part.getStage())
                .setBegunUs(nowUs)
                .setProposedUs(nowUs)
                .setOutcome(Outcome.ABORTED)
                .setReason(Reason.UNPROVEN)
                .setBag(part.getBag())
                .setDetail(why + particulars);
        context.log()
                .record(Fact.newBuilder()
                        .setDecided(Decided.newBuilder()
                                .setDecision(decision)
                                .setUrgency(part.getUrgency())
                                .setSteadyUs(context.steadyUs())));
    }
}
