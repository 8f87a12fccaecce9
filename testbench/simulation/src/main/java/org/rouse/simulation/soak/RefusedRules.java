package org.rouse.simulation.soak;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.RadioPath;
import org.rouse.rules.Rule;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;

/**
 * The rules that {@code rouse plan} refuses as too wide for their cells. They are judged by the scenario's true links, so that
 * nothing which a run does can excuse it.
 */
final class RefusedRules {
    /** The least that a gateway reports where frames collide, and with slow wake calls. */
    private static final int COLLIDING_SLOWER_PERCENT = 100;

    private static final int SLOW_CALLS_SLOWER_PERCENT = 50;
    private static final long SLOW_CALL_MS = 50;

    private RefusedRules() {}

    static boolean isRefused(Rule rule, Scenario scenario) {
        Map<String, VotingTime> byCell = new HashMap<>();
        for (SiteDevice device : scenario.site().devicesOf(rule)) {
            Link link = scenario.link(device.name());
            RadioPath path = RadioPath.newBuilder()
                    .setHops(link.hops())
                    .setLossPercent((int) Math.round(100 * link.loss()))
                    .setSlowerPercent(slowerPercent(scenario.settings().radio()))
                    .build();
            byCell.computeIfAbsent(device.cell(), VotingTime::new)
                    .add(path, device.points().stream().allMatch(point -> point.role() == Point.Role.SENSOR));
        }
        return byCell.values().stream()
                .anyMatch(time -> time.whyUnreliable(rule.deadline().toNanos() / 1000) != null);
    }

    private static int slowerPercent(Settings.Radio radio) {
        if (radio.access() == Settings.Access.CSMA) {
            return COLLIDING_SLOWER_PERCENT;
        }
        return radio.wakeCall().toMillis() >= SLOW_CALL_MS ? SLOW_CALLS_SLOWER_PERCENT : 0;
    }
}
