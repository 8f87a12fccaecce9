package org.rouse.shard.tracing;

import static org.rouse.messages.Protos.word;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Names;
import org.rouse.shard.state.Lists;

/** One transaction's dealings with this building's devices. A device has a part for each round that called it. Its home has a timeline even if all its devices are elsewhere. */
public final class Timeline {
    final TxnId txn;
    final List<Part> parts = new ArrayList<>(4);
    /** Only the home has it. */
    @Nullable
    Decision decision;

    /** Only their own leaders hear those devices confirm. */
    boolean callsOtherBuildings;

    /** Its wait ends with its last stage, and not with these parts. */
    boolean isStaged;

    int unfinished;
    long setOffUs;
    long doneUs;

    static final class Part {
        final Timeline timeline;
        final String device;
        final DeviceUsage usage;
        final long number;
        /** The device's next older part that is open. */
        @Nullable
        Part older;

        long calledUs;
        long votedUs;
        long toldUs;
        long actedUs;
        long deliveredUs;
        boolean votedInReport;
        boolean released;

        Part(Timeline timeline, String device, DeviceUsage usage, long number) {
            this.usage = usage;
            this.timeline = timeline;
            this.device = device;
            this.number = number;
        }

        TimelineRow.Part.Builder row() {
            return TimelineRow.Part.newBuilder()
                    .setDevice(device)
                    .setCalledUs(calledUs)
                    .setVotedUs(votedUs)
                    .setVotedInReport(votedInReport)
                    .setToldUs(toldUs)
                    .setReleased(released)
                    .setActedUs(actedUs)
                    .setDeliveredUs(deliveredUs);
        }
    }

    Timeline(TxnId txn) {
        this.txn = txn;
    }

    public TxnId txn() {
        return txn;
    }

    /** Its rule, its key or the commit that it follows; or nothing if it is undecided or has its home elsewhere. */
    public String cause() {
        return decision == null ? "" : decision.getRule() + decision.getKey() + follows(decision);
    }

    /** The devices that it called here, and the bags that its commit used or its abort blames, wherever they are. */
    public String bags() {
        StringBuilder names = new StringBuilder();
        parts.forEach(part -> names.append(part.device).append(' '));
        if (decision != null) {
            decision.getOpsList().forEach(op -> names.append(op.getBag()).append(' '));
            names.append(decision.getBag());
        }
        return names.toString();
    }

    public String outcome() {
        return word(decision == null ? Outcome.UNDECIDED : decision.getOutcome());
    }

    public boolean isDecided() {
        return decision != null;
    }

    /** Whether every device has acknowledged its part or been let go. */
    public boolean isConfirmed() {
        return doneUs != 0;
    }

    public long begunUs() {
        return decision == null ? parts.get(0).calledUs : decision.getBegunUs();
    }

    /** All of it if it has this id; only its parts if it is a later stage of that transaction. */
    public Optional<TimelineRow> shareOf(String id) {
        boolean isLater =
                decision != null && decision.hasFollows() && follows(decision).equals(id);
        if (!isLater && !(id.startsWith(txn.getHome()) && Protos.text(txn).equals(id))) {
            return Optional.empty();
        }
        TimelineRow.Builder row = isLater ? TimelineRow.newBuilder().setBegunUs(begunUs()) : summary().toBuilder();
        parts.forEach(part -> row.addParts(part.row().setLaterStage(isLater)));
        return Optional.of(row.build());
    }

    public TimelineRow summary() {
        TimelineRow.Builder row = TimelineRow.newBuilder()
                .setTxn(Protos.text(txn))
                .setBegunUs(begunUs())
                .setDoneUs(doneUs)
                .setPartCount(parts.size());
        if (decision != null) {
            row.setRule(decision.getRule())
                    .setKey(decision.getKey())
                    .setFollows(follows(decision))
                    .setOutcome(outcome())
                    .setSetOffUs(setOffUs)
                    .setDecidedUs(decision.getProposedUs());
            if (decision.getReason() != Reason.NO_REASON) {
                row.setReason(
                        word(decision.getReason()) + " (" + decision.getBag() + ": " + decision.getDetail() + ")");
            }
        }
        return row.build();
    }

    FiringWait waitSoFar(Decision made) {
        FiringWait wait = new FiringWait(made.getRule(), setOffUs, made.getProposedUs());
        parts.forEach(wait::add);
        return wait;
    }

    /** The commit whose stage this is. */
    TxnId firstStage() {
        return decision != null && decision.hasFollows() ? decision.getFollows().getTxn() : txn;
    }

    /** What it counts for against the number of parts that are kept. */
    int weight() {
        return Math.max(1, parts.size());
    }

    void decided(Decision made) {
        decision = made;
        callsOtherBuildings = Lists.any(
                made.getOpsList(),
                op -> op.getNumber() > 0 && !Names.building(op.getBag()).equals(txn.getHome()));
    }

    boolean isCommitted() {
        return decision != null && decision.getOutcome() == Outcome.COMMITTED;
    }

    private static String follows(Decision decision) {
        return decision.hasFollows() ? Protos.text(decision.getFollows().getTxn()) : "";
    }
}
