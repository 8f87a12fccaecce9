package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.shard.proto.Counters;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.IndexedBag;

/** Makes a {@link ShardState} from a snapshot, and the small parts of a snapshot from one. {@link StateSnapshot} has the large. */
public final class StateImages {
    private StateImages() {}

    public static ShardState restore(BuildingPlan plan, StateImage image) {
        return restore(new Plan(plan), image);
    }

    static void add(ShardState state, String name, DeviceState device) {
        state.devices.put(name, device);
        if (!device.pending.isEmpty()) {
            List.copyOf(device.pending.values()).forEach(part -> DeviceFacts.pend(state, name, part));
        }
    }

    /** All but what there is for each device and each bag. */
    static StateImage smallParts(ShardState state) {
        StateImage.Builder image = StateImage.newBuilder()
                .addAllCells(state.cells.values())
                .addAllLags(state.lags.all())
                .addAllUndecided(state.undecided.values())
                .addAllPrepared(state.prepared.values())
                .addAllServiceMarks(state.serviceMarks.all())
                .addAllStaged(state.staged.all())
                .addAllPassedStages(state.earlierStages.image())
                .addAllParcels(state.parcels.all())
                .addAllReceipts(state.parcels.receipts())
                .setCommitted(state.committed)
                .setAborted(state.aborted);
        state.deliveries.values().forEach(image::addAllDeliveries);
        state.rules.all().forEach(rule -> rule.writeTo(image));
        image.setEpoch(state.epoch.number()).setTermOffset(state.epoch.termOffset());
        if (state.epoch.pause() != null) {
            image.setPause(state.epoch.pause());
        }
        if (state.tokens.getSerializedSize() > 0) {
            image.setRoll(state.tokens);
        }
        state.shardBags.feed().writeTo(image);
        state.shardBags.eventDates().writeTo(image);
        image.addAllUntoldGaps(state.shardBags.untoldGaps);
        state.takenAbroad.writeTo(image);
        state.copies.writeTo(image);

        state.spread.writeTo(image);
        state.alarms.writeTo(image);
        state.conditions.writeTo(image);
        image.addAllOutages(state.outages.all);
        image.addAllExcursions(state.excursions.all()).addAllShelvings(state.shelvedAlarms.all());
        state.unapplied.writeTo(image);
        state.figures.writeTo(image);
        if (!state.highest.equals(Counters.getDefaultInstance())) {
            image.setHighest(state.highest);
        }
        state.notes.writeTo(image);
        state.followed.forEach((building, cursor) -> image.addFollowed(
                StateImage.Cursor.newBuilder().setBuilding(building).setCursor(cursor)));
        return image.build();
    }

    static ShardState restore(Plan plan, StateImage image) {
        ShardState state = new ShardState();
        state.adopt(plan);
        state.shardBags.feed().readFrom(image);
        state.shardBags.eventDates().readFrom(image);
        state.shardBags.untoldGaps.addAll(image.getUntoldGapsList());
        state.committed = image.getCommitted();
        state.aborted = image.getAborted();
        image.getDevicesList().forEach(device -> add(state, device.getName().intern(), new DeviceState(device)));
        for (StateImage.BagImage entries : image.getBagsList()) {
            IndexedBag bag = new IndexedBag();
            entries.getEntriesList().forEach(entry -> bag.add(Protos.entry(entry)));
            state.shardBags.bags.put(entries.getName().intern(), bag);
        }
        image.getCellsList().forEach(served -> state.cells.put(served.getCell(), served));
        state.rules.readFrom(image);
        state.epoch = new Epoch(image.getEpoch(), image.getTermOffset(), image.hasPause() ? image.getPause() : null);
        state.takenAbroad.readFrom(image);
        state.copies.readFrom(image);
        state.lags.readFrom(image);

        state.spread.readFrom(image);
        state.alarms.readFrom(image);
        state.conditions.readFrom(image);
        state.excursions.readFrom(image);
        state.outages.all.addAll(image.getOutagesList());
        image.getShelvingsList().forEach(state.shelvedAlarms::follow);
        state.unapplied.readFrom(image);
        state.figures.readFrom(image);
        state.highest = image.getHighest();
        image.getStagedList().forEach(state.staged::add);
        state.earlierStages.restore(image.getPassedStagesList());
        image.getParcelsList().forEach(state.parcels::add);
        state.parcels.setReceipts(image.getReceiptsList());
        state.notes.readFrom(image);
        image.getServiceMarksList().forEach(state.serviceMarks::note);
        state.tokens = image.getRoll();
        image.getUndecidedList()
                .forEach(begun -> state.undecided.put(begun.getAttempt().getTxn(), begun));
        image.getPreparedList().forEach(prepared -> state.prepared.put(prepared.getTxn(), prepared));
        for (Delivery delivery : image.getDeliveriesList()) {
            state.deliveries
                    .computeIfAbsent(delivery.getTxn(), txn -> new ArrayList<>())
                    .add(delivery);
        }
        image.getFollowedList().forEach(cursor -> state.followed.put(cursor.getBuilding(), cursor.getCursor()));
        return state;
    }
}
