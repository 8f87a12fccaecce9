package org.rouse.shard.state;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.rouse.messages.Protos;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;

/**
 * A {@link ShardState} as it was at one moment. Taking it copies little more than references, so a large shard's loop is
 * not held up for long, and any thread may then encode it.
 */
public final class StateSnapshot {
    private final Plan plan;
    private final StateImage rest;
    private final Named<DeviceState> devices;
    private final Named<List<Entry>> bags;
    private final Named<OperatorNotes.Change> changes;
    private final EventDates eventDates = new EventDates();

    private record Named<T>(List<String> names, List<T> values) {
        static <S, T> Named<T> of(Map<String, S> map, Predicate<String> wanted, Function<S, T> copy) {
            Named<T> named = new Named<>(new ArrayList<>(map.size()), new ArrayList<>(map.size()));
            map.forEach((name, value) -> {
                if (wanted.test(name)) {
                    named.names.add(name);
                    named.values.add(copy.apply(value));
                }
            });
            return named;
        }

        void forEach(BiConsumer<String, T> action) {
            for (int index = 0; index < names.size(); index++) {
                action.accept(names.get(index), values.get(index));
            }
        }
    }

    public StateSnapshot(ShardState state) {
        this(state, bag -> true);
    }

    StateSnapshot(ShardState state, Predicate<String> wantedBags) {
        plan = state.plan;
        rest = StateImages.smallParts(state);
        devices = Named.of(state.devices, name -> true, DeviceState::new);
        bags = Named.of(state.shardBags.bags, wantedBags, IndexedBag::copyOfEntries);
        changes = Named.of(state.notes.changes, bag -> true, UnaryOperator.identity());
        eventDates.addAll(state.shardBags.eventDates());
    }

    /** A {@link StateImage}, written an item at a time so that it is never all in the heap as messages. */
    public byte[] encode(int clusterVersion) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        BiConsumer<Integer, MessageLite> field = (number, item) -> {
            try {
                out.writeMessage(number, item);
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        };
        bytes.writeBytes(rest.toByteArray());
        devices.forEach(
                (name, device) -> field.accept(StateImage.DEVICES_FIELD_NUMBER, device.image(name, clusterVersion)));
        changes.forEach((bag, change) -> field.accept(StateImage.LAST_CHANGES_FIELD_NUMBER, change.image(bag)));
        bags.forEach((name, entries) -> {
            StateImage.BagImage.Builder bag = StateImage.BagImage.newBuilder().setName(name);
            entries.forEach(entry -> bag.addEntries(Protos.data(entry)));
            field.accept(StateImage.BAGS_FIELD_NUMBER, bag.build());
        });
        try {
            out.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    /** Uses the capture up. */
    public ShardState revive() {
        ShardState state = StateImages.restore(plan, rest);
        devices.forEach((name, device) -> StateImages.add(state, name, device));
        changes.forEach(state.notes.changes::put);
        state.shardBags.eventDates().addAll(eventDates);
        bags.forEach((name, entries) -> {
            IndexedBag bag = new IndexedBag();
            entries.forEach(bag::add);
            state.shardBags.bags.put(name, bag);
        });
        return state;
    }
}
