package org.rouse.simulation.soak;

import static org.rouse.site.Point.Role.ACTUATOR;
import static org.rouse.site.Point.Role.EVENT;
import static org.rouse.site.Point.Role.SENSOR;
import static org.rouse.site.Point.Role.SLOT;

import java.util.List;
import org.rouse.scenario.generation.Dice;

/** Writes one random rule with globs, labels, health, alarms, {@code set}, {@code else} or {@code at most every}. */
final class FeatureRuleGenerator {
    private final Dice dice;
    private final RandomSite randomSite;
    private final Draft draft;

    FeatureRuleGenerator(Dice dice, RandomSite randomSite) {
        this.dice = dice;
        this.randomSite = randomSite;
        this.draft = new Draft(dice, randomSite);
    }

    String rule(String name) {
        boolean loops = dice.chance(0.15);
        boolean hasElse = dice.chance(0.3);
        String heading = "rule " + name + (loops ? " for device d in */* where first = ac0" : "")
                + "\n  priority " + dice.pick(List.of("safety", "normal", "comfort"))
                + (dice.chance(0.25) ? "\n  at most every " + dice.pick(List.of("300ms", "2s", "7s")) : "");
        String id = hasElse ? draft.variable() : "";
        if (hasElse) {
            draft.add(draft.spot(EVENT).line("get", id));
        }
        if (!hasElse || dice.chance(0.3)) {
            condition();
        }
        if (dice.chance(0.3)) {
            condition();
        }
        String when = draft.take();
        String otherwise = hasElse ? guard(id) : "";
        if (loops) {
            draft.add("put {d} (\"ac0\", " + draft.value() + ")");
        }
        for (int actions = dice.between(1, 3); actions > 0; actions--) {
            action();
        }
        return heading + "\nwhen" + (dice.chance(0.1) ? " for 2s\n" : "\n") + when + "\ndo\n" + draft.take() + otherwise
                + "\nend\n";
    }

    /** Opens {@code do} with an {@code if}, and returns the {@code else}. */
    private String guard(String id) {
        String refusal = "\nelse\n  "
                + dice.pick(List.of(
                        "",
                        "alarm \"refused\", " + id,
                        draft.spot(ACTUATOR).line("put", id),
                        "set " + draft.store("pile") + " (\"v\", " + id + ")"));
        if (dice.chance(0.5)) {
            String bag = draft.store("count");
            String count = draft.variable();
            draft.add(
                    "get " + bag + " (\"n\", " + count + ")",
                    "if " + count + " < " + id,
                    "put " + bag + " (\"n\", " + count + " + 1)");
        } else {
            draft.add("if " + id + " > 2", "if " + id + " != 7");
        }
        return refusal;
    }

    private void condition() {
        switch (dice.between(0, 6)) {
            case 0, 1 -> draft.add("rd any */* (\"se0\", " + draft.field() + ") where first = se0");
            case 2 -> draft.add("rd all */* (\"se0\", " + draft.test() + ") where first = se0");
            case 3 ->
                draft.add(
                        draft.spot(SENSOR).line("rd", draft.test()),
                        draft.spot(SENSOR, ACTUATOR, SLOT, EVENT).line("or", draft.test()));
            case 4 ->
                draft.add("rd health (\"" + dice.pick(randomSite.devices()) + "\", "
                        + dice.pick(List.of("\"ok\"", "\"ok\"", "!= \"ok\"")) + ")");
            case 5 ->
                draft.add("rd clock (\"hour\", in 22..21)", draft.spot(SENSOR).line("rd", draft.field()));
            default -> dice.pick(LineGenerator.TRIGGERS).accept(draft);
        }
    }

    /** The text decides, and no dice, so that a seed keeps its meaning. Each value is declared alike wherever it stands. */
    private static String declared(String value) {
        return value.contains("?x0") ? "measured " + value : value;
    }

    private void action() {
        switch (dice.between(0, 7)) {
            case 0 -> draft.add("set " + draft.store("pile") + " (\"v\", " + draft.value() + ")");
            case 1 -> draft.add(draft.spot(SLOT).line("set", draft.value()));
            case 2 -> draft.add("alarm \"look\", " + declared(draft.value()));
            case 3 -> draft.add("put */* (\"ac0\", " + draft.value() + ") where first = ac0");
            case 4 -> draft.add("none " + dice.pick(randomSite.buildings()) + "/health (_, \"override\")");
            default -> dice.pick(LineGenerator.ACTIONS).accept(draft);
        }
    }
}
