package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Resolved;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.UnfinishedStages;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;

/** A shard as it was at its moment in a backup. It shares its tuples with the bags, since they never change. */
public final class BuildingMoment {
    private final long steadyUs;
    private final StateSnapshot stateSnapshot;
    private final BuildingImage.Oversight oversight;
    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<String, List<Entry>> stores = new LinkedHashMap<>();

    /** A store bag may be too large to index again, so what is taken from it is only noted. */
    private final Map<String, Set<Long>> taken = new HashMap<>();

    public record Saved(
            BuildingImage image,
            Map<String, List<Entry>> stores,
            Set<String> kept,
            UnfinishedParts unfinished,
            List<Parcel> parcels) {}

    public BuildingMoment(ShardState state, long term, long steadyUs) {
        this.steadyUs = steadyUs;
        stateSnapshot = new StateSnapshot(state, state.plan.devices()::containsKey);
        oversight = BuildingImages.oversight(state, term, steadyUs);
        state.deliveries.values().forEach(deliveries::addAll);
        state.plan
                .source()
                .getBagsList()
                .forEach(bag -> stores.put(bag.getName(), state.shardBags.entries(bag.getName())));
    }

    /** The branches in other shards that this one had committed, and had not yet heard the last of. */
    public List<Delivery> deliveries() {
        return deliveries;
    }

    /**
     * Makes each commit whole: the prepared branches with these tokens, and what is owed after {@code then}, are saved as
     * carried out. The image also tells a restore how to take those stages back, and go on with them in their order.
     * It uses the moment up.
     */
    public Saved save(Set<Long> committed, LongSupplier storeIds) {
        ShardState later = stateSnapshot.revive();
        UnfinishedParts unfinished = new UnfinishedParts(later);
        stores.keySet().forEach(bag -> later.shardBags.bags.put(bag, new IndexedBag()));
        for (Prepared branch : List.copyOf(later.prepared.values())) {
            if (committed.contains(branch.getToken())) {
                branch.getOpsList().forEach(this::noteIfTaken);
                TransactionFacts.resolve(
                        later,
                        Resolved.newBuilder()
                                .setTxn(branch.getTxn())
                                .setCommit(true)
                                .setSteadyUs(steadyUs)
                                .build());
            }
        }
        List<StagedPart> owed = List.copyOf(later.staged.all());
        UnfinishedStages.Builder stages =
                beforeCarryingOut(later, owed).addAllPassedStages(later.earlierStages.image());
        later.staged.forgetAll();
        owed.forEach(part -> stages.addParts(part.getAwaitsProof() ? part : carryOut(later, part, storeIds)));

        stores.replaceAll(
                (bag, before) -> after(before, taken.getOrDefault(bag, Set.of()), later.shardBags.entries(bag)));
        Set<String> kept = later.plan.source().getBagsList().stream()
                .filter(StoreBagSpec::getKept)
                .map(StoreBagSpec::getName)
                .collect(Collectors.toSet());
        BuildingImage.Builder image = BuildingImages.of(later, steadyUs).setOversight(oversight);
        if (stages.getPartsCount() + stages.getDeliveriesCount() > 0) {
            image.setUnfinishedStages(stages.build().toByteString());
        }
        return new Saved(image.build(), stores, kept, unfinished, later.parcels.all());
    }

    private UnfinishedStages.Builder beforeCarryingOut(ShardState later, List<StagedPart> owed) {
        UnfinishedStages.Builder stages =
                UnfinishedStages.newBuilder().setSteadyUs(steadyUs).addAllDeliveries(deliveries);
        Set<String> saved = new HashSet<>();
        for (StagedPart part : owed) {
            DeviceSpec device = later.plan.devices().get(part.getBag());
            if (device == null) {
                continue;
            }
            if (part.getOpsCount() > 0 && saved.add(part.getBag())) {
                stages.addDevices(BuildingImages.of(later, device, steadyUs));
            }
            PendingPart sent = later.device(part.getBag()).pending.get(part.getNumber());
            if (sent != null && sent.getFleeting()) {
                stages.addFleetingBuilder().setDevice(part.getBag()).setNumber(part.getNumber());
            }
        }
        return stages;
    }

    /** Returns the part with the ids that its store tuples were given. */
    private StagedPart carryOut(ShardState later, StagedPart part, LongSupplier storeIds) {
        StagedPart.Builder shown = part.toBuilder().clearOps();
        DeviceState device = later.plan.devices().containsKey(part.getBag()) ? later.device(part.getBag()) : null;
        for (Op op : part.getOpsList()) {
            Op.Builder now = op.toBuilder().clearStage().clearNumber();
            if (op.getVerb() != Verb.GET) {
                now.getEntryBuilder()
                        .setId(device == null ? storeIds.getAsLong() : DeviceTupleIds.put(device.nextNumber++, 0));
            }
            noteIfTaken(now.build());
            TransactionFacts.commit(
                    later, part.getStage().getTxn(), null, List.of(now.build()), part.getUrgency(), steadyUs, true);
            shown.addOps(
                    device == null ? op.toBuilder().setEntry(now.getEntry()).build() : op);
        }
        return shown.build();
    }

    private void noteIfTaken(Op op) {
        if (op.getVerb() == Verb.GET && op.getStage() == 0) {
            taken.computeIfAbsent(op.getBag(), any -> new HashSet<>())
                    .add(op.getEntry().getId());
        }
    }

    private static List<Entry> after(List<Entry> before, Set<Long> taken, List<Entry> added) {
        if (taken.isEmpty() && added.isEmpty()) {
            return before;
        }
        List<Entry> entries = new ArrayList<>(before);
        entries.removeIf(entry -> taken.contains(entry.id()));
        entries.addAll(added);
        return entries;
    }
}
