package org.rouse.verification.oracle;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.oracle.Presses.Press;

/**
 * Rivals, which are rules that command one output at one priority, serve one device's events in their order. They do so for two devices'
 * events too, unless the older was unheard or its rule was stuck.
 */
final class RivalJudge {
    /** Presses of two buttons that are closer than this can be heard in either order. */
    private static final long HEARD_WITHIN_US = Times.SECOND_US;

    private static final long HEARD_AGAIN_US = 15 * Times.SECOND_US;

    private final History history;
    private final Presses presses;
    private final Breaches breaches;

    RivalJudge(History history, Presses presses, Breaches breaches) {
        this.history = history;
        this.presses = presses;
        this.breaches = breaches;
    }

    void judge() {
        Map<String, Press> newestByRule = new LinkedHashMap<>();
        List<Press> served = presses.all.stream()
                .filter(press -> press.firing() != null)
                .sorted(comparingInt(press -> firing(press).index()))
                .toList();
        for (Press press : served) {
            newestByRule.values().stream()
                    .filter(newer -> newer.atUs() > press.atUs() && areRivals(rule(press), rule(newer)))
                    .forEach(newer -> judge(press, newer));
            newestByRule.merge(rule(press).name(), press, (one, other) -> one.atUs() > other.atUs() ? one : other);
        }
    }

    private void judge(Press older, Press newer) {
        boolean isOneHome = firing(older).home().equals(firing(newer).home());
        boolean isOneDevice = older.device().equals(newer.device());
        if (isOneDevice || (older.atUs() + HEARD_WITHIN_US < newer.atUs() && !wasStuck(older, newer))) {
            breaches.add(
                    !isOneHome
                            ? Oracle.Law.SEES_WHAT_IT_JUDGES
                            : isOneDevice ? Oracle.Law.HIDDEN_BY_RULE : Oracle.Law.NEVER_REORDERED,
                    rule(older).name() + " served an event after " + rule(newer).name() + " had served a newer one",
                    older.line(),
                    newer.line(),
                    firing(newer).attempt(),
                    firing(older).attempt());
        }
    }

    /** An outage of what both rules need excuses nothing. */
    private boolean wasStuck(Press older, Press newer) {
        Rule rule = rule(older);
        Set<String> shared =
                commanded(rule(newer)).stream().map(PlantOutput::device).collect(toSet());
        long untilUs = firing(newer).decidedUs();
        return presses.wasUnmet(rule, older.atUs() - HEARD_WITHIN_US, untilUs)
                || presses.wasAway(
                        rule.lines().stream()
                                .filter(line -> !shared.contains(line.bag()))
                                .toList(),
                        older.atUs() - HEARD_AGAIN_US,
                        untilUs);
    }

    private boolean areRivals(Rule one, Rule other) {
        return one.priority() == other.priority() && !Collections.disjoint(commanded(one), commanded(other));
    }

    private Set<PlantOutput> commanded(Rule rule) {
        return rule.actions().stream()
                .filter(line -> line instanceof Line.Put && history.device(line.bag()) != null)
                .map(line -> Asked.outputOf((Line.Put) line))
                .collect(toSet());
    }

    private Rule rule(Press press) {
        return requireNonNull(history.rule(firing(press).attempt().rule()));
    }

    private static Commit firing(Press press) {
        return requireNonNull(press.firing());
    }
}
