package org.rouse.site;

import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.tuples.Value;

/** Finds the wired outputs that a {@code safety} rule starts, and that have no {@link InDoubt}. A crash could leave such a fan waiting. */
final class DoubtfulStarts {
    private DoubtfulStarts() {}

    static void warn(
            Line line, Priority priority, Inventory inventory, SiteFindings warnings, String file, int number) {
        if (priority != Priority.SAFETY
                || !(line instanceof Line.Put put)
                || put.fields().size() < 2
                || isStop(put.fields().get(1))) {
            return;
        }
        SiteDevice device = inventory.device(put.bag());
        String point = RuleCheck.pointNamedBy(put);
        if (device != null && point != null && isUnsaid(device, point)) {
            warnings.add(
                    file,
                    number,
                    InDoubt.COLUMN,
                    () -> "if its gateway dies as it starts " + point + " of " + put.bag()
                            + ", that waits for a hand-back; in points.csv set its in_doubt to write to start it"
                            + " even if somebody may have stopped it, or else to wait");
        }
    }

    private static boolean isUnsaid(SiteDevice device, String point) {
        if (device.wiring() instanceof ModbusLink link) {
            ModbusLink.Place place = link.registers().get(point);
            return place != null && place.writing().inDoubt() == InDoubt.UNSAID;
        }
        BacnetLink.Mapped object =
                device.wiring() instanceof BacnetLink link ? link.objects().get(point) : null;
        return object != null && !object.commandable() && object.inDoubt() == InDoubt.UNSAID;
    }

    private static boolean isStop(Expression value) {
        return value instanceof Expression.Literal literal
                && (literal.value().equals(Value.of(false)) || literal.value().equals(Value.of(0)));
    }
}
