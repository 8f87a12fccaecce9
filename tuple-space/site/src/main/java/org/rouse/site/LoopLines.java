package org.rouse.site;

import org.jspecify.annotations.Nullable;
import org.rouse.rules.Derivation;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.PiBlock;
import org.rouse.rules.Rule;

/** Checks the lines of loops and of rules that only watch. Both are worked out by one leader, on what its own log holds. */
final class LoopLines {
    private LoopLines() {}

    /** What is wrong with this line of the rule, or null. */
    static @Nullable String objection(Rule rule, Line line, boolean inWhen, Inventory inventory) {
        String bag = line.bag();
        if (bag == null) {
            return null;
        }
        boolean isAway = !inWhen
                && !Names.belongsToNoBuilding(bag)
                && !Names.building(bag).equals(rule.home());
        if (isAway && line instanceof Line.Seek seek && (seek.is(Line.Verb.RD) || seek.is(Line.Verb.NONE))) {
            return "this rule runs in " + rule.home()
                    + " on logged values, so it reads other buildings only in when; read it there, with rd or let";
        }
        if (isAway && (rule.isLoop() || line.is(Line.Verb.GET))) {
            return bag + " is in another building than " + rule.home()
                    + ", where this rule runs on logged values; let another rule change it";
        }
        if (!rule.isLoop()) {
            return null;
        }
        if (inventory.device(bag) != null && !Names.building(bag).equals(rule.home())) {
            return "a loop does not know the health of another building's device; read it through an aggregate, as in: let ?t = avg of "
                    + bag + " (\"POINT\")";
        }
        if (line instanceof Line.Put put && (put.claims() || put.stage() > 0 || bag.equals(Names.ALARMS))) {
            return "a loop has no hold, release, then or alarm; write a rule without every for that part";
        }
        if (line.ifAble()) {
            return "a loop has no if able; let it read health, or write a rule without every for that part";
        }
        boolean takes = line.is(Line.Verb.GET) || line.is(Line.Verb.DROP);
        return takes && (inWhen || inventory.device(bag) != null)
                ? "a loop takes tuples only in do, and only from store bags"
                : null;
    }

    static @Nullable String objection(Rule loop) {
        int most = Limits.FIELDS - Derivation.LoopState.FIELDS_BEFORE_VALUES;
        if (Derivation.LoopState.inputsOf(loop).size() > most) {
            return "a loop reads at most " + most + " values; use an aggregate, or split it";
        }
        return PiBlock.haveOwnNames(loop.lines()) ? null : "two pi blocks of this loop have one name";
    }
}
