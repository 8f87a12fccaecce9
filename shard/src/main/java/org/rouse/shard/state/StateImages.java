package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Bag;

/** Copies a {@link ShardState}: to a snapshot, from one, or for a new leader. */
public final class StateImages {
    private StateImages() {}

    public static StateImage image(ShardState state) {
        StateImage.Builder image = withoutBags(state);
        state.shelves.bags.forEach((name, bag) -> {
            StateImage.BagImage.Builder entries =
                    StateImage.BagImage.newBuilder().setName(name);
            bag.entries().forEach(entry -> entries.addEntries(Protos.data(entry)));
            image.addBags(entries);
        });
        return image.build();
    }

    public static ShardState restore(BuildingPlan plan, StateImage image) {
        ShardState state = withoutBags(new Plan(plan), image);
        for (StateImage.BagImage entries : image.getBagsList()) {
            Bag bag = new Bag();
            entries.getEntriesList().forEach(entry -> bag.add(Protos.entry(entry)));
            state.shelves.bags.put(entries.getName(), bag);
        }
        return state;
    }

    /** Shares the plan and the tuples, which never change. */
    public static ShardState copy(ShardState original) {
        return copy(original, bag -> true);
    }

    /** Also shares every bag that is not {@code changing}, so it is good only until the original changes. */
    static ShardState copy(ShardState original, Predicate<String> changing) {
        ShardState state = withoutBags(original.plan, withoutBags(original).build());
        original.shelves.bags.forEach((name, entries) -> {
            Bag bag = entries;
            if (changing.test(name)) {
                bag = new Bag();
                entries.entries().forEach(bag::add);
            }
            state.shelves.bags.put(name, bag);
        });
        return state;
    }

    private static StateImage.Builder withoutBags(ShardState state) {
        StateImage.Builder image = StateImage.newBuilder()
                .addAllCells(state.cells.values())
                .addAllMarks(state.marks.values())
                .addAllUndecided(state.undecided.values())
                .addAllPrepared(state.prepared.values())
                .addAllFeed(state.shelves.feed)
                .addAllStaged(state.staged.all())
                .setFeedCursor(state.shelves.feedCursor)
                .setCommitted(state.committed)
                .setAborted(state.aborted);
        state.devices.forEach((name, device) -> image.addDevices(device.image(name)));
        state.deliveries.values().forEach(image::addAllDeliveries);
        state.rests.forEach(
                (rule, sinceUs) -> image.addRestsBuilder().setRule(rule).setSinceSteadyUs(sinceUs));
        image.setEpoch(state.epoch.number()).setTermOffset(state.epoch.termOffset());
        if (state.epoch.pause() != null) {
            image.setPause(state.epoch.pause());
        }
        state.alarms.writeTo(image);
        state.notes.writeTo(image);
        state.followed.forEach((building, cursor) -> image.addFollowed(
                StateImage.Cursor.newBuilder().setBuilding(building).setCursor(cursor)));
        return image;
    }

    private static ShardState withoutBags(Plan plan, StateImage image) {
        ShardState state = new ShardState();
        state.plan = plan;
        state.shelves.exported = plan.exported();
        state.shelves.feed.addAll(image.getFeedList());
        state.shelves.feedCursor = image.getFeedCursor();
        state.committed = image.getCommitted();
        state.aborted = image.getAborted();
        for (DeviceImage device : image.getDevicesList()) {
            state.devices.put(device.getName(), new DeviceState(device));
            device.getPendingList().forEach(part -> DeviceFacts.pend(state, device.getName(), part));
        }
        image.getCellsList().forEach(served -> state.cells.put(served.getCell(), served));
        image.getMarksList().forEach(state::mark);
        image.getRestsList().forEach(rest -> state.rests.put(rest.getRule(), rest.getSinceSteadyUs()));
        state.epoch = new Epoch(image.getEpoch(), image.getTermOffset(), image.hasPause() ? image.getPause() : null);
        state.alarms.readFrom(image);
        image.getStagedList().forEach(state.staged::add);
        state.notes.readFrom(image);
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
