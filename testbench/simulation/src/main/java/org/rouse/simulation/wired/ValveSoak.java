package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.equipment.SimulatedValve;
import org.rouse.simulation.equipment.SimulatedValve.Event;
import org.rouse.simulation.equipment.SimulatedValve.Habits;
import org.rouse.simulation.equipment.SimulatedValve.Style;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.soak.Soak;

/** Plays and judges one seed's valves over MQTT: a busy time with faults, and then calm. */
public final class ValveSoak {
    private static final long SECOND_US = 1_000_000;
    private static final int BUSY_S = 120;
    private static final int CALM_S = 150;
    private static final List<String> BAD_PAYLOADS = List.of(
            "",
            "offline",
            "[1]",
            "{\"position\":",
            "{\"position\":50,\"object\":{\"position\":50}}",
            "{\"last_seen\":{},\"fCnt\":-1}");

    private final Dice dice;
    private final ValveRoom room;
    private final List<String> story = new ArrayList<>();

    private ValveSoak(long seed) {
        dice = new Dice(seed);
        room = new ValveRoom(
                seed,
                Stream.generate(() -> habits(dice)).limit(dice.between(1, 3)).toList());
    }

    /** With a folder, it also writes the site there, and the story of the run with its findings. */
    public static Soak.Verdict run(long seed, @Nullable Path out) {
        return Soak.caught(seed, () -> {
            ValveSoak soak = new ValveSoak(seed);
            try {
                return soak.play(seed);
            } finally {
                if (out != null) {
                    WiredSoak.write(soak.room.files, soak.story, out);
                }
            }
        });
    }

    private static Habits habits(Dice dice) {
        return new Habits(
                dice.chance(0.5) ? Style.LORAWAN : dice.chance(0.15) ? Style.ZIGBEE_AS_SHIPPED : Style.ZIGBEE,
                dice.chance(0.5),
                dice.chance(0.4),
                dice.pick(List.of(1, 4, 10)) * SECOND_US,
                dice.pick(List.of(40_000L, SECOND_US, 14 * SECOND_US)));
    }

    private Soak.Verdict play(long seed) {
        room.valves.values().forEach(valve -> valve.loseCommands(dice.pick(List.of(0.0, 0.2, 0.6))));
        for (int count = dice.between(15, 40); count > 0; count--) {
            String lines = lines();
            SimulatedValve warmed = valve();
            int degrees = count;
            at(moment(), "a temperature becomes " + degrees, () -> warmed.setTemperature(degrees));
            at(moment(), lines, () -> {
                var unused = room.submit(lines, Urgency.NORMAL);
            });
        }
        if (dice.chance(0.3)) {
            room.site.broker().tap();
        }
        int faults = dice.between(0, 8);
        IntStream.range(0, faults).forEach(each -> planFault());
        room.clock.advance(BUSY_S * SECOND_US);
        room.valves.values().forEach(valve -> valve.loseCommands(0));
        room.clock.advance(CALM_S * SECOND_US);
        List<String> findings = new ArrayList<>();
        room.valves.forEach(
                (name, valve) -> judge(name, valve).forEach(finding -> findings.add(name + ": " + finding)));
        story.addAll(findings);
        int commits = (int) room.decisions.values().stream()
                .filter(each -> each.decision().getOutcome() == Outcome.COMMITTED)
                .count();
        return new Soak.Verdict(seed, findings, commits, room.decisions.size() - commits, faults);
    }

    private String lines() {
        String put = "put " + name() + " (\"position\", " + dice.pick(List.of(0, 25, 50, 75, 100, 100, 120)) + ")";
        String read = "rd " + name() + " (\"temperature\", ?t)";
        return dice.pick(List.of(
                put,
                put,
                read + "; " + put,
                read + "; put b/damper (\"position\", ?t)",
                "without votes; " + put + "; put b/damper (\"position\", " + dice.between(0, 130) + ")"));
    }

