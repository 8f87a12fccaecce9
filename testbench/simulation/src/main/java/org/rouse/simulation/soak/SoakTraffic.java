package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ApartOption;
import org.rouse.simulation.soak.RandomSite.Spot;
import org.rouse.site.Point.Role;
import org.rouse.tuples.Value;

/** What the rooms and the clients do while the faults last. */
final class SoakTraffic {
    private static final int BROKEN_ONE_IN = 13;

    private SoakTraffic() {}

    /** Lone samples, and runs of them that are closer together than a transaction is long. A sensor may break, but not for good. */
    static List<Stimulus> stimuli(Dice dice, RandomSite randomSite, int spanMs) {
        List<Stimulus> drawn = new ArrayList<>();
        for (int runs = dice.between(5, 30); runs > 0; runs--) {
            Spot spot = dice.pick(randomSite.spots(Role.SENSOR, Role.EVENT));
            long atUs = dice.between(0, spanMs) * 1000L;
            int gapUs = dice.pick(List.of(3_000, 40_000, 300_000));
            int length = dice.chance(0.005) ? 150 : dice.chance(0.25) ? dice.between(2, 8) : 1;
            for (; length > 0 && atUs <= spanMs * 1000L; length--) {
                drawn.add(new Stimulus(0, atUs, spot.device(), spot.point(), Value.of(dice.between(0, 9)), List.of()));
                atUs += dice.between(1, gapUs);
            }
        }
        drawn.sort(Comparator.comparingLong(Stimulus::atUs));
        Map<Spot, Long> last = new HashMap<>();
        drawn.forEach(each -> last.put(new Spot(each.device(), each.point(), Role.SENSOR), each.atUs()));
        List<Stimulus> rows = new ArrayList<>();
        for (Stimulus each : drawn) {
            Spot sensor = new Spot(each.device(), each.point(), Role.SENSOR);
            boolean breaks = each.atUs() % BROKEN_ONE_IN == 0
                    && randomSite.spots(Role.SENSOR).contains(sensor)
                    && last.getOrDefault(sensor, 0L) > each.atUs();
            Value value = !breaks ? each.value() : each.atUs() % 2 == 0 ? Value.of("NaN") : Value.of(327);
            rows.add(new Stimulus(rows.size() + 1, each.atUs(), each.device(), each.point(), value, List.of()));
        }
        return rows;
    }

    /** Some keys are sent again, mostly with the same lines. */
    static List<Request> requests(Dice dice, RandomSite randomSite, int spanMs) {
        List<Request> requests = new ArrayList<>();
        List<Priority> priorities =
                dice.chance(0.3) ? List.of(Priority.values()) : List.of(Priority.NORMAL, Priority.COMFORT);
        for (int key = dice.between(0, 12); key > 0; key--) {
            Draft draft = new Draft(dice, randomSite);
            for (int actions = dice.between(1, 3); actions > 0; actions--) {
                dice.pick(LineGenerator.ACTIONS).accept(draft);
            }
            LineGenerator.perhapsStages(draft);
            String lines = ApartOption.before(draft.take());
            int atMs = dice.between(0, spanMs);
            Duration deadline = Duration.ofMillis(dice.pick(List.of(100, 1000, 5000, 5000, 10_000)));
            Priority priority = dice.pick(priorities);
            requests.add(new Request(atMs * 1000L, "k" + key, deadline, priority, lines));
            while (dice.chance(0.3)) {
                int againMs =
                        dice.chance(0.5) ? Math.min(spanMs, atMs + dice.between(0, 100)) : dice.between(atMs, spanMs);
                String more = dice.chance(0.2) ? "\nif 1 < 2" : "";
                requests.add(new Request(againMs * 1000L, "k" + key, deadline, priority, lines + more));
            }
        }
        requests.sort(Comparator.comparingLong(Request::atUs));
        return requests;
    }
}
