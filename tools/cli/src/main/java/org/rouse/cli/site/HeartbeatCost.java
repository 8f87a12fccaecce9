package org.rouse.cli.site;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.messages.Figures;
import org.rouse.site.HeartbeatPolicy;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/**
 * What it costs to ask after the devices that have a heartbeat.
 *
 * @param changed whether the heartbeats differ from those in force
 * @param mostOfAnAllowance the largest share of its allowance that any of them is likely to spend on it
 * @param mostAMinute how many heartbeats the busiest cell carries
 */
record HeartbeatCost(boolean changed, int devices, double mostOfAnAllowance, long mostAMinute) {
    static HeartbeatCost of(@Nullable Site inForce, Site site) {
        Map<String, Duration> heartbeats = HeartbeatPolicy.of(site);
        Map<String, Double> aMinuteByCell = new HashMap<>(Map.of("", 0.0));
        double mostShare = 0;
        for (SiteDevice device : site.devices()) {
            Duration heartbeat = heartbeats.get(device.name());
            if (heartbeat != null) {
                // It is asked from up to three windows early, and answers half a wake period later on average.
                long periodMs = device.wakePeriod().toMillis();
                double everyS = Math.min(
                                heartbeat.toMillis(),
                                heartbeat.toMillis() - Math.min(heartbeat.toMillis() / 2, 3 * periodMs) + periodMs / 2)
                        / 1000.0;
                mostShare = Math.max(mostShare, Figures.HEARTBEAT_UC / everyS / device.allowanceUa());
                aMinuteByCell.merge(device.cell(), 60 / everyS, Double::sum);
            }
        }
        return new HeartbeatCost(
                !heartbeats.equals(inForce == null ? Map.of() : HeartbeatPolicy.of(inForce)),
                heartbeats.size(),
                mostShare,
                (long) Math.ceil(Collections.max(aMinuteByCell.values())));
    }

    List<String> lines() {
        return !changed || devices == 0
                ? List.of()
                : List.of(String.format(
                        Locale.ROOT,
                        "Heartbeats: %s, at up to %.0f%% of a battery allowance and %,d a minute in the busiest cell.",
                        Terminal.count(devices, "device"),
                        Math.ceil(100 * mostOfAnAllowance),
                        mostAMinute));
    }
}
