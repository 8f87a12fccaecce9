package org.rouse.simulation.soak;

import static org.rouse.site.Point.Role.ACTUATOR;
import static org.rouse.site.Point.Role.EVENT;
import static org.rouse.site.Point.Role.SENSOR;
import static org.rouse.site.Point.Role.SLOT;

import java.util.List;
import java.util.function.Consumer;
import org.rouse.simulation.soak.RandomSite.Spot;

/**
 * The pieces of which random rules and requests are made. To have the sweep try a new kind of line, add a phrase to one
 * of these lists; a phrase that is listed twice is drawn twice as often.
 */
final class LineGenerator {
    /** The first line of a {@code when}. */
    static final List<Consumer<Draft>> TRIGGERS = List.of(
            LineGenerator::readSensor,
            LineGenerator::readSensor,
            LineGenerator::readSensor,
            LineGenerator::takeEvent,
            LineGenerator::takeEvent,
            draft -> draft.add("get " + draft.store("pile") + " (\"v\", " + draft.field() + ")"),
            LineGenerator::readState);

    /** The further lines of a {@code when}. */
    static final List<Consumer<Draft>> CONDITIONS = List.of(
            LineGenerator::readSensor, LineGenerator::readState, LineGenerator::absence, LineGenerator::comparison);

    /** A {@code do}, or a client's transaction. */
    static final List<Consumer<Draft>> ACTIONS = List.of(
            LineGenerator::command,
            LineGenerator::command,
            LineGenerator::command,
            LineGenerator::command,
            LineGenerator::countInStore,
            LineGenerator::countInStore,
            LineGenerator::countInSlot,
            LineGenerator::countInSlot,
            LineGenerator::claim,
            LineGenerator::claim,
            LineGenerator::holdTogether,
            LineGenerator::moveToken,
            LineGenerator::borrowToken,
            draft -> draft.add("put " + draft.store("pile") + " (\"v\", " + draft.value() + ")"),
            LineGenerator::oddity);

    /** What may stand after {@code then}. */
    private static final List<Consumer<Draft>> SEQUELS = List.of(
            LineGenerator::command,
            LineGenerator::command,
            LineGenerator::command,
            LineGenerator::claim,
            LineGenerator::holdTogether,
            draft -> draft.add("put " + draft.store("pile") + " (\"w\", " + draft.value() + ")"),
            draft -> draft.add(draft.spot(SLOT).line("put", draft.value())));

    /** Actions that often cannot be met, or that wear something out. */
    private static final List<Consumer<Draft>> ODDITIES = List.of(
            LineGenerator::readSensor,
            LineGenerator::readState,
            LineGenerator::absence,
            LineGenerator::comparison,
            LineGenerator::takeEvent,
            draft -> draft.add(("\n" + draft.spot(SLOT).line("put", "123456789.123456789"))
                    .repeat(draft.dice.between(2, 12))
                    .strip()),
            draft -> draft.add(draft.spot(SLOT).line("put", draft.value())),
            draft -> draft.add(draft.spot(SLOT).line("get", draft.field())),
            draft -> draft.add("get " + draft.store("pile") + " (\"v\", " + draft.field() + ")"),
            draft -> draft.add(draft.spot(ACTUATOR).line("put", draft.value() + " * 12 + 0 / " + draft.value())));

    private LineGenerator() {}

    static void command(Draft draft) {
        draft.add(draft.spot(ACTUATOR).line("put", draft.value()) + perhapsUnderHolds(draft));
    }

    private static String perhapsUnderHolds(Draft draft) {
        return draft.dice.chance(0.15) ? " under holds" : "";
    }

    /** Now and then, ends a transaction with some stages. */
    static void perhapsStages(Draft draft) {
        if (draft.dice.chance(0.2)) {
            command(draft);
            for (int stages = draft.dice.between(1, 3); stages > 0; stages--) {
                draft.add("then");
                for (int lines = draft.dice.between(1, 2); lines > 0; lines--) {
                    draft.dice.pick(SEQUELS).accept(draft);
                }
            }
        }
    }

    static void claim(Draft draft) {
        Spot output = draft.spot(ACTUATOR);
        draft.add(
                draft.dice.chance(0.35)
                        ? "release " + output.device() + " (\"" + output.point() + "\") as client"
                        : output.line("hold", draft.value())
                                + draft.dice.pick(List.of("", "", " for 50ms", " for 2s", " for 20s", " for 61s"))
                                + perhapsUnderHolds(draft));
    }

    /** Like a valve and its pump: a timed hold, and another or a command with no time. */
    static void holdTogether(Draft draft) {
        String time = draft.dice.pick(List.of(" for 300ms", " for 1s", " for 2s", " for 5s", " for 61s"));
        draft.add(draft.spot(ACTUATOR).line("hold", draft.value()) + time);
        Spot other = draft.spot(ACTUATOR);
        draft.add(draft.dice.chance(0.7) ? other.line("hold", draft.value()) + time : other.line("put", draft.value()));
    }

    static void countInStore(Draft draft) {
        String bag = draft.store("count");
        String count = draft.variable();
        draft.add("get " + bag + " (\"n\", " + count + ")", "put " + bag + " (\"n\", " + count + " + 1)");
    }

    static void countInSlot(Draft draft) {
        Spot slot = draft.spot(SLOT);
        String count = draft.variable();
        draft.add(slot.line("get", count), slot.line("put", count + " + 1"));
    }

    static void borrowToken(Draft draft) {
        String bag = draft.store("tokens");
        draft.add("get " + bag + " (\"t\")", "put " + bag + " (\"t\")");
    }

    private static void moveToken(Draft draft) {
        draft.add("get " + draft.store("tokens") + " (\"t\")", "put " + draft.store("tokens") + " (\"t\")");
    }

    private static void readSensor(Draft draft) {
        draft.add(draft.spot(SENSOR).line("rd", draft.field()));
    }

    private static void takeEvent(Draft draft) {
        draft.add(draft.spot(EVENT).line("get", draft.field()));
    }

    private static void readState(Draft draft) {
        draft.add(
                switch (draft.dice.between(0, 3)) {
                    case 0 -> "rd " + draft.store("count") + " (\"n\", " + draft.field() + ")";
                    case 1 -> "rd " + draft.store("pile") + " (\"v\", " + draft.field() + ")";
                    default -> read(draft.spot(ACTUATOR, SLOT, EVENT), "rd", draft.field());
                });
    }

    private static void absence(Draft draft) {
        draft.add(
                draft.dice.chance(0.4)
                        ? "none " + draft.store("pile") + " (\"v\", " + draft.test() + ")"
                        : read(draft.spot(SENSOR, ACTUATOR, EVENT, SLOT), "none", draft.test()));
    }

    /** A third of the lines on actuators read under holds. The line's own text picks them, so that no die is cast. */
    private static String read(Spot spot, String verb, String test) {
        String line = spot.line(verb, test);
        return spot.role() == ACTUATOR && line.hashCode() % 3 == 0 ? line + " under holds" : line;
    }

    private static void comparison(Draft draft) {
        draft.add("if " + draft.value() + " " + draft.dice.pick(List.of("<=", ">=", "!=")) + " " + draft.value());
    }

    private static void oddity(Draft draft) {
        draft.dice.pick(ODDITIES).accept(draft);
    }
}
