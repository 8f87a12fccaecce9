package org.rouse.simulation.soak;

import static org.rouse.site.Point.Role.ACTUATOR;
import static org.rouse.site.Point.Role.EVENT;
import static org.rouse.site.Point.Role.SENSOR;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ApartOption;
import org.rouse.simulation.EarlyOptions;
import org.rouse.simulation.soak.RandomSite.Spot;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;

/** Writes random rules. To have the sweep try a new kind of rule, add a family to {@link #FAMILIES}. */
final class RuleGenerator {
    private static final List<Consumer<RuleGenerator>> FAMILIES = List.of(
            RuleGenerator::anyRule,
            RuleGenerator::anyRule,
            RuleGenerator::anyRule,
            RuleGenerator::anyRule,
            RuleGenerator::anyRule,
            RuleGenerator::tokenPair,
            RuleGenerator::opposedOrders,
            RuleGenerator::sharedHolds,
            RuleGenerator::overriddenPair,
            RuleGenerator::crowd,
            RuleGenerator::fight);

    private static final List<String> PRIORITIES = List.of("safety", "manual", "normal", "normal", "comfort");
    private static final int MOST_DRAFTS = 100;

    private final Dice dice;
    private final RandomSite randomSite;
    private final String prefix;
    private final List<String> rules = new ArrayList<>();

    private RuleGenerator(Dice dice, RandomSite randomSite, String prefix) {
        this.dice = dice;
        this.randomSite = randomSite;
        this.prefix = prefix;
    }

    /** Rules named {@code prefix} and a number. A draft that the site's checks refuse, such as 0 / 0, is drawn again. */
    static String write(Dice dice, RandomSite randomSite, String prefix, int families) {
        for (int drafts = 1; ; drafts++) {
            RuleGenerator book = new RuleGenerator(dice, randomSite, prefix);
            for (int family = 0; family < families; family++) {
                if (randomSite.wordy && dice.chance(0.7)) {
                    book.rules.add(new FeatureRuleGenerator(dice, randomSite).rule(prefix + book.rules.size()));
                } else {
                    dice.pick(FAMILIES).accept(book);
                }
            }
            String text = EarlyOptions.addedTo(
                    String.join("\n", book.rules),
                    randomSite.spots(EVENT).stream()
                            .map(spot -> "get " + spot.device() + " (\"" + spot.point())
                            .toList());
            try {
                SiteLoader.load(randomSite.files(text));
                return text;
            } catch (SiteMistakes refused) {
                if (drafts == MOST_DRAFTS) {
                    throw refused;
                }
            }
        }
    }

    private void anyRule() {
        Draft draft = new Draft(dice, randomSite);
        dice.pick(LineGenerator.TRIGGERS).accept(draft);
        for (int more = 0; more < 2 && dice.chance(0.3); more++) {
            dice.pick(LineGenerator.CONDITIONS).accept(draft);
        }
        String when = draft.take();
        for (int actions = dice.between(1, 4); actions > 0; actions--) {
            dice.pick(LineGenerator.ACTIONS).accept(draft);
        }
        LineGenerator.perhapsStages(draft);
        add(dice.chance(0.15) ? "when for " + dice.pick(List.of("300ms", "2s", "6s")) : "when", when, draft.take());
    }

    /** One rule takes a token while a sensor is high, and the other gives it back. */
    private void tokenPair() {
        Draft draft = new Draft(dice, randomSite);
        Spot sensor = draft.spot(SENSOR);
        String token = draft.store("tokens") + " (\"t\")";
        String mark = draft.store("pile") + " (\"held\", " + rules.size() + ")";
        for (boolean takes : List.of(true, false)) {
            draft.add(sensor.line("rd", takes ? "> 4" : "<= 4"), "get " + (takes ? token : mark));
            String when = draft.take();
            LineGenerator.command(draft);
            LineGenerator.command(draft);
            draft.add((dice.chance(0.3) ? "then " : "") + "put " + (takes ? mark : token));
            add("when", when, draft.take());
        }
    }

    /** Two rules that one sample sets off, and that need the same things in opposite orders. */
    private void opposedOrders() {
        Draft draft = new Draft(dice, randomSite);
        List<String> needs = new ArrayList<>();
        for (int count = dice.between(2, 4); count > 0; count--) {
            dice.<Consumer<Draft>>pick(List.of(
                            LineGenerator::countInStore, LineGenerator::countInSlot, LineGenerator::borrowToken))
                    .accept(draft);
            needs.add(draft.take());
        }
        needs.add("  " + draft.spot(ACTUATOR).line("put", 1));
        Spot sensor = draft.spot(SENSOR);
        for (int rule = 0; rule < 2; rule++) {
            Spot trigger = dice.chance(0.5) ? sensor : draft.spot(SENSOR);
            add("when", "  " + trigger.line("rd", "> 4"), String.join("\n", dice.pick(needs, needs.size())));
        }
    }

