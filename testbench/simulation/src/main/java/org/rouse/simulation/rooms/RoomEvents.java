package org.rouse.simulation.rooms;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.tuples.Value;

/**
 * What happens in the room: readings, presses of the button, and clients who switch the store bags. In most seeds changes come at
 * multiples of 6 s and faults 2 s later, so that every order is plain. In the others they come at any time, and a sensor may flicker more often than it has room for.
 */
final class RoomEvents {
    private static final int SLOT_MS = 6_000;
    private static final int FLICKER_MS = 70;
    private static final int FIRST_MS = 12_000;

    final List<Stimulus> stimuli = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();

    private final Dice dice;
    private final RoomSite site;
    private final boolean plain;
    private final boolean probesBreak;
    private final int lastMs;
    private final Map<String, Integer> shown = new HashMap<>();
    private int endMs;

    /** A stretch of a fault, or of an operator's order. */
    record Spell(Duration start, Duration length) {}

    RoomEvents(Dice dice, RoomSite site) {
        this.dice = dice;
        this.site = site;
        plain = dice.chance(0.7);
        probesBreak = dice.chance(0.08);
        lastMs = FIRST_MS + SLOT_MS * dice.between(3, 17);
        List<String> things = Stream.of(site.sensors, site.bags, List.of(RoomSite.BUTTON, RoomSite.OTHER_POINT))
                .flatMap(List::stream)
                .filter(site::names)
                .toList();
        boolean chatters = !plain && dice.chance(0.15);
        int lastChangeMs = 0;
        for (int atMs = FIRST_MS; atMs < lastMs; atMs += gapMs()) {
            String thing = dice.pick(things);
            int flickers = chatters && site.sensors.contains(thing) && dice.chance(0.2) ? dice.between(10, 180) : 0;
            for (; flickers > 0; flickers--, atMs += FLICKER_MS) {
                change(atMs, thing);
            }
            if (dice.chance(0.75)) {
                change(atMs, thing);
            }
            lastChangeMs = atMs;
        }
        endMs = Math.max(lastMs, lastChangeMs + 1);
        for (String thing : dice.chance(0.8) ? things : List.<String>of()) {
            if (shown.getOrDefault(thing, 0) != 0) {
                show(endMs, thing, 0);
                endMs += SLOT_MS;
            }
        }
    }

    Spell spell() {
        int startMs = plain ? 2_000 + SLOT_MS * dice.between(1, lastMs / SLOT_MS - 1) : dice.between(2_000, lastMs);
        int lengthMs = plain ? SLOT_MS * dice.between(1, 8) : dice.between(1, dice.pick(List.of(3_000, 48_000)));
        endMs = Math.max(endMs, startMs + lengthMs);
        return new Spell(Duration.ofMillis(startMs), Duration.ofMillis(lengthMs));
    }

    /** Of the last change, and of the last spell so far. */
    Duration end() {
        return Duration.ofMillis(endMs);
    }

    void request(Duration time, String lines) {
        requests.add(new Request(
                time.toNanos() / 1000, "k" + (requests.size() + 1), Duration.ofSeconds(5), Priority.NORMAL, lines));
    }

    private int gapMs() {
        return plain ? SLOT_MS : dice.between(1, dice.pick(List.of(300, 3_000, 12_000, 12_000)));
    }

    private void change(int atMs, String thing) {
        int before = shown.getOrDefault(thing, 0);
        if (thing.equals(RoomSite.BUTTON)) {
            sample(atMs, thing, dice.between(1, 9));
        } else if (site.bags.contains(thing)) {
            switchBag(atMs, thing, before);
        } else if (probesBreak && before <= RoomSite.HIGHEST_READING && dice.chance(0.2)) {
            show(atMs, thing, RoomSite.HIGHEST_READING + 1);
        } else if (before != 0 && dice.chance(0.75)) {
            show(atMs, thing, 0);
        } else {
            show(atMs, thing, before == 0 ? dice.between(1, 2) : before % RoomSite.HIGHEST_READING + 1);
        }
    }

    /** One commit, or two in a row, may hand a match from one bag to the other. */
    private void switchBag(int atMs, String bag, int before) {
        String other = site.bags.get(1 - site.bags.indexOf(bag));
        if (before != 0 && shown.getOrDefault(other, 0) == 0 && dice.chance(0.5)) {
            List<String> lines = dice.pick(List.of(line(bag, 0), line(other, 1)), 2);
            request(Duration.ofMillis(atMs), String.join("; ", lines));
            shown.put(bag, 0);
            shown.put(other, 1);
        } else {
            show(atMs, bag, 1 - before);
        }
    }

    private void show(int atMs, String thing, int value) {
        shown.put(thing, value);
        if (site.bags.contains(thing)) {
            request(Duration.ofMillis(atMs), line(thing, value));
        } else {
            sample(atMs, thing, value);
        }
    }

    private static String line(String bag, int value) {
        return (value == 0 ? "drop " : "put ") + bag + " (\"on\")";
    }

    private void sample(int atMs, String thing, int value) {
        boolean other = thing.equals(RoomSite.OTHER_POINT);
        String device = other ? site.sensors.get(0) : thing;
        stimuli.add(new Stimulus(
                stimuli.size() + 1, atMs * 1000L, device, other ? thing : RoomSite.POINT, Value.of(value), List.of()));
    }
}
