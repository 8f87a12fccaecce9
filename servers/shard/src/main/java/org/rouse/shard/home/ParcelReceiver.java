package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Receipt;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.SiteMap;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Shipment;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.SafetyReserve;

/** Carries out the parcels that come from other sites, in each sender's order, with a follow-up for each. */
public final class ParcelReceiver {
    private final LeaderContext context;
    private final Home home;
    private final ObjIntConsumer<Decision> onCascade;
    private final RemovedBags removedBags;

    /** The shipment that is being carried out, by its sender. */
    private final Map<String, Unpacking> unpacking = new HashMap<>();

    /** The keeper of puts whose bags an edit has removed while they were on their way. */
    public interface RemovedBags {
        /** Whether a new plan is about to be logged. It knows nothing of a bag that is brought back now. */
        boolean isWaiting();

        /** The store bag that takes a put into this one, which is brought back if it has to be. */
        String bagForALatePut(String bag);
    }

    private record Unpacking(Shipment shipment, Iterator<Parcel> rest) {}

    /** {@code onCascade} is told of each commit that a firing has led to, with the length of that firing's row. */
    public ParcelReceiver(
            LeaderContext context, Home home, ObjIntConsumer<Decision> onCascade, RemovedBags removedBags) {
        this.removedBags = removedBags;
        this.context = context;
        this.home = home;
        this.onCascade = onCascade;
    }

    public void receive(String sender, Shipment shipment) {
        if (!context.isPaused()
                && unpacking.putIfAbsent(
                                sender,
                                new Unpacking(
                                        shipment, shipment.getParcelsList().iterator()))
                        == null) {
            unpackNext(sender);
        }
    }

    private void unpackNext(String sender) {
        Iterator<Parcel> rest = requireNonNull(unpacking.get(sender)).rest;
        while (rest.hasNext()) {
            Parcel parcel = rest.next();
            if (context.state().parcels().hasReceived(sender, parcel)) {
                continue;
            }
            Decided cause = Decided.newBuilder()
                    .setDecision(Decision.newBuilder().setFollows(parcel.getStage()))
                    .setReceipt(Receipt.newBuilder()
                            .setBuilding(sender)
                            .setNumber(parcel.getNumber())
                            .setOrigin(ParcelSender.logsOrigins(context) ? parcel.getOrigin() : 0))
                    .build();
            if (parcel.getOpsList().stream().anyMatch(op -> mayYetCome(op.getBag(), sender)) || isSetAside(parcel)) {
                break;
            }
            if (!hasRoomFor(parcel, sender)) {
                finish(sender, true);
                return;
            }
            List<Op> ops = parcel.getOpsList().stream()
                    .map(op -> op.toBuilder()
                            .setBag(removedBags.bagForALatePut(op.getBag()))
                            .build())
                    .toList();
            begin(parcel, ops, cause);
            return;
        }
        finish(sender, false);
    }

    /** An edit that adds the bag may be on its way too, as when a line has just come back. */
    private boolean mayYetCome(String bag, String sender) {
        long sendersVersion = requireNonNull(unpacking.get(sender)).shipment.getSiteVersion();
        SiteMap sites = home.names().sites();
        return !context.plan().stores().contains(bag)
                && (sites.version() < sendersVersion || sites.isStoreBag(bag) || removedBags.isWaiting());
    }

    /** A building whose bags are full leaves the parcels with their sender. */
    private boolean hasRoomFor(Parcel parcel, String sender) {
        SafetyReserve share =
                holdsUpSafety(parcel, sender) ? SafetyReserve.HALF : SafetyReserve.of(parcel.getUrgency());
        return context.heapLimits()
                .tuples()
                .permits(context.building(), context.state().ownHeapBytes(), share);
    }

    private boolean holdsUpSafety(Parcel parcel, String sender) {
        return parcel.getUrgency() != Urgency.SAFETY
                && parcel.getNumber()
                        < requireNonNull(unpacking.get(sender)).shipment.getSafetyNumber();
    }

    private boolean isSetAside(Parcel parcel) {
        return !context.quarantine().isEmpty()
                && context.quarantine()
                        .holds(ErrorSource.stagesOf(parcel.getStage().getTxn()));
    }

    private void begin(Parcel parcel, List<Op> ops, Decided cause) {
        String sender = cause.getReceipt().getBuilding();
        TransactionSpec.Owner owner = new TransactionSpec.Owner() {
            @Override
            public WorkKind kind() {
                return WorkKind.PARCEL;
            }

            @Override
            public ErrorSource culprit() {
                return ErrorSource.stagesOf(parcel.getStage().getTxn());
            }

            @Override
            public boolean ranksFirst() {
                return holdsUpSafety(parcel, sender);
            }

            @Override
            public void ended(HomeTransaction transaction, @Nullable Decision decision) {
                if (decision == null || decision.getOutcome() != Outcome.COMMITTED) {
                    finish(sender, false);
                    return;
                }
                if (parcel.hasCascade()) {
                    onCascade.accept(decision, parcel.getCascade());
                }
                // A turn of its own for each, so that a backlog holds up no firing.
                context.agenda().after(0, () -> unpackNext(sender));
            }
        };
        Program program = new Program(List.of(), ops.stream().map(Ops::line).toList());
        home.begin(
                new TransactionSpec(
                        program,
                        Map.of(),
                        parcel.getUrgency(),
                        Limits.DEADLINE,
                        context.loop().wallUs(),
                        cause,
                        owner),
                null);
    }

    private void finish(String sender, boolean isFull) {
        PeerMessage.Builder receipt = PeerMessage.newBuilder().setReceipt(0).setIsFull(isFull);
        for (Parcel parcel : requireNonNull(unpacking.remove(sender)).shipment.getParcelsList()) {
            if (!context.state().parcels().hasReceived(sender, parcel)) {
                break;
            }
            receipt.setReceipt(parcel.getNumber());
        }
        context.log().afterCommit(() -> home.peers.send(sender, receipt));
    }
}
