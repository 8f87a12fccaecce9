package org.rouse.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.tuples.Value;

/**
 * The rules, requests and stimuli of a {@link Contention}. Each seed uses only a few kinds of line, and most go to building b2, so that
 * they meet. Every value is a new number. Tokens only move, and counters only count up.
 */
final class Contenders {
    private static final int KINDS_OF_PHRASE = 14;
    private static final int FIRST_US = 100_000;

    private final Dice dice;
    private final List<String> buildings;
    private final List<Integer> kinds = new ArrayList<>();
    private final StringBuilder rules = new StringBuilder();
    private final List<Request> requests = new ArrayList<>();
    private final List<Stimulus> stimuli = new ArrayList<>();
    private final int spanMs;
    private final double stagedShare;
    private int serial = 10;

    Contenders(Dice dice, List<String> buildings) {
        this.dice = dice;
        this.buildings = buildings;
        for (int count = dice.between(2, 5); count > 0; count--) {
            kinds.add(dice.between(0, KINDS_OF_PHRASE - 1));
        }
        spanMs = dice.pick(List.of(30, 300, 800, 2_500));
        stagedShare = dice.pick(List.of(0.0, 0.0, 0.3, 0.7));
        for (int count = dice.pick(List.of(0, 0, 1, 2, 3)); count > 0; count--) {
            drawRule("r" + count, dice.chance(0.6) ? "b1" : any());
        }
        for (int count = dice.pick(List.of(0, 0, 2, 5)); count > 0; count--) {
            sample(hot() + oneOf("/co2", "/co2", "/valve"), "ppm", dice.pick(List.of(1_000, 1_000, 0)));
        }
        double doomedShare = dice.pick(List.of(0.1, 0.3, 0.5));
        for (int count = dice.between(3, 8); count > 0; count--) {
            drawRequest(dice.chance(0.75) ? "b1" : any(), dice.chance(doomedShare));
        }
    }

    /** A site is refused if it is unclear whose hold a rule releases. */
    String rules() {
        return rules.toString().replaceAll("release \\S+ \\(\"v\"\\)", "$0 as client");
    }

    List<Request> requests() {
        return requests;
    }

    List<Stimulus> stimuli() {
        return stimuli;
    }

    private void drawRule(String name, String home) {
        String other = hot();
        String when;
        Runnable setOff = () -> sample(home + "/co2", "ppm", dice.pick(List.of(2_000, 2_000, 1_000)));
        switch (dice.between(0, 9)) {
            case 0, 1, 2 -> {
                when = "get " + home + "/door (\"badge\", ?e)"
                        + (dice.chance(0.3) ? "\nrd " + other + "/co2 (\"ppm\", > 1000)" : "");
                setOff = () -> sample(home + "/door", "badge", 0);
            }
            case 3 -> when = "rd " + home + "/co2 (\"ppm\", > 2000)";
            case 4 -> when = "rd " + home + "/co2 (\"ppm\", ?e > 2000)";
            case 5 -> {
                when = "rd " + home + "/valve (\"ppm\", > 1000)\nrd " + other + "/co2 (\"ppm\", ?e > 2000)";
                setOff = () -> sample(other + "/co2", "ppm", dice.pick(List.of(2_000, 2_000, 1_000)));
            }
            case 6 -> {
                when = "get " + home + "/jobs (\"job\", ?e)";
                setOff = () -> request(fresh("put " + any() + "/notes (#); put " + home + "/jobs (\"job\", #)"), 5_000);
            }
            case 7, 8 -> {
                when = "rd " + home + "/tokens (\"t\", _)\n"
                        + oneOf("rd b2/flags (\"f\")", "none b2/flags (\"f\")", "rd b2/tokens (\"t\", 21)");
                setOff = () -> request(
                        fresh(oneOf("put b1/notes (#); ", "put b1/fan (\"v\", #); ")
                                + oneOf("none b2/flags (\"f\"); put b2/flags (\"f\")", "get b2/flags (\"f\")")),
                        5_000);
            }
            default -> {
                when = "rd b1/tokens (\"t\", 11)\n" + oneOf("or", "rd") + " b2/tokens (\"t\", 11)";
                setOff = () -> request(
                        oneOf(
                                "get b1/tokens (\"t\", 11); put b2/tokens (\"t\", 11)",
                                "get b2/tokens (\"t\", 11); put b1/tokens (\"t\", 11)"),
                        1_000);
            }
        }
        writeRule(name, when);
        for (int times = dice.between(2, 4); times > 0; times--) {
            setOff.run();
        }
    }

