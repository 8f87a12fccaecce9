package org.rouse.simulation.owed;

import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.STOP;

import java.util.List;
import org.rouse.rules.Priority;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;

/** Draws a start and its stop, a rule that discards early events, and stalls, hand-overs and overloads while their events wait. */
final class Buttons {
    private static final int SPAN_MS = 60_000;
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    private static final String COUNTS = "; get b/count ('n', ?c); put b/count ('n', ?c + 1)";

    private final Dice dice;
    private final OwedScript script;
    private final String stopper;
    private final String exhaust;

    private Buttons(Dice dice, OwedScript script) {
        this.dice = dice;
        this.script = script;
        int expiresS = dice.pick(List.of(4, 40, OwedScript.NEVER));
        stopper = dice.pick(List.of("a/switch", "a/button"));
        for (String device : List.of("a/switch", "a/button", "a/pump", "a/lamp", "a/lift", "a/key", "a/fan")) {
            script.device(device, "a/gw", false);
        }
        script.device("a/panel", dice.pick(List.of("a/gw", "a/gw-2")), false).device("b/fan", "b/gw", false);
        List.of("a/pump", "a/lamp", "a/lift", "a/fan", "b/fan").forEach(name -> script.point(name, "v", "actuator"));
        script.point("a/key", "v", "sensor")
                .event("a/switch", "start", expiresS)
                .event("a/switch", "stop", expiresS)
                .event("a/button", "stop", expiresS)
                .event("a/panel", "call", expiresS)
                .rule("bag b/count holds ('n', 0)");
        exhaust = dice.pick(List.of("", "", "a/fan", "b/fan"));
    }

    static void draw(Dice dice, OwedScript script) {
        Buttons buttons = new Buttons(dice, script);
        buttons.rules();
        script.show(500, "a/key", "v", 1);
        for (int atMs = 4_000; atMs < SPAN_MS; atMs += dice.between(16_000, 30_000)) {
            buttons.episode(atMs);
        }
    }

    /** Where {@code rouse check} refuses a rule in two buildings, the site has it in one. */
    private void rules() {
        script.rule("rule stop; when; get " + stopper + " ('stop', _); do; put a/pump ('v', 0); end");
        boolean needsKey = dice.chance(0.5);
        String start = "rule start; when; get a/switch ('start', ?n)" + (needsKey ? "; rd a/key ('v', 1)" : "")
                + "; do; put a/pump ('v', ?n)%s; end";
        script.ruleOrElse(start.formatted(dice.chance(0.3) ? COUNTS : ""), start.formatted(""));
        if (needsKey && dice.chance(0.6)) {
            script.rule(
                    "rule refuse; when; get a/switch ('start', ?n); rd a/key ('v', 0); do; put a/lamp ('v', ?n); end");
        }
        String call = "rule call; discard early events; when; get a/panel ('call', ?n); rd a/key ('v', 1)%s"
                + "; do; put a/lift ('v', ?n)%s; end";
        script.ruleOrElse(
                call.formatted(
                        exhaust.isEmpty() ? "" : "; rd " + exhaust + " ('v', 0)", dice.chance(0.3) ? COUNTS : ""),
                call.formatted("", ""));
    }

    private void episode(int fromMs) {
        int forMs = dice.between(6_000, 14_000);
        dice.pick(List.of(0, 1, 2, 3, 4, 5), dice.between(1, 2)).forEach(kind -> trouble(kind, fromMs, forMs));
        if (dice.chance(0.5)) {
            int offMs = fromMs + dice.between(-2_000, 3_000);
            int onMs = offMs + dice.between(2_500, forMs);
            script.show(offMs, "a/key", "v", 0).show(onMs, "a/key", "v", 1);
            int beforeMs = dice.pick(List.of(30, 200, 600));
            if (dice.chance(0.5)) {
                script.fault(
                        onMs - beforeMs - 50, PAUSE, new Fault.Gateway("a/gw-2"), dice.between(beforeMs + 100, 950));
            }
            script.show(onMs - beforeMs, "a/panel", "call", dice.between(1, OwedScript.HIGHEST));
        }
        if (!exhaust.isEmpty() && dice.chance(0.5)) {
            script.ask(fromMs - 1_000, Priority.MANUAL, "hold " + exhaust + " ('v', 5)")
                    .ask(fromMs + dice.between(3_000, forMs), Priority.MANUAL, "release " + exhaust + " ('v')");
        }
        for (int atMs = fromMs + 300; atMs < fromMs + forMs; atMs += dice.pick(List.of(40, 400, 1_200, 1_200, 2_500))) {
            int value = dice.between(1, OwedScript.HIGHEST);
            switch (dice.between(0, 2)) {
                case 0 -> script.show(atMs, "a/switch", "start", value);
                case 1 -> script.show(atMs, stopper, "stop", value);
                default -> script.show(atMs, "a/panel", "call", value);
            }
        }
    }

    private void trouble(int kind, int atMs, int forMs) {
        switch (kind) {
            case 0 ->
                script.at(atMs, campus -> campus.withholdReports(true))
                        .at(atMs + forMs, campus -> campus.withholdReports(false));
            case 1 -> {
                double cores = dice.pick(List.of(0.001, 0.002, 0.005));
                script.at(atMs, campus -> starve(campus, cores, true))
                        .at(atMs + forMs, campus -> starve(campus, cores, false));
            }
            case 2 -> {
                script.fault(atMs, JAM, new Fault.Devices(dice.pick(List.of("a/lift", "a/pump"))), forMs);
                script.fault(atMs + forMs - 1_500, dice.pick(List.of(STOP, STOP, KILL)), new Fault.Leader("a"), 5_000);
            }
            case 3 -> script.fault(atMs, KILL, new Fault.Devices(dice.pick(List.of("a/lamp", "a/pump"))), forMs);
            case 4 -> script.fault(atMs, KILL, new Fault.Devices("a/lamp"), forMs + 5_000);
            default ->
                script.fault(
                        atMs + dice.between(0, forMs),
                        dice.pick(List.of(PAUSE, KILL)),
                        new Fault.Gateway(dice.pick(List.of("a/gw", "a/gw-2"))),
                        dice.pick(List.of(700, 3_000, 6_000)));
        }
    }

    private static void starve(SimulatedCampus campus, double cores, boolean begins) {
        COORDINATORS.forEach(node -> campus.starve(node, cores, begins));
    }
}
