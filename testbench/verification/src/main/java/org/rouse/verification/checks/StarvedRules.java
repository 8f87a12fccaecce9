package org.rouse.verification.checks;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.scenario.Link;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/**
 * A rule that the scenario keeps expecting commits at least once a minute, unless an outage is in its way or it is refused as {@code overload}
 * or as too wide for its cell.
 * One starved rule hardly shows in a whole site's figures. An alarm is no excuse. A rule that takes no device's events may be rationed to one
 * commit in five minutes, if the meters show that one of its devices has spent its share. At {@code manual} or {@code safety} only a quiet minute is added.
 */
final class StarvedRules {
    private static final long LONGEST_US = 60 * Times.SECOND_US;
    private static final long LONGEST_RATIONED_US = 5 * LONGEST_US;
    private static final long QUIET_US = 60 * Times.SECOND_US;
    private static final int FEWEST_TO_JUDGE = 5;
    private static final double HOP_US = 2_200;
    private static final long OLDEST_VOTE_US = 2 * Times.SECOND_US;

    private StarvedRules() {}

    static void check(History history, Findings findings) {
        if (!history.record().run().protocol().equals("textbook")) {
            Set<String> strained = BatteryBound.strained(history);
            Expected.in(history).stream()
                    .filter(firing -> firing.servedBy() == null)
                    .collect(groupingBy(firing -> firing.rule().name(), LinkedHashMap::new, toList()))
                    .values()
                    .forEach(unserved -> check(history, unserved, strained, findings));
        }
    }

    private static void check(History history, List<Expected> unserved, Set<String> strained, Findings findings) {
        Rule rule = unserved.get(0).rule();
        Spans excused = history.outages()
                .preventing(history.devicesOf(rule.lines()))
                .union(history.outages().on(rule, "disable"))
                .lengthened(TimeBounds.LOCK_US);
        long longestUs = !mayBeRationed(history, rule, strained)
                ? LONGEST_US
                : rule.priority() == Priority.SAFETY || rule.priority() == Priority.MANUAL
                        ? QUIET_US + LONGEST_US
                        : LONGEST_RATIONED_US;
        List<Expected> streak = new ArrayList<>();
        for (Expected firing : unserved) {
            long lastUs = atUs(streak.isEmpty() ? firing : streak.get(streak.size() - 1));
            if (excused.touches(lastUs, atUs(firing)) || wasAnswered(history, rule, lastUs, atUs(firing))) {
                streak.clear();
            }
            streak.add(firing);
            long fromUs = atUs(streak.get(0));
            if (streak.size() >= FEWEST_TO_JUDGE && atUs(firing) - fromUs > longestUs) {
                findings.add(
                        rule.name() + " served none of its " + streak.size() + " firings from " + Times.millis(fromUs)
                                + " ms to " + Times.millis(atUs(firing)) + " ms, with nothing in its way",
                        Times.between(history.failures(rule), Attempt::decidedUs, fromUs, atUs(firing)));
                return;
            }
        }
    }

    private static boolean mayBeRationed(History history, Rule rule, Set<String> strained) {
        return history.devicesOf(rule.lines()).stream().anyMatch(device -> strained.contains(device.name()))
                && rule.when().stream()
                        .noneMatch(line -> line instanceof Line.Seek seek
                                && seek.is(Line.Verb.GET)
                                && history.device(seek.bag()) != null);
    }

    private static boolean wasAnswered(History history, Rule rule, long fromUs, long toUs) {
        return !Times.between(history.firings(rule), Commit::decidedUs, fromUs, toUs)
                        .isEmpty()
                || Times.between(history.failures(rule), Attempt::decidedUs, fromUs, toUs).stream()
                        .anyMatch(failure -> "overload".equals(failure.reason())
                                || (BlockedBags.wasRefusedAsTooWide(
                                                failure,
                                                history.devicesOf(rule.lines()).size())
                                        && asksMuchOfACell(history, rule)));
    }

    /** By the scenario's true links. Calls, repeats and collisions do not make a round ten times as long as its bare votes. */
    private static boolean asksMuchOfACell(History history, Rule rule) {
        Map<String, Double> votesUs = new HashMap<>();
        for (DeviceHistory device : history.devicesOf(rule.lines())) {
            Link link = history.scenario().link(device.name());
            votesUs.merge(
                    device.spec().cell(), link.hops() * HOP_US / Math.pow(1 - link.loss(), link.hops()), Double::sum);
        }
        long withinUs = Math.min(Times.micros(rule.deadline()), OLDEST_VOTE_US);
        return votesUs.values().stream().anyMatch(us -> 10 * us > withinUs);
    }

    private static long atUs(Expected firing) {
        return firing.stimulus().atUs();
    }
}
