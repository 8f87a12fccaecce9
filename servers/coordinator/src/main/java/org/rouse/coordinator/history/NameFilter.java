package org.rouse.coordinator.history;

import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.Names;
import org.rouse.shard.interlock.InterlockJudge;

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
                || decision.getOpsList().stream()
                        .anyMatch(op -> isIn(op.getBag(), name) || Names.standsFor(name, op.getOwner()))
                || name.equals(Protos.text(decision.getTxn()));
    }

    private static boolean isIn(String bag, String zone) {
        return bag.startsWith(zone) && (bag.length() == zone.length() || bag.charAt(zone.length()) == '/');
    }
}
