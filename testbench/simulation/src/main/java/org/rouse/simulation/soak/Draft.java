package org.rouse.simulation.soak;

import java.util.ArrayList;
import java.util.List;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.soak.RandomSite.Spot;
import org.rouse.site.Point.Role;

/** The lines of one rule or request as {@link LineGenerator} write them, and the variables that they have bound. */
final class Draft {
    final Dice dice;
    final RandomSite randomSite;
    private final List<String> lines = new ArrayList<>();
    private final List<String> variables = new ArrayList<>();

    Draft(Dice dice, RandomSite randomSite) {
        this.dice = dice;
        this.randomSite = randomSite;
    }

    void add(String... more) {
        lines.addAll(List.of(more));
    }

    /** The lines so far, which are then forgotten. Their variables stay bound. */
    String take() {
        String text = "  " + String.join("\n  ", lines);
        lines.clear();
        return text;
    }

    Spot spot(Role... roles) {
        return dice.pick(randomSite.spots(roles));
    }

    /** That bag of any building. */
    String store(String bag) {
        return dice.pick(randomSite.buildings()) + "/" + bag;
    }

    /** A new variable, which the caller must bind to a number in its next line. */
    String variable() {
        variables.add("?x" + variables.size());
        return variables.get(variables.size() - 1);
    }

    /** A pattern's field that fits some of the digits. */
    String test() {
        int digit = dice.between(2, 7);
        return dice.pick(List.of("> " + digit, "<= " + digit, "!= " + digit, "in " + (digit - 2) + ".." + (digit + 2)));
    }

    /** Any field of a pattern for a number, which may bind or repeat a variable. */
    String field() {
        return switch (dice.between(0, 9)) {
            case 0, 1 -> "_";
            case 2, 3 -> variable();
            case 4, 5 -> variable() + " " + test();
            case 6 -> variables.isEmpty() ? "_" : dice.pick(variables);
            default -> test();
        };
    }

    /** An expression: a digit, or one that uses a bound variable. */
    String value() {
        if (variables.isEmpty() || dice.chance(0.4)) {
            return String.valueOf(dice.between(0, 9));
        }
        String variable = dice.pick(variables);
        return dice.pick(List.of(variable, "min(" + variable + ", 9)", "min(" + variable + " + 1, 100)"));
    }
}
