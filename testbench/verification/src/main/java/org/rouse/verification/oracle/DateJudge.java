package org.rouse.verification.oracle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.oracle.Presses.Press;

/**
 * No event is served that was truly early or expired, and none is discarded that truly was not early. Only trouble at the rule's devices
 * excuses a discard: a change of leader or an overload does not. An event that all its takers discard leaves its device.
 */
final class DateJudge {
    /** A commit may rest on a vote that is so old. */
    private static final long VOTE_LASTS_US = 2 * Times.SECOND_US;

    /** The manual lets a press be discarded that comes "a few tenths of a second" after its lines were met. */
    private static final long IN_DOUBT_US = Times.SECOND_US;

    /** A device that has been away has to be heard again before its lines are known. */
    private static final long HEARD_AGAIN_US = 15 * Times.SECOND_US;

    private static final long REMOVED_WITHIN_US = 60 * Times.SECOND_US;

    private final History history;
    private final Presses presses;
    private final Breaches breaches;

    DateJudge(History history, Presses presses, Breaches breaches) {
        this.history = history;
        this.presses = presses;
        this.breaches = breaches;
    }

    void judge() {
        List<Rule> rules = history.scenario().site().rulesThatFireOnMatches();
        Set<List<Object>> gone = new HashSet<>();
        history.record().devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.TAKE || line.event() == DeviceLine.Event.EXPIRE)
                .forEach(line -> gone.add(List.of(line.device(), line.id())));
        for (Press press : presses.all) {
            if (press.firing() != null) {
                judgeServed(press, press.firing());
            } else if (!gone.contains(
                    List.of(press.device().name(), press.line().id()))) {
                judgeLeft(press, rules.stream().filter(press::fits).toList());
            }
        }
        rules.stream().filter(Rule::discardsEarlyEvents).forEach(this::judgeDiscards);
    }

    private void judgeServed(Press press, Commit firing) {
        long proposedUs = history.proposedUs(firing);
        Duration expires = press.point().expiry();
        if (expires != null && proposedUs > press.atUs() + Times.micros(expires)) {
            breaches.add(Oracle.Law.TRUE_DATES, "an expired event was served", press.line(), firing.attempt());
        }
        Rule rule = history.rule(firing.attempt().rule());
        if (rule != null && rule.discardsEarlyEvents() && wasEarly(rule, press, proposedUs)) {
            boolean isFar = rule.when().stream()
                    .anyMatch(line ->
                            line.bag() != null && !Names.building(line.bag()).equals(firing.home()));
            breaches.add(
                    isFar ? Oracle.Law.SEES_WHAT_IT_JUDGES : Oracle.Law.TRUE_DATES,
                    rule.name() + " served an event that was early",
                    press.line(),
                    firing.attempt());
        }
    }

    /** A line that has only just ceased to be met may rest on its vote. One that was unmet before and is met now cannot. */
    private boolean wasEarly(Rule rule, Press press, long proposedUs) {
        long votedUs = proposedUs - VOTE_LASTS_US;
        return votedUs >= press.atUs()
                ? presses.wasUnmet(rule, press.atUs(), votedUs)
                : presses.wasUnmet(rule, votedUs, votedUs) && presses.wasUnmet(rule, press.atUs(), press.atUs());
    }

    private void judgeLeft(Press press, List<Rule> takers) {
        if (!takers.isEmpty()
                && press.device().wipes().isEmpty()
                && takers.stream()
                        .allMatch(rule -> rule.discardsEarlyEvents()
                                && presses.wasUnmet(rule, press.atUs(), history.endUs() - REMOVED_WITHIN_US)
                                && !presses.wasAway(
                                        rule.when(), history.endUs() - REMOVED_WITHIN_US, history.endUs()))) {
            breaches.add(
                    Oracle.Law.HIDDEN_BY_RULE,
                    "an event that every rule had to discard stayed on "
                            + press.device().name(),
                    press.line());
        }
    }

    /** Each discard needs an event of its own. */
    private void judgeDiscards(Rule rule) {
        List<Press> unserved = new ArrayList<>(presses.all.stream()
                .filter(press -> press.fits(rule)
                        && (press.firing() == null
                                || !rule.name().equals(press.firing().attempt().rule())))
                .toList());
        for (Attempt discard : history.failures(rule)) {
            if (discard.discarded()) {
                unserved.stream()
                        .takeWhile(press -> press.atUs() <= discard.decidedUs())
                        .filter(press -> presses.wasUnmet(rule, press.atUs() - IN_DOUBT_US, discard.decidedUs())
                                || presses.wasAway(rule.when(), press.atUs() - HEARD_AGAIN_US, discard.decidedUs()))
                        .findFirst()
                        .ifPresentOrElse(
                                unserved::remove,
                                () -> breaches.add(
                                        Oracle.Law.TRUE_DATES,
                                        rule.name() + " discarded an event that was not early",
                                        discard));
            }
        }
    }
}
