package org.rouse.simulation.owed;

import java.util.List;
import java.util.function.BiConsumer;
import org.rouse.rules.Priority;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.owed.DrawnCommands.Output;

/** Draws stages that wait for a proof or a slow device, and aims holds, equal puts, {@code safety} puts and orders at their outputs. */
final class Waits {
    private static final String SENSOR = "a/flow";
    private static final int PROVEN_MS = 30_000;
    private static final String GATE = "a/gate";
    private static final String PROOF = "; then when rd " + SENSOR + " ('v', %d) within 50s; ";

    private final Dice dice;
    private final OwedScript script;
    private final DrawnCommands commands;
    private final List<Output> outputs;

    private Waits(Dice dice, OwedScript script) {
        this.dice = dice;
        this.script = script;
        commands = new DrawnCommands(dice.split(), script, dice.pick(List.of(0.0, 0.5, 1.0)));
        outputs = List.of(new Output("a/ahu", "v"), new Output("a/valve", "v"), new Output("a/ahu", "w"));
        script.device(SENSOR, "a/gw", false).point(SENSOR, "v", "sensor");
        script.device(GATE, "a/gw", true).point(GATE, "v", "actuator");
    }

    static void draw(Dice dice, OwedScript script) {
        new Waits(dice, script).draw();
    }

    /** Each seed has one plot, and up to three strangers that may spoil it or add to it. */
    private void draw() {
        Output aim = dice.pick(outputs);
        Output other =
                dice.pick(outputs.stream().filter(one -> !one.equals(aim)).toList());
        List<BiConsumer<Output, Output>> plots =
                List.of(this::equalPut, this::safetyPut, this::endedOrder, this::overtakenProof, this::leftOutHold);
        dice.pick(plots).accept(aim, other);
        for (int count = dice.between(0, 3); count > 0; count--) {
            int atMs = dice.chance(0.5) ? dice.between(2_000, 40_000) : PROVEN_MS + dice.between(-100, 200);
            script.ask(atMs, commands.priority(), dice.chance(0.7) ? commands.command(aim) : commands.any());
        }
        script.show(PROVEN_MS, SENSOR, "v", 1);
        if (dice.chance(0.3)) {
            script.fault(
                    dice.pick(List.of(15_000, PROVEN_MS - 500, PROVEN_MS + 30)),
                    dice.pick(List.of(Fault.Action.KILL, Fault.Action.STOP)),
                    new Fault.Leader("a"),
                    6_000);
        }
    }

    private void equalPut(Output aim, Output other) {
        String put = "put " + aim.with(commands.value());
        script.ask(1_000, lesser(), waits(put + andOrThen() + commands.command(other)))
                .ask(5_000, Priority.MANUAL, hold(aim))
                .ask(dice.pick(List.of(8_000, PROVEN_MS + 2_000)), lesser(), put + maybe(" under holds"))
                .ask(60_000, Priority.MANUAL, aim.release() + " as client:cid");
    }

    private void safetyPut(Output aim, Output other) {
        if (dice.chance(0.6)) {
            script.ask(500, Priority.SAFETY, "put a/notes (1)" + PROOF.formatted(2) + aim.release());
        }
        script.ask(1_000, lesser(), waits(hold(aim) + maybe("; " + commands.command(other))))
                .ask(10_000, Priority.SAFETY, stop(aim));
        perhapsDies(aim);
    }

    private void endedOrder(Output aim, Output other) {
        script.takeOut(200, aim.device(), dice.pick(List.of(8_000, 8_000, 45_000)), true)
                .ask(
                        2_000,
                        lesser(),
                        waits("put " + aim.with(commands.value()) + andOrThen() + commands.command(other)));
        dies(aim, dice.between(10_000, 14_000));
    }

    private void overtakenProof(Output aim, Output other) {
        script.ask(
                1_000,
                lesser(),
                "put " + aim.with(commands.value()) + PROOF.formatted(1) + commands.command(other)
                        + maybe("; else; " + commands.command(aim)));
        if (dice.chance(0.5)) {
            script.ask(12_000, Priority.SAFETY, stop(aim));
        } else {
            script.ask(12_000, commands.priority(), hold(aim) + " if able");
        }
        perhapsDies(aim);
    }

    private void leftOutHold(Output aim, Output other) {
        script.ask(1_000, lesser(), waits("put " + aim.with(commands.value()) + andOrThen() + commands.command(other)))
                .ask(12_000, dice.pick(List.of(Priority.SAFETY, Priority.MANUAL)), hold(aim) + " if able");
        script.fault(
                4_000,
                dice.pick(List.of(Fault.Action.KILL, Fault.Action.FAULT, Fault.Action.WIPE)),
                new Fault.Devices(aim.device()),
                PROVEN_MS + dice.pick(List.of(-4_200, -3_000, 5_000)));
    }

    /** The lines come straight after the proof, or a stage later, when nothing but their turn keeps them. */
    private String waits(String lines) {
        return "put " + GATE + " ('v', 1)" + PROOF.formatted(1) + maybe("put " + GATE + " ('v', 2); then; ") + lines;
    }

    private String hold(Output output) {
        return "hold " + output.with(commands.value()) + " as client:cid";
    }

    private String stop(Output output) {
        return maybe("put a/notes ('stop'); then; ") + "put " + output.with(commands.value()) + " if able";
    }

    private void perhapsDies(Output output) {
        if (dice.chance(0.4)) {
            dies(output, 4_000);
        }
    }

    private void dies(Output output, int atMs) {
        script.fault(
                atMs,
                dice.pick(List.of(Fault.Action.KILL, Fault.Action.FAULT, Fault.Action.WIPE)),
                new Fault.Devices(output.device()),
                dice.between(15_000, 40_000));
    }

    private String andOrThen() {
        return dice.pick(List.of("; ", "; then; "));
    }

    private String maybe(String text) {
        return dice.chance(0.5) ? text : "";
    }

    private Priority lesser() {
        return dice.pick(List.of(Priority.NORMAL, Priority.COMFORT));
    }
}
