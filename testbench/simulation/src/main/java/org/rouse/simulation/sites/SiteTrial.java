package org.rouse.simulation.sites;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Priority;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;
import org.rouse.site.Place;
import org.rouse.verification.history.History;
import org.rouse.verification.room.Expected;

/** All that one seed picks for a {@link SmallSystem}: where its coordinators stand, a minute of traffic, and the loss of lines, rooms and power. */
public final class SiteTrial {
    private static final Duration BUSY = Duration.ofSeconds(50);
    private static final Duration CALM = Duration.ofSeconds(35);
    /** The longest wait of a firing whose own site lacks at most one room. */
    private static final long SERVED_WITHIN_US = 5_000_000;
    /** How long a site has to catch up after it could not serve. */
    private static final long RECOVERY_US = 20_000_000;

    private static final List<String> CLIENTS_LINES = List.of(
            "put ONE/notes (#); put TWO/notes (#)",
            "get ONE/notes (?n); put TWO/notes (?n + 1000); put TWO/notes (?n + 2000)",
            "put ONE/notes (#); then; put TWO/notes (#); then; put ONE/notes (-#)",
            "rd ONE/entered (_, ?n); put TWO/notes (1 / ?n)",
            "put ONE/notes (#); get TWO/notes (_)",
            "none ONE/notes (#); put TWO/notes (#)");

    private final Dice dice;
    private final List<Fault> faults = new ArrayList<>();
    private final Scenario scenario;

    public SiteTrial(long seed) {
        dice = new Dice(seed);
        int inADataCentre = dice.between(1, 2);
        List<Place> inOrder = SmallSystem.places(inADataCentre);
        List<Place> places = dice.chance(0.3) ? dice.pick(inOrder, inOrder.size()) : inOrder;
        for (String site : SmallSystem.SITES) {
            maybe(0.8, Fault.Action.CUT, new Fault.SiteLine(site));
            maybe(0.3, Fault.Action.CUT, new Fault.SiteLine(site));
            maybe(0.3, Fault.Action.KILL, new Fault.WholeSite(site));
            loseARoom(places, site);
        }
        loseARoom(places, Place.DATA_CENTRES);
        maybe(0.3, Fault.Action.CUT, new Fault.SiteLine(SmallSystem.CLINIC));
        maybe(0.4, Fault.Action.KILL, new Fault.Gateway(dice.pick(SmallSystem.buildings()) + "/gw"));
        Settings settings = Settings.of(seed, Duration.ZERO, BUSY.plus(CALM))
                .withCluster(places.size(), inADataCentre == 2 && dice.chance(0.5) ? 5 : 3)
                .withWire(new Settings.Wire(Duration.ofMillis(6), 0))
                .withGeography(new Settings.Geography(places, Duration.ofMillis(dice.pick(List.of(1, 20, 20, 50)))))
                .withFaults(faults);
        SmallSystem system = new SmallSystem().busy(dice.split(), Duration.ofSeconds(3), BUSY);
        scenario = system.scenario(settings, requests(dice.chance(0.25)));
    }

    /** Notes for other buildings. Some would take one there, which is refused unless it is meant. */
    private List<Request> requests(boolean someAreAcrossSites) {
        List<Request> requests = new ArrayList<>();
        for (long atMs = 0; atMs < BUSY.toMillis(); atMs += dice.between(1, 3_000)) {
            List<String> two = dice.pick(SmallSystem.buildings(), 2);
            String lines = (someAreAcrossSites && dice.chance(0.5) ? "across sites\n" : "") + dice.pick(CLIENTS_LINES);
            requests.add(new Request(
                    atMs * 1000,
                    "key-" + requests.size(),
                    Duration.ofSeconds(2),
                    dice.pick(List.of(Priority.values())),
                    lines.replace("ONE", two.get(0))
                            .replace("TWO", two.get(1))
                            .replace("#", Integer.toString(requests.size()))));
        }
        return requests;
    }

    public Scenario scenario() {
        return scenario;
    }

    /** What the record fails in beyond the checks of any run: a firing that only another place's faults can have held up. */
    public static List<String> doubts(History history) {
        return Expected.in(history).stream()
                .filter(firing -> firing.waitUs() > SERVED_WITHIN_US)
                .filter(firing -> !history.outages()
                        .preventing(history.devicesOf(firing.rule().when()))
                        .touches(
                                firing.stimulus().atUs() - RECOVERY_US,
                                firing.stimulus().atUs() + SERVED_WITHIN_US))
                .map(firing -> "works-alone: " + firing.rule().name() + " did not serve row "
                        + firing.stimulus().row() + " of stimuli.csv in time, though its own site was sound")
                .toList();
    }

    private void loseARoom(List<Place> places, String site) {
        maybe(
                0.7,
                dice.pick(List.of(
                        Fault.Action.KILL,
                        Fault.Action.KILL,
                        Fault.Action.PAUSE,
                        Fault.Action.ISOLATE,
                        Fault.Action.WIPE,
                        Fault.Action.ROLLBACK)),
                new Fault.Room(dice.pick(places.stream()
                        .filter(place -> place.site().equals(site))
                        .toList())));
    }

    private void maybe(double chance, Fault.Action action, Fault.Target target) {
        if (dice.chance(chance)) {
            int fromMs = dice.between(1_000, (int) BUSY.toMillis() * 2 / 3);
            int lastsMs = dice.between(1, dice.chance(0.3) ? 3_000 : (int) BUSY.toMillis() - fromMs);
            faults.add(new Fault(new Fault.At(Duration.ofMillis(fromMs)), action, target, Duration.ofMillis(lastsMs)));
        }
    }
}
