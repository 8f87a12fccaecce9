package org.rouse.verification.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Energy;
import org.rouse.record.RecordLine;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** The figures about batteries and flash. Projections suppose that the run's average load goes on for ever. */
final class Wear {
    private static final double BATTERY_UC = 2_400 * 3.6e6;
    /** 5.5 uA asleep, and 6 mA for the 1% of the time that a device listens by its schedule. */
    private static final double SCHEDULE_UA = 0.99 * 5.5 + 0.01 * 6_000;

    private static final double FLASH_BYTES = 32 * 1024;
    private static final double PAGE_LIFE_ERASES = 10_000;

    private static final double YEAR_S = 365.25 * 86_400;

    private Wear() {}

    static void write(History history, ObjectNode json) {
        Map<String, Energy> last = new TreeMap<>();
        history.record().energy().forEach(energy -> last.put(energy.device(), energy));
        Collection<Energy> totals = last.values();
        double extraUc = totals.stream().mapToDouble(Energy::extraUc).sum();
        double unavoidableUc =
                totals.stream().mapToDouble(Energy::unavoidableUc).sum();
        // The meters start at time 0, so what was committed before it cost them nothing. A later stage is no firing.
        long commits = history.commits().stream()
                .filter(commit -> commit.decidedUs() >= 0 && commit.attempt().follows() == null)
                .count();
        json.put("extra_uc_a_firing", rounded(extraUc / commits));
        json.put("unavoidable_uc_a_firing", rounded(unavoidableUc / commits));
        Optional<Energy> worst = totals.stream().max(Comparator.comparingDouble(Energy::days));
        json.put("worst_device_days", rounded(worst.map(Energy::days).orElse(0.0)));
        json.put("worst_device", worst.map(Energy::device).orElse(null));
        json.put(
                "cold_start_days",
                rounded(history.record().extras(RecordLine.ColdStart.class).stream()
                        .mapToDouble(RecordLine.ColdStart::days)
                        .max()
                        .orElse(Double.NaN)));
        double seconds = (double) history.endUs() / Times.SECOND_US;
        writeYears(
                json.putObject("battery_years"),
                totals,
                energy -> BATTERY_UC / (SCHEDULE_UA + energy.extraUc() / seconds));
        writeYears(json.putObject("flash_years"), totals, energy -> PAGE_LIFE_ERASES * seconds / pageWear(energy));
    }

    /**
     * The erases of the most worn page, less one that may be for what was written before time 0 or is still to be. A run too
     * short to show that has only the bytes, spread over the pages as the journal spreads them.
     */
    private static double pageWear(Energy energy) {
        return Math.max(energy.nvErases() - 1.0, energy.nvBytes() / FLASH_BYTES);
    }

    private static void writeYears(ObjectNode json, Collection<Energy> totals, ToDoubleFunction<Energy> lifeS) {
        double[] sorted = totals.stream().mapToDouble(lifeS).sorted().toArray();
        json.put("worst", sorted.length == 0 ? null : rounded(sorted[0] / YEAR_S));
        json.put("median", sorted.length == 0 ? null : rounded(sorted[(sorted.length - 1) / 2] / YEAR_S));
    }

    private static @Nullable BigDecimal rounded(double number) {
        return Double.isFinite(number)
                ? BigDecimal.valueOf(number).setScale(6, RoundingMode.HALF_UP).stripTrailingZeros()
                : null;
    }
}
