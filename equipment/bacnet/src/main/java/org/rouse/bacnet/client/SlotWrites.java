package org.rouse.bacnet.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.tuples.Value;

/**
 * The writes that take a priority array to a state. The output moves only at the last of those that are {@code needed}, so it passes through no other value,
 * and stopping early has changed nothing. Those for {@code tidying} empty the slots of covered holds, which may end unseen.
 */
record SlotWrites(List<WriteProperty> needed, List<WriteProperty> tidying) {
    /** {@code filled} is the array as it was last read. The {@code spared} slots are not written. */
    static SlotWrites toReach(Value state, MappedObject object, Map<Integer, Tag> filled, Set<Integer> spared) {
        int base = object.slots().get(0);
        if (!object.spec().getCommandable()) {
            return new SlotWrites(List.of(WriteProperty.of(object.id(), object.encode(state), base)), List.of());
        }
        Optional<SlotValue> wanted = SlotValue.parse(state);
        int slot = wanted.map(SlotValue::slot).orElse(Integer.MAX_VALUE);
        List<WriteProperty> needed = new ArrayList<>();
        List<WriteProperty> tidying = new ArrayList<>();
        for (int own : new LinkedHashSet<>(object.slots())) {
            if (filled.containsKey(own) && (own < slot || (own > slot && own != base))) {
                (own < slot ? needed : tidying).add(WriteProperty.of(object.id(), Tag.NULL, own));
            }
        }
        wanted.map(each -> object.encode(each.value()))
                .filter(tag -> needed.isEmpty() || !tag.equals(filled.get(slot)))
                .ifPresent(tag -> needed.add(0, WriteProperty.of(object.id(), tag, slot)));
        List.of(needed, tidying).forEach(writes -> writes.removeIf(write -> spared.contains(write.slot())));
        return new SlotWrites(needed, tidying);
    }
}
