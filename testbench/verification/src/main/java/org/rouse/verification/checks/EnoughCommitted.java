package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.rules.Rule;
import org.rouse.scenario.Settings;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/**
 * A system that commits nothing keeps every other promise. So half of the expected firings that no fault stood in the
 * way of must be served, or a twentieth where the radio was overloaded and the failures say so. A firing
 * is excused for a battery only if the meters show that one of its devices had spent its share.
 */
final class EnoughCommitted {
    private static final int FEWEST_TO_JUDGE = 10;
    /** Expected firings a second in the average cell. The reference campus peaks at 6.7. */
    private static final double OVERLOAD_RATE = 8;

    private static final Set<String> OVERLOADED = Set.of("deadline", "unreachable", "overload");

    private EnoughCommitted() {}

    static void check(History history, Findings findings) {
        Map<String, Spans> obstacles = new HashMap<>();
        Set<String> strained = BatteryBound.strained(history);
        int due = 0;
        int served = 0;
        for (Expected expected : Expected.in(history)) {
            Rule rule = expected.rule();
            Spans inTheWay = obstacles.computeIfAbsent(
                    rule.name(), name -> history.outages().preventing(history.devicesOf(rule.lines())));
            long atUs = expected.stimulus().atUs();
            boolean rationed = !strained.isEmpty()
                    && history.devicesOf(rule.lines()).stream().anyMatch(device -> strained.contains(device.name()));
            if (!rationed
                    && !inTheWay.touches(
                            atUs - TimeBounds.LOCK_US,
                            atUs + Times.micros(rule.dwell().plus(rule.deadline())))) {
                due++;
                served += expected.servedBy() == null ? 0 : 1;
            }
        }
        List<Attempt> failures = history.record().transactions().stream()
                .filter(attempt -> attempt.reason() != null && OVERLOADED.contains(attempt.reason()))
                .toList();
        double share = !failures.isEmpty() && isOverloaded(history, due) ? 0.05 : 0.5;
        if ((due >= FEWEST_TO_JUDGE && served < share * due)
                || (due > 0 && history.commits().isEmpty())) {
            findings.add(
                    "only " + served + " of " + due + " expected firings that no fault hindered were served", failures);
        } else if (history.commits().isEmpty()
                && !history.hadFaults()
                && strained.isEmpty()
                && failures.size() >= FEWEST_TO_JUDGE) {
            findings.add(
                    "nothing committed in a run without faults, and " + failures.size() + " attempts failed", failures);
        }
    }

    private static boolean isOverloaded(History history, int due) {
        Settings settings = history.scenario().settings();
        double seconds = settings.duration().minus(settings.warmup()).toMillis() / 1000.0;
        return history.record().run().protocol().equals("textbook")
                || due
                        > OVERLOAD_RATE
                                * seconds
                                * history.scenario().site().gateways().size();
    }
}
