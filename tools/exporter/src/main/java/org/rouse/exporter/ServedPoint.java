package org.rouse.exporter;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.EngineeringUnits;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.Tag;
import org.rouse.client.Hold;
import org.rouse.rules.BacnetSlots;
import org.rouse.rules.Priority;
import org.rouse.site.BacnetType;
import org.rouse.site.ListedPoint;
import org.rouse.site.Point;

/** A sensor as an input, or an actuator as an output whose priority array shows its holds. */
record ServedPoint(ListedPoint listed) implements ServedObject {
    private static final Set<String> HEARD = Set.of("ok", "low-battery", "override", "fault");

    /** Whether a BACnet write to this slot made the hold. */
    static boolean isWrittenTo(int slot, Hold hold) {
        return BacnetSlots.writtenBy(String.valueOf(hold.owner())).equals(OptionalInt.of(slot));
    }

    static int slotOf(Hold hold) {
        return BacnetSlots.of(
                String.valueOf(hold.owner()), Priority.valueOf(hold.priority().toUpperCase(Locale.ROOT)));
    }

    static boolean canShow(Point point) {
        return point.type() != Point.Type.STRING
                && (point.role() == Point.Role.SENSOR || point.role() == Point.Role.ACTUATOR);
    }

    static Map<Integer, List<Tag>> analog(String unit) {
        return Map.of(
                PropertyRef.UNITS,
                List.of(Tag.ofEnumerated(EngineeringUnits.code(unit))),
                PropertyRef.COV_INCREMENT,
                List.of(Tag.ofReal(0)));
    }

    @Override
    public BacnetType type() {
        if (listed.point().type() == Point.Type.BOOLEAN) {
            return isActuator() ? BacnetType.BINARY_OUTPUT : BacnetType.BINARY_INPUT;
        }
        return isActuator() ? BacnetType.ANALOG_OUTPUT : BacnetType.ANALOG_INPUT;
    }

    @Override
    public String name() {
        return listed.device() + " " + listed.point().name();
    }

    @Override
    public String subject() {
        return listed.device();
    }

    @Override
    public ObjectState state(SiteView view) {
        SiteView.Shown device = view.device(subject());
        Object value = device.present().get(listed.point().name());
        Map<Integer, List<Tag>> more = new HashMap<>(
                type().isAnalog() ? analog(listed.unit()) : Map.of(PropertyRef.POLARITY, List.of(Tag.ofEnumerated(0))));
        if (isActuator()) {
            more.put(PropertyRef.PRIORITY_ARRAY, priorityArray(holds(view)));
            more.put(
                    PropertyRef.RELINQUISH_DEFAULT,
                    List.of(tag(device.base().get(listed.point().name()))));
        }
        boolean isUnknown = value == null
                || view.standsStill(subject())
                || !HEARD.contains(device.health())
                || (isActuator() && device.health().equals("fault"));
        return new ObjectState(
                tag(value),
                listed.description(),
                false,
                isUnknown,
                isActuator() && device.health().equals("override"),
                more);
    }

    List<Hold> holds(SiteView view) {
        return view.device(subject()).holds().stream()
                .filter(hold -> hold.point().equals(listed.point().name()))
                .toList();
    }

    /** Within a priority the newest hold wins, whatever its slot, so any that would seem to outrank it is not shown. */
    private List<Tag> priorityArray(List<Hold> holds) {
        List<Tag> slots = new ArrayList<>(Collections.nCopies(PropertyRef.SLOTS, Tag.NULL));
        holds.stream().sorted(Comparator.comparing(Hold::inForce)).forEach(hold -> {
            int index = slotOf(hold) - 1;
            slots.set(index, tag(hold.value()));
            Collections.fill(slots.subList(0, hold.inForce() ? index : 0), Tag.NULL);
        });
        return slots;
    }

    private Tag tag(@Nullable Object value) {
        return type().isBinary()
                ? Tag.ofEnumerated(Boolean.TRUE.equals(value) ? 1 : 0)
                : Tag.ofReal(value instanceof BigDecimal number ? number.floatValue() : 0);
    }

    private boolean isActuator() {
        return listed.point().role() == Point.Role.ACTUATOR;
    }
}
