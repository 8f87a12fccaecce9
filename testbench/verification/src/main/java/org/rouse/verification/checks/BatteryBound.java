package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * In no stretch between two of its energy lines does a device spend more on transactions than a full bucket, what
 * flowed in meanwhile, and the overdraft if something of {@code safety} priority names it.
 */
final class BatteryBound {
    private static final double DAY_US = 86_400.0 * Times.SECOND_US;
    private static final int OVERDRAFT_DAYS = 2;
    /** One second awake: the exchange that empties a bucket is still finished. */
    private static final double LAST_EXCHANGE_UC = 6_000;

    /** Four seconds awake: whatever their priority, the parts under way then are answered, on a busy channel too. */
    private static final double UNDER_WAY_UC = 24_000;

    private BatteryBound() {}

    static void check(History history, Findings findings) {
        Set<String> urgent = new HashSet<>();
        history.scenario().site().rules().stream()
                .filter(rule -> rule.priority() == Priority.SAFETY)
                .forEach(rule -> history.devicesOf(rule.lines()).forEach(device -> urgent.add(device.name())));
        boolean urgentClients =
                history.scenario().requests().stream().anyMatch(request -> request.priority() == Priority.SAFETY);
        Map<String, Energy> fullest = new HashMap<>();
        Set<String> reported = new HashSet<>();
        for (Energy now : history.record().energy()) {
            DeviceHistory device = history.device(now.device());
            Energy since = fullest.get(now.device());
            double drawnUc = netUc(now) - (since == null ? 0 : netUc(since));
            double overdraftUc = OVERDRAFT_DAYS * now.allowanceUcADay();
            if (!urgentClients && !urgent.contains(now.device())) {
                // On a small allowance the margin alone would be as large as what only safety may overdraw.
                overdraftUc = Math.min(now.allowanceUcADay() / 2, UNDER_WAY_UC);
            }
            // The account is in flash, so a wipe starts it full again.
            int accounts = 1 + (device == null ? 0 : device.wipes().size());
            double mostUc = accounts * (now.allowanceUcADay() + overdraftUc + LAST_EXCHANGE_UC);
            if (drawnUc < 0) {
                fullest.put(now.device(), now);
            } else if (drawnUc > mostUc && reported.add(now.device())) {
                findings.add(
                        "%s drew %d uC from its bucket for transactions, and may draw %d"
                                .formatted(now.device(), Math.round(drawnUc), Math.round(mostUc)),
                        since,
                        now);
            }
        }
    }

    /** Spent on transactions since time 0, less what flowed in. */
    private static double netUc(Energy energy) {
        return energy.extraUc() - energy.unavoidableUc() - energy.allowanceUcADay() * energy.atUs() / DAY_US;
    }
}