    /** Owners that hold one output at one priority, each while a sensor of its own is high. */
    private void sharedHolds() {
        Draft draft = new Draft(dice, randomSite);
        Spot output = draft.spot(ACTUATOR);
        String priority = dice.pick(PRIORITIES);
        for (int owners = dice.between(2, 3); owners > 0; owners--) {
            Spot sensor = draft.spot(SENSOR);
            String owner = prefix + rules.size();
            add(priority, "when", "  " + sensor.line("rd", "> 4"), "  " + output.line("hold", draft.value()));
            add(
                    priority,
                    "when",
                    "  " + sensor.line("rd", "<= 4"),
                    "  release %s (\"%s\") as %s".formatted(output.device(), output.point(), owner));
        }
    }

    /** Rules that command the same two outputs together, and others that hold one of those, often at the very value. */
    private void overriddenPair() {
        Draft draft = new Draft(dice, randomSite);
        List<Spot> outputs = List.of(draft.spot(ACTUATOR), draft.spot(ACTUATOR));
        for (int holders = dice.between(1, 3); holders > 0; holders--) {
            Spot sensor = draft.spot(SENSOR);
            Spot output = dice.pick(outputs);
            String priority = dice.pick(PRIORITIES);
            String owner = prefix + rules.size();
            String time = dice.pick(List.of("", "", " for 300ms", " for 3s", " for 61s"));
            add(
                    priority,
                    "when",
                    "  " + sensor.line("rd", "> 4"),
                    "  " + output.line("hold", dice.between(1, 2)) + time);
            add(
                    priority,
                    "when",
                    "  " + sensor.line("rd", "<= 4"),
                    "  release %s (\"%s\") as %s".formatted(output.device(), output.point(), owner));
        }
        for (int users = dice.between(1, 3); users > 0; users--) {
            String value = dice.pick(List.of("1", "2", "min(abs(?x), 2)"));
            add(
                    "when",
                    "  "
                            + (dice.chance(0.3)
                                    ? draft.spot(EVENT).line("get", "?x")
                                    : draft.spot(SENSOR).line("rd", "?x > 2")),
                    "  " + outputs.get(0).line("put", value) + (dice.chance(0.3) ? "\n  then" : "") + "\n  "
                            + outputs.get(1).line(dice.chance(0.2) ? "hold" : "put", value));
        }
    }

    /** Many rules on one hot counter. */
    private void crowd() {
        Draft draft = new Draft(dice, randomSite);
        dice.<Consumer<Draft>>pick(List.of(LineGenerator::countInStore, LineGenerator::countInSlot))
                .accept(draft);
        String count = draft.take();
        for (int rule = dice.chance(0.03) ? 70 : dice.between(3, 6); rule > 0; rule--) {
            String when = dice.chance(0.3)
                    ? draft.spot(EVENT).line("get", "_")
                    : draft.spot(SENSOR).line("rd", "> 4");
            add(
                    "when",
                    "  " + when,
                    count + (dice.chance(0.5) ? "\n  " + draft.spot(ACTUATOR).line("put", "min(?x0, 100)") : ""));
        }
    }

    /** Two rules that undo each other for as long as a sensor is high. */
    private void fight() {
        Draft draft = new Draft(dice, randomSite);
        Spot actuator = draft.spot(ACTUATOR);
        Spot sensor = draft.spot(SENSOR);
        for (boolean opens : List.of(true, false)) {
            draft.add(actuator.line("rd", opens ? "< 50" : ">= 50"), sensor.line("rd", "> 6"));
            add("when", draft.take(), "  " + actuator.line("put", opens ? 100 : 0));
        }
    }

    private void add(String heading, String when, String actions) {
        add(dice.pick(PRIORITIES), heading, when, actions);
    }

    private void add(String priority, String heading, String when, String actions) {
        String deadline = dice.pick(List.of("2s", "5s", "5s", "5s", "12s"));
        rules.add("rule %s%d\n  priority %s\n  deadline %s\n%s\n%s\ndo\n%s\nend\n"
                .formatted(prefix, rules.size(), priority, deadline, ApartOption.of(actions) + heading, when, actions));
    }
}
