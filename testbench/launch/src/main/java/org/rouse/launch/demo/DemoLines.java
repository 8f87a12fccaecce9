package org.rouse.launch.demo;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.rouse.launch.fleet.Fleet;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;

/** Takes the first site's line down and up by turns, until somebody types what the lines should do. */
final class DemoLines {
    static final String DIRECTIONS =
            "The line of north goes down for 30 s in each minute. To take that over, type 'down north' or 'up north' here; or south.";

    private static final long TURN_US = 30_000_000;

    private final Fleet fleet;
    private final Loop loop;
    private final Narrator narrator;
    private boolean byHand;

    DemoLines(Fleet fleet, Loop loop, Narrator narrator) {
        this.fleet = fleet;
        this.loop = loop;
        this.narrator = narrator;
    }

    void start() {
        loop.after(TURN_US, () -> turn(true));
        BufferedReader typing = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Threads.daemon("typing", () -> typing.lines().forEach(line -> loop.execute(() -> typed(line))))
                .start();
    }

    private void turn(boolean down) {
        if (!byHand) {
            set(DemoCampus.SITES.get(0), down);
            loop.after(TURN_US, () -> turn(!down));
        }
    }

    private void typed(String line) {
        String[] words = line.strip().split("\\s+", -1);
        if (words.length == 2 && List.of("down", "up").contains(words[0]) && DemoCampus.SITES.contains(words[1])) {
            byHand = true;
            set(words[1], words[0].equals("down"));
        } else {
            narrator.say("lines", "type 'down' or 'up', and then north or south");
        }
    }

    private void set(String site, boolean down) {
        fleet.coordinators().forEach(slot -> slot.cutLine(site, down));
        narrator.say(site, down ? "has lost its line, and works alone" : "has its line again");
    }
}
