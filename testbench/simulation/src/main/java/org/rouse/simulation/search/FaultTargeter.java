package org.rouse.simulation.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.search.FaultInjector.Seen;
import org.rouse.simulation.search.TargetedFaults.Blow;
import org.rouse.simulation.search.TargetedFaults.Fate;
import org.rouse.simulation.search.TargetedFaults.Strike;
import org.rouse.simulation.search.TargetedFaults.Weather;

/** Lays ambushes for the messages that a workload sends when it is left alone. One seed gives one run, so they come again. */
final class FaultTargeter {
    private static final int MOST_OF_A_KIND = 8;
    private static final int STORMS = 24;
    private static final int DOWN_MS = 2_500;
    private static final int UNTIL_ARRIVAL_US = 400;
    private static final List<String> KINDS = List.of(
            "shard/b1",
            "shard/b2",
            "peer-",
            "peer-INQUIRY",
            "peer-INQUIRY",
            "-ABORT",
            "-ABORT",
            "-COMMIT",
            "-DONE",
            "-PREPARED",
            "-CHAINED",
            "-LOST",
            "-FAILED",
            "peer-ADVANCE",
            "peer-SETTLED",
            "peer-FEED",
            "peer-CONCLUSION",
            "peer-PROGRESS",
            "cells/",
            "cells/b2",
            "down-",
            "up-VOTE",
            "up-SAMPLE",
            "up-APPLIED",
            "down-COMMIT",
            "down-RELEASE",
            "append");

    private final List<Seen> messages = new ArrayList<>();

    /** Leaves out the messages that only go on repeating one another. */
    FaultTargeter(List<Seen> calm) {
        Map<String, Integer> counts = new HashMap<>();
        for (Seen message : calm.stream().distinct().toList()) {
            if (message.atUs() < Contention.DURATION_MS * 1000L
                    && !message.about().contains("DESCRIBE")
                    && counts.merge(message.about(), 1, Integer::sum) <= MOST_OF_A_KIND) {
                messages.add(message);
            }
        }
    }

    /** Each message in turn meets each fate, and each blow falls as it is sent or just after it has arrived. */
    List<TargetedFaults> each() {
        List<TargetedFaults> all = new ArrayList<>();
        for (Seen message : messages) {
            for (Strike strike : List.of(
                    at(message, Fate.LOST, Blow.NONE, TargetedFaults.SENDER, 0),
                    at(message, Fate.STALLS, Blow.NONE, TargetedFaults.SENDER, 0),
                    at(message, Fate.REPEATED, Blow.NONE, TargetedFaults.SENDER, 0),
                    at(message, Fate.LOST, Blow.KILL, TargetedFaults.SENDER, 0),
                    at(message, Fate.LOST, Blow.PAUSE, TargetedFaults.SENDER, 0),
                    at(message, Fate.ARRIVES, Blow.KILL, TargetedFaults.SENDER, UNTIL_ARRIVAL_US),
                    at(message, Fate.ARRIVES, Blow.WIPE, TargetedFaults.SENDER, UNTIL_ARRIVAL_US),
                    at(message, Fate.ARRIVES, Blow.ISOLATE, TargetedFaults.SENDER, UNTIL_ARRIVAL_US),
                    at(message, Fate.ARRIVES, Blow.PAUSE, TargetedFaults.RECEIVER, 0),
                    at(message, Fate.ARRIVES, Blow.KILL, TargetedFaults.RECEIVER, UNTIL_ARRIVAL_US),
                    at(message, Fate.ARRIVES, Blow.KILL, TargetedFaults.BOTH_LEADERS, UNTIL_ARRIVAL_US),
                    at(message, Fate.ARRIVES, Blow.DEPOSE, "b1", 0),
                    at(message, Fate.ARRIVES, Blow.DEPOSE, "b2", 0),
                    at(message, Fate.ARRIVES, Blow.WIPE, "b2/fan", 0),
                    at(message, Fate.ARRIVES, Blow.EDIT, TargetedFaults.SENDER, 0))) {
                all.add(new TargetedFaults(
                        List.of(strike), List.of(), all.size() % 7 == 0 ? message.atUs() + 1_000 : 0));
            }
        }
        return all;
    }

    /** Each promise, outcome and call in turn leaves a leader whose log then commits nothing more, and whose successor is slow to be heard. */
    List<TargetedFaults> depositions() {
        List<TargetedFaults> all = new ArrayList<>();
        for (Seen message : messages) {
            String from = message.about().replaceAll(".*from-(b.).*", "$1");
            if (message.about().contains("-PREPARED")) {
                all.add(lostPromise(message, from));
            } else if (message.about().contains("CONCLUSION")) {
                String whom = all.size() % 2 == 0 ? message.about().replaceAll("shard/(b.).*", "$1") : from;
                all.add(new TargetedFaults(
                        List.of(at(message, Fate.ARRIVES, Blow.DEPOSE, whom, 0)), List.of(unheard("from-" + whom)), 0));
            } else if (message.about().contains("-TENTATIVE")) {
                all.add(lateAnswers(message, from));
            }
        }
        return all;
    }

    /** Each has a few blows close together, while some kinds of message do not get through. */
    List<TargetedFaults> storms(Dice dice) {
        List<String> kinds = messages.stream().map(Seen::about).distinct().toList();
        List<TargetedFaults> all = new ArrayList<>();
        while (all.size() < STORMS && !kinds.isEmpty()) {
            String kind = dice.pick(kinds);
            all.add(storm(
                    dice,
                    dice.pick(messages.stream()
                            .filter(message -> message.about().equals(kind))
                            .toList())));
        }
        return all;
    }