    private void writeRule(String name, String when) {
        boolean takes = when.startsWith("get");
        boolean fallsBack = takes && dice.chance(0.3);
        rules.append("rule " + name + "\npriority " + oneOf("normal", "normal", "safety") + "\ndeadline "
                + oneOf("1s", "5s", "5s"));
        rules.append(!takes && dice.chance(0.25) ? "\nwhen for 1s\n" : "\nwhen\n")
                .append(when + "\ndo\n");
        if (fallsBack) {
            rules.append("rd " + hot() + "/count (\"n\", ?c)\nif ?c < 2\n");
        }
        if (when.contains("?e")) {
            rules.append(oneOf("put " + hot() + "/fan (\"v\", ?e)\n", "put " + any() + "/notes (?e)\n"));
        }
        rules.append(phrase(hot()) + (dice.chance(0.4) ? "\n" + phrase(any()) : ""));
        rules.append(fallsBack ? "\nelse\nput " + any() + "/notes (\"else\", ?e)" : stages())
                .append("\nend\n");
    }

    private void drawRequest(String home, boolean doomed) {
        StringBuilder lines = new StringBuilder(
                doomed && dice.chance(0.7)
                        ? fresh("put " + Contention.DEAD_LAMP + " (\"v\", #)")
                        : dice.chance(0.5) ? fresh("put " + home + "/notes (#)") : phrase(home));
        for (int more = dice.between(1, 3); more > 0; more--) {
            lines.append("; ").append(phrase(hot()));
        }
        Request first = request(
                lines + stages(),
                dice.pick(doomed ? List.of(20, 150, 300, 600, 3_000) : List.of(5_000, 5_000, 12_000)));
        if (dice.chance(0.3)) {
            long againUs = first.atUs() + dice.between(0, Contention.DURATION_MS * 1000);
            requests.add(new Request(againUs, first.key(), first.deadline(), first.priority(), first.ops()));
        }
    }

    private String phrase(String building) {
        String phrase =
                switch (dice.pick(kinds)) {
                    case 0, 1 -> "put @/fan (\"v\", #)";
                    case 2 -> "get @/tokens (\"t\", ?a#); put " + any() + "/tokens (\"t\", ?a#)";
                    case 3 ->
                        "get @/" + oneOf("tokens", "panel") + " (\"t\", ?a#); put " + hot() + "/"
                                + oneOf("tokens", "panel") + " (\"t\", ?a#)";
                    case 4 -> "get @/count (\"n\", ?a#); put @/count (\"n\", ?a# + 1)";
                    case 5 -> "get @/panel (\"n\", ?a#); put @/panel (\"n\", ?a# + 1)";
                    case 6, 7 -> "rd @/co2 (\"ppm\", " + oneOf("> 1000", "> 1000", "> 900", "?a#") + ")";
                    case 8 ->
                        oneOf(
                                "none @/flags (\"f\"); put @/flags (\"f\")",
                                "get @/flags (\"f\")",
                                "drop @/flags (\"f\")",
                                "set @/flags (\"m\", #)");
                    case 9 ->
                        "rd @/" + oneOf("fan (\"v\"", "count (\"n\"", "panel (\"n\"") + ", ?a#); put " + any()
                                + "/notes (?a#, #)";
                    case 10 -> oneOf("hold @/fan (\"v\", #)", "release @/fan (\"v\")", "put @/fan (\"v\", #)");
                    case 11 ->
                        oneOf(
                                "rd @/valve (\"ppm\", > 1000); put @/valve (\"v\", #)",
                                "rd @/valve (\"ppm\", > 1000)",
                                "put @/valve (\"v\", #)");
                    case 12 ->
                        oneOf("none @/co2 (\"ppm\", < 1000)", "none @/door (\"badge\", _)", "none @/panel (\"t\", 0)");
                    default -> "put @/notes (#)";
                };
        return fresh(phrase.replace("@", building));
    }

    /** They begin with a put, since {@code then} needs one above it. */
    private String stages() {
        StringBuilder lines = new StringBuilder();
        for (int stage = 0; stage < 2 && dice.chance(stagedShare); stage++) {
            lines.append(fresh("\nthen\nput " + (dice.chance(0.5) ? any() : hot())
                    + oneOf("/fan (\"v\", #)", "/valve (\"v\", #)", "/notes (#)")));
        }
        return lines.isEmpty() ? "" : fresh("\nput " + hot() + "/notes (#)") + lines;
    }

    private Request request(String lines, int deadlineMs) {
        Priority priority = dice.chance(0.85) ? Priority.NORMAL : dice.pick(List.of(Priority.SAFETY, Priority.COMFORT));
        Request request = new Request(
                FIRST_US + dice.between(0, spanMs * 1000), fresh("k#"), Duration.ofMillis(deadlineMs), priority, lines);
        requests.add(request);
        return request;
    }

    private void sample(String device, String point, long above) {
        serial++;
        stimuli.add(new Stimulus(
                0, FIRST_US + dice.between(0, spanMs) * 1000L, device, point, Value.of(above + serial), List.of()));
    }

    /** Puts a new number for each {@code #}. */
    private String fresh(String text) {
        serial++;
        return text.replace("#", String.valueOf(serial));
    }

    private String hot() {
        return dice.chance(0.75) ? "b2" : any();
    }

    private String any() {
        return dice.pick(buildings);
    }

    private String oneOf(String... choices) {
        return dice.pick(List.of(choices));
    }
}
