package org.rouse.simulation.tuning;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.simulation.Simulation;
import org.rouse.verification.history.History;
import org.rouse.verification.report.Report;
import org.rouse.verification.room.Expected;

/** What some runs of one tuning on one course gave. Waits are in ms, and sorted. */
final class Score {
    /** A firing that was not served counts as this slow. */
    private static final double ENDLESS_MS = 5_000;

    private final double[] waitsMs;
    private final double chargeUc;
    private final double halfAppliedMs;

    private Score(double[] waitsMs, double chargeUc, double halfAppliedMs) {
        this.waitsMs = waitsMs;
        this.chargeUc = chargeUc;
        this.halfAppliedMs = halfAppliedMs;
        Arrays.sort(waitsMs);
    }

    static Score play(Scenario scenario, Tuning tuning) {
        RunRecord record = Simulation.run(scenario, tuning);
        History history = new History(scenario, record);
        var report = new Report(history, List.of()).json();
        return new Score(
                Expected.in(history).stream()
                        .mapToLong(Expected::waitUs)
                        .mapToDouble(us -> Math.min(ENDLESS_MS, us / 1e3))
                        .toArray(),
                report.get("extra_uc_a_firing").asDouble(),
                report.at("/half_applied_ms/p99").asDouble());
    }

    static Score pool(List<Score> scores) {
        return new Score(
                scores.stream()
                        .flatMapToDouble(one -> Arrays.stream(one.waitsMs))
                        .toArray(),
                scores.stream().mapToDouble(one -> one.chargeUc).average().orElseThrow(),
                scores.stream().mapToDouble(one -> one.halfAppliedMs).average().orElseThrow());
    }

    /** Lower is better. It is a sum of logarithms, so a step of 0.01 is worth 1% of the tail. */
    double cost() {
        return Math.log(tailMs())
                + 0.3 * Math.log(chargeUc)
                + 0.2 * Math.log(quantileMs(0.5))
                + 0.08 * Math.log(quantileMs(0.999))
                + 0.08 * Math.log(halfAppliedMs + 10);
    }

    @Override
    public String toString() {
        return "%6d firings  p50 %5.1f  p99 %6.1f  tail %6.1f  p99.9 %4.0f  within 1 s %7.3f%%  half applied %5.1f  %4.0f uC"
                .formatted(
                        waitsMs.length,
                        quantileMs(0.5),
                        quantileMs(0.99),
                        tailMs(),
                        quantileMs(0.999),
                        100.0 * Arrays.stream(waitsMs).filter(ms -> ms <= 1_000).count() / waitsMs.length,
                        halfAppliedMs,
                        chargeUc);
    }

    /** The mean from p98 to p99.6, which is steadier than p99. */
    private double tailMs() {
        return IntStream.rangeClosed(0, 32)
                .mapToDouble(step -> quantileMs(0.98 + step * 0.0005))
                .average()
                .orElseThrow();
    }

    private double quantileMs(double share) {
        return waitsMs[(int) (share * (waitsMs.length - 1))];
    }
}
