package org.rouse.simulation.plant;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Names;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;

/** Ends some of a plant's commands in {@code if able}, keeps outputs away for longer, and has an operator take devices out of service. */
public final class AbsentDevices {
    /** Lower seeds are known by the bugs that they found, and keep their meaning. */
    public static final long FIRST_SEED = 300;

    /** A command to an output that is no timed hold. */
    private static final Pattern COMMAND =
            Pattern.compile("(put|hold|release) [ab]/(fan|damper|pump|valve) \\((?:(?! for )[^;\\n])*(?=;|\\n|$)");

    private final Dice dice;
    private final boolean isDrawn;
    private final double share;
    private final List<String> outputs;

    AbsentDevices(long seed, List<String> outputs) {
        dice = new Dice(Long.rotateLeft(seed, 17));
        isDrawn = areIn(seed);
        share = isDrawn ? dice.pick(List.of(0.3, 0.7, 1.0)) : 0;
        this.outputs = outputs;
    }

    public static boolean areIn(long seed) {
        return seed >= FIRST_SEED && seed % 3 == 0;
    }

    /** Each rule has a line of the text. A loop cannot say it. */
    String addedTo(String text) {
        return text.lines()
                .map(line -> line.startsWith("rule loop-")
                        ? line
                        : COMMAND.matcher(line)
                                .replaceAll(command -> Matcher.quoteReplacement(command.group())
                                        + (dice.chance(share) ? " if able" : "")))
                .collect(Collectors.joining("\n", "", text.endsWith("\n") ? "\n" : ""));
    }

    List<Request> addedTo(List<Request> requests) {
        return requests.stream()
                .map(one -> new Request(
                        one.atUs(), one.key(), one.deadline(), one.priority(), addedTo(one.ops()), one.why()))
                .toList();
    }

    List<Fault> besides(List<Fault> faults) {
        List<Fault> all = new ArrayList<>(faults);
        for (String output : dice.pick(outputs, isDrawn ? dice.between(1, 2) : 0)) {
            all.add(new Fault(
                    new Fault.At(Duration.ofMillis(dice.between(1_000, PlantTraffic.SPAN_MS / 2))),
                    dice.pick(List.of(Fault.Action.KILL, Fault.Action.JAM, Fault.Action.FAULT, Fault.Action.OVERRIDE)),
                    new Fault.Devices(output),
                    Duration.ofSeconds(dice.pick(List.of(8, 20, 40)))));
        }
        return all;
    }

    /** Call at time 0. Amid the faults any order may fail, and the record has those that did not. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void begin(SimulatedCampus campus) {
        for (int count = isDrawn ? dice.between(0, 4) : 0; count > 0; count--) {
            ServiceOrder.Builder order = ServiceOrder.newBuilder()
                    .setDevice(dice.pick(dice.chance(0.8) ? outputs : PlantSite.SENSORS))
                    .setForMs(dice.pick(List.of(0, 2_000, 10_000, 30_000)))
                    .setLeaveOut(dice.chance(0.5))
                    .setBy("ann")
                    .setWhy("a trial")
                    .setMayDisarm(true);
            campus.loop()
                    .after(
                            dice.between(1_000, PlantTraffic.SPAN_MS) * 1000L,
                            () -> campus.request(
                                    Names.building(order.getDevice()),
                                    ShardRequest.newBuilder().setService(order).build()));
        }
    }
}
