package org.rouse.coordinator.history;

import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Names;
import org.rouse.shard.interlock.InterlockJudge;
import org.rouse.tuples.Value;

/** Whether a record has to do with a name that a person searches for. */
public final class NameFilter {
    private NameFilter() {}

    public static boolean of(Decision decision, String name) {
        return name.isEmpty()
                || Names.standsFor(name, decision.getRule())
                || name.equals(decision.getKey())
                || name.equals(decision.getBy())
                || (decision.hasFollows()
                        && name.equals(Protos.text(decision.getFollows().getTxn())))
                || InterlockJudge.wasRefusedBy(name, decision)
                || isIn(decision.getBag(), name)
                || isAPointOf(decision.getBag(), name)
                || decision.getOpsList().stream()
                        .anyMatch(
                                op -> isIn(op.getBag(), name) || isOn(op, name) || Names.standsFor(name, op.getOwner()))
                || name.equals(Protos.text(decision.getTxn()));
    }

    /** Whether the name has the form {@code DEVICE.POINT}. A record that names only the device may be about any of its points. */
    public static boolean isAPointOf(String device, String name) {
        return !device.isEmpty() && name.startsWith(device + ".") && name.indexOf('/', device.length()) < 0;
    }

    private static boolean isOn(Op op, String name) {
        if (!isAPointOf(op.getBag(), name)) {
            return false;
        }
        Value point = Value.of(name.substring(op.getBag().length() + 1));
        return op.hasEntry()
                ? op.getEntry().getTuple().getFieldsCount() > 0
                        && Protos.value(op.getEntry().getTuple().getFields(0)).equals(point)
                : op.getPatternCount() > 0
                        && Protos.pattern(op.getPatternList())
                                .conditions()
                                .get(0)
                                .accepts(point);
    }

    private static boolean isIn(String bag, String zone) {
        return bag.startsWith(zone) && (bag.length() == zone.length() || bag.charAt(zone.length()) == '/');
    }
}
