package org.rouse.site;

import java.util.List;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;

/** Makes a rule that guards or resets the plant say whether an event may wait for its other lines, and refuses the option elsewhere. */
final class EarlyEventOptions {
    private EarlyEventOptions() {}

    static void check(Rule rule, Inventory inventory, SiteFindings mistakes, String file, int number) {
        if (rule.earlyEvents() == EarlyEvents.UNSAID && !rule.discardsEarlyEvents()) {
            return;
        }
        List<Line> seeks =
                rule.when().stream().filter(Line.Seek.class::isInstance).toList();
        List<Line> events = seeks.stream()
                .filter(line -> EventHomes.mayTakeAnEvent(line, inventory))
                .toList();
        if (rule.earlyEvents() != EarlyEvents.UNSAID && events.isEmpty()) {
            mistakes.add(
                    file,
                    number,
                    "early",
                    () -> rule.name() + " has no get of a device's event in its when; leave out '"
                            + rule.earlyEvents().line() + "'");
        } else if (rule.earlyEvents() == EarlyEvents.UNSAID && !events.isEmpty() && events.size() < seeks.size()) {
            mistakes.stricter()
                    .add(
                            file,
                            number,
                            "early",
                            () -> rule.name() + " may get an event from "
                                    + events.get(0).bag()
                                    + " before its other lines are met. Above its when, write '"
                                    + EarlyEvents.DISCARD.line() + "' if that must not count, as with a reset, or '"
                                    + EarlyEvents.KEEP.line() + "' if it may wait for them, as with a call."
                                    + " Until then a site in force discards it, with an alarm");
        }
    }
}
