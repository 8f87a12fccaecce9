package org.rouse.shard.state;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.PartId;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.Timing;
import org.rouse.shard.proto.UnfinishedStages;

/** Brings back the stages that were unfinished at a backup, so that they go on in their order, as they would after a pause. */
public final class SavedStages {
    private final UnfinishedStages saved;

    /** The pending parts that the shard still has of them. Their values are in the backup, so a snapshot does carry them out. */
    private final Map<StagedPart, PendingPart> stillPending = new LinkedHashMap<>();

    /** Before the image is loaded. */
    SavedStages(ShardState state, BuildingImage image) {
        try {
            saved = UnfinishedStages.parseFrom(image.getUnfinishedStages());
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException("a load is logged only if its stages can be read", damage);
        }
        for (StagedPart part : saved.getPartsList()) {
            DeviceState device = state.devices.get(part.getBag());
            PendingPart pending = device == null ? null : device.pending.get(part.getNumber());
            if (pending != null && !pending.getFleeting()) {
                stillPending.put(part, pending);
            }
        }
    }

    public static boolean areReadable(BuildingImage image) {
        try {
            return UnfinishedStages.parseFrom(image.getUnfinishedStages()).getPartsList().stream()
                    .flatMap(part -> part.getOpsList().stream())
                    .allMatch(op -> op.getEntry().getTuple().getFieldsCount() > 0);
        } catch (InvalidProtocolBufferException damage) {
            return false;
        }
    }

    /** The device without what its waiting stages would do. */
    BuildingImage.Device asItWas(BuildingImage.Device shown) {
        return saved.getDevicesList().stream()
                .filter(device -> device.getUnit().equals(shown.getUnit()))
                .findAny()
                .orElse(shown);
    }

    /** Once the bags, the devices and the alarms are loaded. */
    void restore(ShardState state, long steadyUs, long wallUs) {
        if (state.factVersion >= 3) {
            StrandedStages.giveUpAllBut(state, saved.getPartsList());
        }
        state.staged.forgetAll();
        for (StagedPart part : saved.getPartsList()) {
            if (state.plan.stores().contains(part.getBag()) && !part.getAwaitsProof()) {
                part.getOpsList()
                        .forEach(op -> state.shardBags.remove(
                                part.getBag(), op.getEntry().getId()));
            }
            // Without its proof's part, a stage and its way out would both run.
            if (state.plan.owns(part.getBag()) || part.getProofsCount() > 0) {
                state.staged.add(restored(state, part, steadyUs, wallUs));
            }
        }
        state.earlierStages.restore(Lists.only(
                saved.getPassedStagesList(),
                passed -> state.factVersion >= LeftOut.CATCH_UP_VERSION && state.staged.hasAnyOf(passed.getTxn())));
        saved.getDeliveriesList().stream()
                .map(delivery -> delivery.toBuilder()
                        .clearSpreads()
                        .clearAfterTimed()
                        .clearTimings()
                        .addAllTimings(delivery.getTimingsList().stream()
                                .map(timing -> restored(timing, steadyUs))
                                .toList())
                        .build())
                .collect(Collectors.groupingBy(Delivery::getTxn, LinkedHashMap::new, Collectors.toList()))
                .forEach((txn, deliveries) -> state.deliveries.put(txn, List.copyOf(deliveries)));
    }

    /** Nobody knows how long the backup has lain. */
    private Timing restored(Timing timing, long steadyUs) {
        return timing.hasStartSteadyUs()
                ? timing.toBuilder()
                        .setStartSteadyUs(timing.getStartSteadyUs() - saved.getSteadyUs() + steadyUs)
                        .setCrossedOutage(true)
                        .build()
                : timing;
    }

    private StagedPart restored(ShardState state, StagedPart part, long steadyUs, long wallUs) {
        StagedPart.Builder now = part.toBuilder().setSinceSteadyUs(steadyUs).clearCommittedSteadyUs();
        if (state.factVersion >= LeftOut.CATCH_UP_VERSION && LeftOut.is(part)) {
            now.setSinceSteadyUs(part.getSinceSteadyUs() - saved.getSteadyUs() + steadyUs);
        }
        if (part.hasTiming()) {
            now.setTiming(restored(part.getTiming(), steadyUs));
        }
        PendingPart pending = stillPending.get(part);
        PartId sent = PartId.newBuilder()
                .setDevice(part.getBag())
                .setNumber(part.getNumber())
                .build();
        if (pending != null) {
            state.device(part.getBag()).pending.put(pending.getNumber(), pending);
        }
        if (part.getAwaitsAlarm() != 0 || saved.getFleetingList().contains(sent)) {
            String text = "its part of " + Protos.text(part.getStage().getTxn())
                    + " had not been carried out when the backup was taken";
            now.setAwaitsAlarm(UnappliedParts.stopWhatFollows(state, part.getBag(), text, wallUs));
        } else if (pending == null && part.getNumber() > 0) {
            now.setAwaitsJoin(true);
        }
        if (saved.getFleetingList().contains(sent)) {
            state.unapplied.dropped(part.getStage().getTxn(), StagedParts.nameInCommit(part));
        }
        return now.build();
    }
}
