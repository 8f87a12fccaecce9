package org.rouse.shard.inspect;

import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import org.rouse.messages.Figures;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.BatteryLabel;
import org.rouse.rules.Fitness;
import org.rouse.rules.Limits;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.RunningTally;

/** Devices do not report their charge, so it is estimated from the parts and samples of the last day or two. */
public final class Batteries {
    /** Over a shorter time, one firing would look like a steady drain. */
    private static final long SHORTEST_AVERAGE_S = 600;
    /** Over a shorter time, a busy morning would bring every due date forward. */
    private static final long DAY_S = 86_400;

    private Batteries() {}

    /** A plan gives a device on the mains the allowance of a radio that never sleeps. */
    static boolean powers(DeviceSpec device) {
        return !WiredSpecs.isWired(device) && device.getAllowanceUa() < Limits.MAINS_ALLOWANCE_UA;
    }

    /** How long the battery lasts from now at this extra drain. It is taken to have spent its allowance since it was fitted, or else to be new. */
    public static double daysLeft(LeaderContext context, DeviceSpec device, double extraUa) {
        long today = context.loop().wallUs() / 1_000_000 / DAY_S;
        double usedDays =
                fitted(device).map(day -> Math.max(0, today - day.toEpochDay())).orElse(0L);
        double left = Math.max(0, 1 - usedDays / (365.25 * Figures.batteryYears(device.getAllowanceUa())));
        return left * 365.25 * Figures.batteryYears(extraUa);
    }

    private static Optional<LocalDate> fitted(DeviceSpec device) {
        return BatteryLabel.in(device.getLabelsMap()).flatMap(BatteryLabel::date);
    }

    public static BatteryRow row(LeaderContext context, DeviceSpec device) {
        RunningTally usage = context.trace().spending(device.getName());
        long countedS = context.trace().talliedUs() / 1_000_000;
        double samplesUc = usage.samples * Figures.SAMPLE_UC;
        double allUc = samplesUc + usage.count * Figures.PART_UC;
        Map.Entry<String, Long> busiest = usage.chiefCause();
        double busiestUc = busiest.getValue() * Figures.PART_UC;
        double estimatedUa = allUc / Math.max(countedS, SHORTEST_AVERAGE_S);
        double lastingUa = Math.max(device.getAllowanceUa(), countedS < DAY_S ? 0 : estimatedUa);
        long lifeDays = (long) (365.25 * Figures.batteryYears(lastingUa));
        Optional<LocalDate> fitted = fitted(device);
        return BatteryRow.newBuilder()
                .setFitted(fitted.map(LocalDate::toString).orElse(""))
                .setDue(fitted.map(day -> day.plusDays(lifeDays).toString()).orElse(""))
                .setDevice(device.getName())
                .setLow(context.state().device(device.getName()).condition() == Fitness.LOW_BATTERY)
                .setEstimatedUa(estimatedUa)
                .setAllowanceUa(device.getAllowanceUa())
                .setParts(usage.count)
                .setSamples(usage.samples)
                .setCountedS(countedS)
                .setDrainedBy(samplesUc > busiestUc ? "its own reports" : busiest.getKey())
                .setDrainedShare(allUc == 0 ? 0 : Math.max(samplesUc, busiestUc) / allUc)
                .build();
    }
}
