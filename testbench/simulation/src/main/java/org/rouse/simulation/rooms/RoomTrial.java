package org.rouse.simulation.rooms;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.Simulation;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.verification.history.History;

/**
 * All that one seed picks: a room with up to three rules, a minute or two of changes and faults, and then a calm in which every late
 * reading arrives and every record is due.
 */
public final class RoomTrial {
    /** An operator who was held up by other faults has finished by then. */
    private static final Duration CALLED_AFTER = Duration.ofSeconds(60);

    private static final Duration CALM = Duration.ofSeconds(160);

    private final Scenario scenario;
    private final RoomOperator operator;

    public RoomTrial(long seed) {
        Dice dice = new Dice(seed);
        RoomSite site = new RoomSite(dice.split());
        RoomEvents roomEvents = new RoomEvents(dice.split(), site);
        operator = new RoomOperator(site);
        List<Fault> faults = new RoomFaults(dice.split(), site, roomEvents, operator).faults;
        // A sensor that has gone unanswered for long tries only every few minutes, so a client calls it.
        site.sensors.forEach(
                sensor -> roomEvents.request(roomEvents.end().plus(CALLED_AFTER), "rd " + sensor + " (\"v\", _)"));
        SiteFiles files = site.files(Map.of(), "");
        scenario = new Scenario(
                files,
                SiteLoader.load(files),
                Settings.of(seed, Duration.ZERO, roomEvents.end().plus(CALM)).withFaults(faults),
                site.links,
                roomEvents.stimuli,
                roomEvents.requests.stream()
                        .sorted(comparingLong(Request::atUs))
                        .toList());
    }

    /** It lacks what the operator does. */
    public Scenario scenario() {
        return scenario;
    }

    public RunRecord play() {
        return Simulation.runOnUsedFlash(scenario, operator::begin);
    }

    /** With no time for any report until the room has come to rest, so that newer readings replace those that wait. */
    public RunRecord playWithReportsWithheld() {
        long untilUs = scenario.settings().duration().minus(CALM).toNanos() / 1000;
        return Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> {
            operator.begin(campus);
            campus.withholdReports(true);
            campus.loop().after(untilUs, () -> campus.withholdReports(false));
        });
    }

    /** What the record fails in beyond the checks of any run. */
    public List<String> doubts(History history) {
        return IdleMatches.in(history);
    }

    /** The rules, the history and the record in a few lines. */
    public String tell(RunRecord record) {
        return RoomStory.of(scenario, record);
    }
}
