package org.rouse.simulation.equipment;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.Tag;
import org.rouse.site.BacnetType;

/** One object of a simulated controller. An output stands at the highest filled slot of its priority array, and otherwise at its plain value. */
public final class SimulatedObject {
    public final String name;
    public final ObjectId id;
    final BacnetType type;
    final boolean isCommandable;
    final SortedMap<Integer, Double> slots = new TreeMap<>();
    final Set<Integer> flags = new TreeSet<>();
    double plain;

    public SimulatedObject(String name, BacnetType type, int instance, boolean isCommandable) {
        this.name = name;
        this.type = type;
        this.isCommandable = isCommandable;
        id = new ObjectId(type.code, instance);
    }

    double value() {
        return slots.values().stream().findFirst().orElse(plain);
    }

    List<Integer> properties() {
        return List.of(
                        PropertyRef.OBJECT_NAME,
                        PropertyRef.PRESENT_VALUE,
                        PropertyRef.STATUS_FLAGS,
                        PropertyRef.PRIORITY_ARRAY)
                .subList(0, isCommandable ? 4 : 3);
    }

    List<Tag> read(int property) {
        return switch (property) {
            case PropertyRef.OBJECT_NAME -> List.of(Tag.of(name));
            case PropertyRef.PRESENT_VALUE -> List.of(tag(value()));
            case PropertyRef.STATUS_FLAGS -> List.of(Tag.ofBits(4, flags));
            default ->
                IntStream.rangeClosed(1, PropertyRef.SLOTS)
                        .mapToObj(slot -> Optional.ofNullable(slots.get(slot))
                                .map(this::tag)
                                .orElse(Tag.NULL))
                        .toList();
        };
    }

    Tag tag(double value) {
        return type.isAnalog()
                ? Tag.ofReal((float) value)
                : type.isBinary() ? Tag.ofEnumerated((long) value) : Tag.ofUnsigned((long) value);
    }
}