    private void planFault() {
        String name = name();
        SimulatedValve valve = requireNonNull(room.valves.get(name));
        String bad = dice.pick(BAD_PAYLOADS);
        switch (dice.between(0, 14)) {
            case 0, 1 -> strike("the broker is down", room.site.broker()::stop);
            case 2, 3 ->
                strike(name + " is dead", begins -> {
                    valve.die(begins);
                    at(dice.between(1, 30) * SECOND_US, "the bridge of " + name + " restarts", () -> {
                        valve.stopBridge(true);
                        valve.stopBridge(false);
                    });
                });
            case 4, 5 -> node(Target.GATEWAY, PlantRoom.GATEWAY);
            case 6 -> node(Target.COORDINATOR, Play.coordinator(1));
            case 7 -> strike("the broker refuses commands", room.site.broker()::refuseCommands);
            case 8 ->
                strike(
                        "the damper is dead",
                        begins -> room.site.campus().fault(Target.DEVICE, PlantRoom.DAMPER, Action.KILL, begins));
            case 9 ->
                at(moment(), name + " floods", () -> IntStream.range(0, 500).forEach(each -> valve.resend(1)));
            case 10 -> strike("the bridge of " + name + " is down", valve::stopBridge);
            case 11, 12 -> strike("the bridge of " + name + " holds its messages", valve::cutLine);
            case 13 -> {
                int last = dice.between(2, 20);
                at(moment(), name + " is sent again, " + last + " messages", () -> valve.resend(last));
            }
            default -> at(moment(), name + " publishes " + bad, () -> valve.publishVerbatim(bad));
        }
    }

    private void node(Target target, String name) {
        Action action = dice.pick(List.of(Action.KILL, Action.KILL, Action.PAUSE, Action.ISOLATE));
        strike(name + " " + action, begins -> room.site.campus().fault(target, name, action, begins));
    }

    private void strike(String what, Consumer<Boolean> fault) {
        long fromUs = moment();
        at(fromUs, "begins: " + what, () -> fault.accept(true));
        at(
                fromUs + dice.pick(List.of(200_000L, 3 * SECOND_US, 15 * SECOND_US, 45 * SECOND_US)),
                "ends: " + what,
                () -> fault.accept(false));
    }

    private void at(long delayUs, String what, Runnable action) {
        room.clock.after(delayUs, () -> {
            story.add(OutputJudge.seconds(room.clock.nowUs()) + " " + what);
            action.run();
        });
    }

    private long moment() {
        return dice.between(0, BUSY_S * 1_000) * 1_000L;
    }

    private String name() {
        return dice.pick(List.copyOf(room.valves.keySet()));
    }

    private SimulatedValve valve() {
        return requireNonNull(room.valves.get(name()));
    }

    private List<String> judge(String name, SimulatedValve valve) {
        List<ValveJudge.Put> puts = new ArrayList<>();
        List<Event> reads = new ArrayList<>();
        List<String> findings = new ArrayList<>();
        room.decisions.forEach((txn, decided) -> {
            Decision decision = decided.decision();
            for (Op op : decision.getOpsList().stream()
                    .filter(each -> each.getBag().equals(name))
                    .toList()) {
                int value = (int)
                        PlantRun.number(Protos.tuple(op.getEntry().getTuple()).get(1));
                if (op.getVerb() == Verb.PUT) {
                    puts.add(new ValveJudge.Put(
                            value,
                            decision.getBegunUs(),
                            decided.atUs(),
                            room.appliedUs.getOrDefault(new PlantHistory.Part(txn, name), Long.MAX_VALUE)));
                } else {
                    reads.add(new Event(decision.getProposedUs(), value));
                }
                if (!op.getNoVote()) {
                    findings.add(txn + " does not say that it had no vote");
                }
            }
        });
        ValveJudge.Story told = new ValveJudge.Story(
                puts,
                reads,
                valve.commands,
                valve.positions,
                valve.temperatures,
                valve.transmittedUs,
                ValveRoom.PERIODS_IN_AN_AGE * valve.habits.periodUs(),
                valve.position());
        story.add(name + ": " + valve.habits + " " + told);
        findings.addAll(ValveJudge.findings(told));
        return findings;
    }
}
