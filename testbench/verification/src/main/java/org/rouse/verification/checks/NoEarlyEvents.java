package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Moment;
import org.rouse.verification.room.Truth;

/**
 * A rule that discards early events serves none unless its other lines have held in the room ever since. Without a fault it discards no
 * other. Each that it was told of, and that no rule served, is on record.
 */
final class NoEarlyEvents {
    /** An event is dated by its age as it arrives, which may leave out its last hop. */
    private static final long DATED_WITHIN_US = 100_000;

    /** A commit may rest on a vote that is so old. */
    private static final long VOTE_LASTS_US = 2 * Times.SECOND_US;

    private final History history;
    private final JudgedRoom room;
    private final Troubles troubles;
    private final Findings findings;

    private NoEarlyEvents(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        room = new JudgedRoom(history);
        troubles = new Troubles(history);
    }

    static void check(History history, Findings findings) {
        NoEarlyEvents check = new NoEarlyEvents(history, findings);
        history.scenario().site().rulesThatFireOnMatches().forEach(check::judge);
    }

    private void judge(Rule rule) {
        List<Attempt> discards =
                history.failures(rule).stream().filter(Attempt::discarded).toList();
        if (!rule.discardsEarlyEvents()) {
            discards.forEach(discard -> findings.add(rule.name() + " discarded an event that may wait", discard));
            return;
        }
        Matches matches = Binding.consumes(rule) ? room.matchesOf(rule, Set.of()) : null;
        Point point = matches == null ? null : matches.eventPoint();
        if (matches == null || point == null) {
            return;
        }
        int excused = 0;
        int owed = 0;
        for (DeviceLine event : matches.eventDevice().publishes(point.name())) {
            long fromUs = history.takenUs(event) + DATED_WITHIN_US + history.slackUs();
            Commit taker = takerOf(event);
            if (!fits(rule, event)) {
                // At most a line of `do` takes it, and it sets nothing off.
                continue;
            }
            if (taker != null && rule.name().equals(taker.attempt().rule())) {
                long untilUs = Math.max(fromUs, history.proposedUs(taker) - VOTE_LASTS_US);
                if (fromUs < history.proposedUs(taker)
                        && matches.real(event).during(fromUs, untilUs).stream()
                                .anyMatch(at -> at.truth() == Truth.FALSE)) {
                    findings.add(
                            rule.name() + " served an event although its other lines had not held ever since",
                            event,
                            taker.attempt());
                }
            } else {
                excused += mayBeDiscarded(matches, event, discards) ? 1 : 0;
                boolean isUnserved = taker == null || !isOfARule(taker);
                owed += isSurelyEarly(matches, event, fromUs) && isUnserved && !isTriedByAnAddedRule(event, taker)
                        ? 1
                        : 0;
            }
        }
        if (!discards.isEmpty() && !isEdited(rule)) {
            judgeDiscards(rule, matches, point, discards);
        }
        if (discards.size() > excused && !isEdited(rule)) {
            findings.add(
                    rule.name() + " discarded " + discards.size() + " events, and only " + excused + " had a cause",
                    discards);
        }
        if (discards.size()
                                + history.failures(rule).stream()
                                        .filter(Attempt::missed)
                                        .count()
                        < owed
                && isOnlyTaker(rule, matches)) {
            findings.add(owed + " events came early for " + rule.name() + ", and fewer are on record", discards);
        }
    }

    private boolean mayBeDiscarded(Matches matches, DeviceLine event, List<Attempt> discards) {
        long fromUs = history.takenUs(event) - RuleWatch.HEARD_WITHIN_US;
        return !RuleWatch.hearsPromptly(history)
                || fromUs < 0
                || discards.stream()
                        .anyMatch(discard -> discard.decidedUs() + history.slackUs() >= history.takenUs(event)
                                && matches.real(event).during(fromUs, discard.decidedUs()).stream()
                                        .anyMatch(at -> at.truth() != Truth.TRUE));
    }