    /** The promise is lost, again and again, until an outcome is on its way. */
    private static TargetedFaults lostPromise(Seen promise, String building) {
        return new TargetedFaults(
                List.of(new Strike(
                        promise.atUs(),
                        "shard/" + building + " CONCLUSION",
                        Fate.ARRIVES,
                        Blow.DEPOSE,
                        building,
                        0,
                        DOWN_MS)),
                List.of(
                        new Weather(promise.atUs(), 0, "from-" + building + " peer-", 1, Fate.LOST),
                        unheard("from-" + building)),
                0);
    }

    /** The leader dies, the devices answer late, and the gateway hears late of the next leader. */
    private static TargetedFaults lateAnswers(Seen call, String building) {
        List<Strike> strikes = new ArrayList<>(List.of(at(call, Fate.ARRIVES, Blow.KILL, TargetedFaults.SENDER, 0)));
        for (String device : List.of("/fan", "/co2", "/valve")) {
            strikes.add(new Strike(
                    call.atUs(),
                    call.about(),
                    Fate.ARRIVES,
                    Blow.JAM,
                    building + device,
                    0,
                    device.equals("/valve") ? 1_500 : 650));
        }
        return new TargetedFaults(strikes, List.of(new Weather(call.atUs() + 1_000, 1_000, "down-", 1, Fate.LAGS)), 0);
    }

    private static TargetedFaults storm(Dice dice, Seen first) {
        List<Strike> strikes = new ArrayList<>();
        for (int count = dice.pick(List.of(0, 1, 1, 1, 2, 2, 3)); count > 0; count--) {
            long fromUs = first.atUs()
                    + (strikes.isEmpty() ? 0 : dice.between(0, dice.pick(List.of(5_000, 300_000, 2_000_000))));
            strikes.add(strike(
                    dice,
                    fromUs,
                    strikes.isEmpty()
                            ? first.about()
                            : dice.pick(List.of("", "", "new-leader", "down-ROSTER", dice.pick(KINDS)))));
        }
        List<Weather> weather = new ArrayList<>();
        for (int count = dice.pick(List.of(0, 1, 2, 2, 3, 4)); count > 0; count--) {
            weather.add(new Weather(
                    first.atUs() - dice.between(0, dice.pick(List.of(0, 30_000, 400_000))),
                    dice.pick(List.of(strikes.isEmpty() ? 200 : 0, 100, 400, 1_500, 4_000)),
                    dice.pick(KINDS),
                    dice.pick(List.of(0.3, 0.6, 1.0, 1.0)),
                    dice.chance(0.5)
                            ? Fate.LOST
                            : dice.pick(List.of(Fate.DELAYED, Fate.STALLS, Fate.LAGS, Fate.REPEATED))));
        }
        if (dice.chance(0.3)) {
            weather.add(unheard(dice.pick(List.of("", "INQUIRY", "-ABORT"))));
        }
        return new TargetedFaults(
                strikes,
                weather,
                dice.chance(0.3) ? first.atUs() + dice.between(0, dice.pick(List.of(2_000, 300_000))) : 0);
    }

    private static Strike strike(Dice dice, long fromUs, String words) {
        String building = dice.pick(List.of("b1", "b2", "b2"));
        String whom;
        List<Blow> blows;
        switch (dice.between(0, 9)) {
            case 0, 1 -> {
                whom = building + "/gw";
                blows = List.of(Blow.KILL, Blow.PAUSE, Blow.PAUSE, Blow.ISOLATE, Blow.JAM);
            }
            case 2 -> {
                whom = building + dice.pick(List.of("/fan", "/valve", "/co2", "/door", "/panel"));
                // A panel's tokens would go with its memory.
                blows = List.of(Blow.KILL, Blow.JAM, whom.endsWith("/panel") ? Blow.KILL : Blow.WIPE);
            }
            case 3, 4 -> {
                whom = dice.pick(List.of(TargetedFaults.SENDER, TargetedFaults.RECEIVER));
                blows = List.of(Blow.KILL, Blow.PAUSE, Blow.ISOLATE, Blow.WIPE, Blow.EDIT);
            }
            default -> {
                whom = dice.chance(0.15) ? TargetedFaults.BOTH_LEADERS : building;
                blows = List.of(Blow.KILL, Blow.PAUSE, Blow.ISOLATE, Blow.WIPE, Blow.DEPOSE, Blow.DEPOSE);
            }
        }
        return new Strike(
                fromUs,
                words,
                dice.chance(0.3) ? Fate.LOST : Fate.ARRIVES,
                dice.pick(blows),
                whom,
                dice.pick(List.of(0, 0, UNTIL_ARRIVAL_US, 3_000, dice.between(0, 40_000))),
                dice.pick(List.of(300, 1_000, DOWN_MS, 5_000)));
    }

    /** What a new leader says with these words is lost at first. */
    private static Weather unheard(String words) {
        return new Weather(0, 2_200, "new-leader " + words, 1, Fate.LOST);
    }

    private static Strike at(Seen message, Fate fate, Blow blow, String whom, int afterUs) {
        return new Strike(message.atUs(), message.about(), fate, blow, whom, afterUs, DOWN_MS);
    }
}
