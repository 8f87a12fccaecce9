package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.rouse.record.FaultLine;
import org.rouse.rules.Aggregate;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * Each value of an aggregate can be made of logged readings of as many healthy devices as it counts, and none is left standing once it cannot.
 * Where all its devices are counted and each has one possible reading, that allows one value. It does not use the shard's arithmetic.
 */
final class TrueAggregates {
    /** Past so many readings an aggregate's values are judged at even intervals. */
    private static final long MOST_READINGS = 2_000_000;

    private static final double TOLERANCE = 1e-9;

    private TrueAggregates() {}

    static void check(History history, Findings findings) {
        List<StoreBag> bags = history.scenario().site().bags().stream()
                .filter(bag -> bag.derivation() instanceof Aggregate)
                .toList();
        if (!bags.isEmpty()) {
            LoggedReadings logged = new LoggedReadings(history);
            bags.forEach(bag -> check(history, logged, bag, (Aggregate) requireNonNull(bag.derivation()), findings));
        }
    }

    private static void check(
            History history, LoggedReadings logged, StoreBag bag, Aggregate aggregate, Findings findings) {
        Spans disturbed = history.outages().disturbing(FaultLine.Target.COORDINATOR);
        BiFunction<Long, Long, List<Set<Value>>> readings = (fromUs, toUs) -> aggregate.devices().stream()
                .map(device -> logged.of(requireNonNull(history.device(device)), aggregate.point(), fromUs, toUs))
                .filter(values -> !values.isEmpty())
                .toList();
        List<BagState> states = BagState.allOf(history, bag);
        int stride = (int) (1 + (long) states.size() * aggregate.devices().size() / MOST_READINGS);
        for (int index = states.size() - 1; index >= 0; index -= stride) {
            BagState state = states.get(index);
            Commit commit = state.commit();
            long untilUs = index + 1 < states.size() ? states.get(index + 1).sinceUs() : history.closingUs();
            long dueUs = untilUs - BagState.LONGEST_LAG_US;
            String subject = "the " + aggregate.kind().word() + " of " + aggregate.point() + " in " + bag.name();
            if (commit != null && !canBe(aggregate, state, readings.apply(commit.begunUs(), commit.decidedUs()))) {
                findings.add(
                        subject + " became " + state.tuples() + ", which its readings do not give", commit.attempt());
            } else if (dueUs > Math.max(0, state.sinceUs())
                    && !disturbed.touches(dueUs, untilUs)
                    && !canBe(aggregate, state, readings.apply(dueUs, untilUs))) {
                findings.add(subject + " was still " + state.tuples() + " at " + Times.text(untilUs), state.attempt());
            }
        }
    }

    private static boolean canBe(Aggregate aggregate, BagState state, List<Set<Value>> devices) {
        int counted = state.tuples().stream()
                .filter(tuple -> tuple.size() == 2)
                .mapToInt(tuple -> (int) number(tuple.get(1)))
                .findFirst()
                .orElse(-1);
        List<Value> none = aggregate.fallback() == null ? List.of() : List.of(aggregate.fallback());
        if (counted < 0 || counted > devices.size()) {
            return false;
        }
        if (counted < aggregate.quorum()) {
            return state.values().equals(none);
        }
        Predicate<Value> fits = aggregate.condition()::accepts;
        boolean adds = aggregate.kind() == Aggregate.Kind.SUM || aggregate.kind() == Aggregate.Kind.COUNT;
        if (!adds && state.values().equals(none) && having(devices, fits.negate()) >= counted) {
            return true;
        }
        if (state.values().size() != 1) {
            return false;
        }
        Value shown = state.values().get(0);
        double value = number(shown);
        Predicate<Value> isAtMost = fits.and(reading -> number(reading) <= value);
        Predicate<Value> isAtLeast = fits.and(reading -> number(reading) >= value);
        return switch (aggregate.kind()) {
            case COUNT -> canAddUpTo(value, counted, devices, reading -> fits.test(reading) ? 1 : 0);
            case SUM -> canAddUpTo(value, counted, devices, reading -> fits.test(reading) ? number(reading) : 0);
            case AVG ->
                having(devices, fits) > 0
                        && canAddUpTo(0, counted, devices, reading -> fits.test(reading) ? number(reading) - value : 0);
            case MIN, MAX ->
                having(devices, fits.and(shown::equals)) > 0
                        && having(
                                        devices,
                                        fits.negate().or(aggregate.kind() == Aggregate.Kind.MAX ? isAtMost : isAtLeast))
                                >= counted;
        };
    }

    private static boolean canAddUpTo(
            double total, int counted, List<Set<Value>> devices, ToDoubleFunction<Value> share) {
        List<DoubleSummaryStatistics> shares = devices.stream()
                .map(values -> values.stream().mapToDouble(share).summaryStatistics())
                .toList();
        double least = shares.stream()
                .mapToDouble(DoubleSummaryStatistics::getMin)
                .sorted()
                .limit(counted)
                .sum();
        double most = shares.stream()
                .mapToDouble(DoubleSummaryStatistics::getMax)
                .sorted()
                .skip(shares.size() - (long) counted)
                .sum();
        double margin = TOLERANCE
                * (1
                        + devices.stream()
                                .flatMap(Set::stream)
                                .mapToDouble(reading -> Math.abs(number(reading)))
                                .sum());
        return total >= least - margin && total <= most + margin;
    }

    private static long having(List<Set<Value>> devices, Predicate<Value> wanted) {
        return devices.stream()
                .filter(values -> values.stream().anyMatch(wanted))
                .count();
    }

    static double number(Value value) {
        return value instanceof Value.Decimal decimal ? decimal.number().doubleValue() : 0;
    }
}
