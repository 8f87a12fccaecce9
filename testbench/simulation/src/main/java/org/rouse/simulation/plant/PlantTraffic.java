package org.rouse.simulation.plant;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ApartOption;
import org.rouse.tuples.Value;

/** Draws what the sensors show and what people ask for. Some things come within milliseconds of each other, and some after a lull. */
final class PlantTraffic {
    static final int SPAN_MS = 80_000;

    private static final List<Integer> GAPS_MS = List.of(1, 20, 150, 700, 2_000, 2_000, 5_000);
    private static final List<Integer> LOANS_MS = List.of(500, 4_000, 12_000, 35_000);

    final List<Stimulus> stimuli = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();

    private final Dice dice;
    private final PlantLines lines;

    PlantTraffic(Dice dice, PlantLines lines) {
        this.dice = dice;
        this.lines = lines;
        List<IntConsumer> kinds = new ArrayList<>(List.of(this::sample, this::sample, this::sample));
        kinds.addAll(dice.pick(
                List.<IntConsumer>of(
                        this::press, this::command, this::command, this::hold, this::stop, this::borrow, this::set),
                dice.between(3, 7)));
        for (int atMs = 1_000; atMs < SPAN_MS; atMs += dice.pick(GAPS_MS)) {
            dice.pick(kinds).accept(atMs);
        }
        requests.sort(comparingLong(Request::atUs));
    }

    private void sample(int atMs) {
        show(atMs, dice.pick(PlantSite.SENSORS));
    }

    private void press(int atMs) {
        show(atMs, PlantSite.BUTTON);
    }

    private void command(int atMs) {
        String building = dice.pick(PlantSite.BUILDINGS);
        ask(
                atMs,
                priority(),
                switch (dice.between(0, 4)) {
                    case 0 -> "rd " + building + "/level (?x); " + lines.actionsIn(building, "", "?x");
                    case 1 ->
                        "get %1$s/tokens ('token'); put %1$s/tokens ('token'); ".formatted(building)
                                + lines.actionsIn(building, "");
                    default -> lines.actionsIn(building, dice.pick(List.of("", " as client:bob")));
                });
    }

    private void hold(int atMs) {
        String output = lines.output();
        Priority priority = priority();
        ask(atMs, priority, lines.command("hold", output) + (dice.chance(0.4) ? lines.time() : "") + " as client:ann");
        ask(atMs + dice.pick(LOANS_MS), priority, "release " + output + " ('v') as client:ann");
    }

    private void stop(int atMs) {
        ask(atMs, Priority.SAFETY, lines.command("put", lines.output()));
    }

    /** A rule keeps the token that it takes, so this also gives a bag a new one. */
    private void borrow(int atMs) {
        String token = dice.pick(PlantSite.BUILDINGS) + "/tokens ('token')";
        ask(atMs, Priority.NORMAL, "drop " + token);
        ask(atMs + dice.pick(LOANS_MS), Priority.NORMAL, "none " + token + "; put " + token);
    }

    private void set(int atMs) {
        String level = dice.pick(PlantSite.BUILDINGS) + "/level";
        String order = level + " ('value', " + lines.value() + ")";
        ask(
                atMs,
                priority(),
                dice.chance(0.8) ? "set " + order : lines.command("put", lines.output()) + "; then; put " + order);
        ask(
                atMs + dice.pick(List.of(1, 3, 6, 10, 30)),
                priority(),
                "none %1$s/notes ('never'); rd %2$s (?x); put %1$s/notes (?x)"
                        .formatted(dice.pick(PlantSite.BUILDINGS), level));
    }

    private Priority priority() {
        return dice.pick(List.of(Priority.values()));
    }

    private void show(int atMs, String device) {
        Value value = Value.of(dice.between(0, PlantSite.HIGHEST));
        stimuli.add(new Stimulus(stimuli.size() + 1, atMs * 1000L, device, "v", value, List.of()));
    }

    private void ask(int atMs, Priority priority, String text) {
        Duration deadline = Duration.ofSeconds(dice.pick(List.of(5, 5, 25)));
        requests.add(new Request(
                atMs * 1000L,
                "k" + requests.size(),
                deadline,
                priority,
                ApartOption.before(text.replace('\'', '"')),
                "a trial"));
    }
}