    /** Each discard needs an event of its own that no rule served, and whose lines were in doubt between the two. */
    private void judgeDiscards(Rule rule, Matches matches, Point point, List<Attempt> discards) {
        Spans hidden = history.devicesOf(rule.when()).stream()
                .map(troubles::of)
                .reduce(troubles.ofCoordinators(), Spans::union)
                .lengthened(TrueAbsence.RETURN_US);
        List<DeviceLine> unserved = new ArrayList<>(matches.eventDevice().publishes(point.name()));
        unserved.removeIf(event -> {
            Commit taker = takerOf(event);
            return !fits(rule, event)
                    || (taker != null && rule.name().equals(taker.attempt().rule()));
        });
        for (Attempt discard : discards) {
            unserved.stream()
                    .filter(event -> history.takenUs(event) <= discard.decidedUs() + history.slackUs())
                    .filter(event -> hidden.touches(history.takenUs(event), discard.decidedUs())
                            || !wasSurelyMet(matches, event, discard))
                    .findFirst()
                    .ifPresentOrElse(
                            unserved::remove,
                            () -> findings.add(
                                    rule.name() + " discarded an event that came while its other lines were met",
                                    discard));
        }
    }

    /** The shard knew before the event that they were, and they stayed so. */
    private boolean wasSurelyMet(Matches matches, DeviceLine event, Attempt discard) {
        long fromUs = history.takenUs(event) - Times.SECOND_US;
        List<Moment> known = matches.witnessed(event).during(fromUs, discard.decidedUs());
        return fromUs > 0
                && known.get(0).knownUs() < fromUs
                && Stream.concat(known.stream(), matches.real(event).during(fromUs, discard.decidedUs()).stream())
                        .allMatch(at -> at.truth() == Truth.TRUE);
    }

    /** The shard has shown it in good time, and had been told by then that the lines were not met. */
    private boolean isSurelyEarly(Matches matches, DeviceLine event, long fromUs) {
        long shownUs = room.shownUs(event);
        return event.atUs() >= 0
                && matches.couldServe(event)
                && shownUs != Spans.FOREVER_US
                && history.outages().ofShards().firstGapUs(shownUs, RuleWatch.HEARD_WITHIN_US)
                                + RuleWatch.HEARD_WITHIN_US
                        < history.closingUs()
                && matches.witnessed(event).during(fromUs - Times.SECOND_US, shownUs).stream()
                        .allMatch(at -> at.truth() == Truth.FALSE && at.knownUs() <= shownUs);
    }

    private @Nullable Commit takerOf(DeviceLine event) {
        return requireNonNull(history.bag(event.device())).uses().stream()
                .filter(use ->
                        use.op().verb() == RecordedOp.Verb.GET && use.op().id() == event.id())
                .map(use -> use.commit())
                .findAny()
                .orElse(null);
    }

    /** The commit that takes a discarded event off its device is no rule's or client's. */
    private boolean isOfARule(Commit commit) {
        return commit.attempt().key() != null
                || !history.versionsOf(commit.attempt().rule()).isEmpty();
    }

    /** An edited rule judges the events that are left for others again. */
    private boolean isEdited(Rule rule) {
        return !history.outages().on(rule, "edit").spans().isEmpty();
    }

    /** Whether a rule that an edit added, and whose {@code get} fits the event, made an attempt while the event waited. */
    private boolean isTriedByAnAddedRule(DeviceLine event, @Nullable Commit taker) {
        DeviceLine expiry = requireNonNull(history.device(event.device())).expired(event.id());
        long goneUs = taker != null ? taker.decidedUs() : expiry != null ? expiry.atUs() : history.endUs();
        return history.record().transactions().stream()
                .filter(attempt -> attempt.begunUs() <= goneUs && attempt.decidedUs() >= event.atUs())
                .filter(attempt -> !attempt.discarded() && history.rule(attempt.rule()) == null)
                .flatMap(attempt -> history.versionsOf(attempt.rule()).stream())
                .anyMatch(added -> fits(added, event));
    }

    private boolean isOnlyTaker(Rule rule, Matches matches) {
        return history.scenario().site().rules().stream()
                .filter(other -> !other.name().equals(rule.name()))
                .flatMap(other -> other.when().stream())
                .noneMatch(line ->
                        line.is(Line.Verb.GET) && matches.eventDevice().name().equals(line.bag()));
    }

    private static boolean fits(Rule rule, DeviceLine event) {
        return rule.when().stream()
                .anyMatch(line -> line instanceof Line.Seek get
                        && get.is(Line.Verb.GET)
                        && get.bag().equals(event.device())
                        && Binding.pattern(get, Map.of()).fits(requireNonNull(event.tuple())));
    }
}
