package org.rouse.verification.checks;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SyntaxException;
import org.rouse.scenario.Request;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * No bag turns everyone away while nobody holds it. Whoever holds a bag names it in its lines, and ends within the bound
 * on locks. So if all who name a bag run out of time waiting for it for longer than that, they waited for nobody.
 */
final class BlockedBags {
    private static final int FEWEST_TO_JUDGE = 3;

    /** A building whose commits usually take longer is overloaded, and may leave its least urgent work without a turn. */
    private static final long BACKLOG_US = Times.SECOND_US / 2;

    /** A rule of so many bags may be too wide for its cell. It is then told so this soon, and has waited for nobody. */
    private static final int WIDE = 16;

    private static final long AT_ONCE_US = 50_000;

    private final History history;
    private final Findings findings;
    private final Spans outages;
    private final DroppedParts dropped;
    private final Sources sources;
    private final Map<String, Set<String>> bagsByKey = new HashMap<>();
    private final Map<String, List<Attempt>> turnedAway = new LinkedHashMap<>();
    private final Map<String, Long> promisedUntilUs = new HashMap<>();
    private final Map<String, Long> keptForSafetyUntilUs = new HashMap<>();

    private BlockedBags(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        outages = history.outages().preventing(history.devices());
        dropped = new DroppedParts(history);
        sources = new Sources(history);
    }

    static void check(History history, Findings findings) {
        if (history.record().transactions().stream().anyMatch(BlockedBags::ranOutOfTime)) {
            BlockedBags check = new BlockedBags(history, findings);
            history.scenario().requests().forEach(check::note);
            history.record().transactions().forEach(check::follow);
            check.turnedAway.forEach(check::judge);
        }
    }

    private void note(Request request) {
        try {
            bagsByKey
                    .computeIfAbsent(request.key(), any -> new HashSet<>())
                    .addAll(bags(RuleText.parseLines(request.ops())));
        } catch (SyntaxException refusedAsInvalid) {
            bagsByKey.putIfAbsent(request.key(), new HashSet<>());
        }
    }

    private void follow(Attempt attempt) {
        for (RecordedOp op : attempt.ops()) {
            if (op.stage() > 0) {
                promisedUntilUs.merge(op.bag(), attempt.decidedUs() + TimeBounds.LOCK_US, Math::max);
            }
        }
        keepForSafety(attempt);
        if (ranOutOfTime(attempt)
                && wasRefusedAsTooWide(attempt, bagsOf(attempt).size())) {
            return;
        }
        String blamed = ranOutOfTime(attempt) ? attempt.bag() : null;
        if (blamed != null && !isHeldAgainst(attempt, blamed)) {
            turnedAway.computeIfAbsent(blamed, any -> new ArrayList<>()).add(attempt);
        } else if (!turnedAway.isEmpty()) {
            for (String bag : bagsOf(attempt)) {
                judge(bag, requireNonNullElse(turnedAway.remove(bag), List.of()));
            }
        }
    }

    private boolean isHeldAgainst(Attempt attempt, String bag) {
        return attempt.decidedUs() <= promisedUntilUs.getOrDefault(bag, Long.MIN_VALUE)
                || (attempt.decidedUs() <= keptForSafetyUntilUs.getOrDefault(bag, Long.MIN_VALUE)
                        && sources.priority(attempt) != Priority.SAFETY);
    }

    /**
     * No lesser put may take the place of one that a {@code safety} commit owes. Such a put waits while a stage is being refused, or until
     * somebody acknowledges that a stage above it was superseded.
     */
    private void keepForSafety(Attempt attempt) {
        Attempt.Stage follows = attempt.follows();
        Attempt origin = follows == null ? null : history.attempt(follows.txn());
        if (follows == null || origin == null) {
            return;
        }
        if ("nok".equals(attempt.reason())) {
            keepFromStage(origin, follows.number(), attempt.decidedUs() + TimeBounds.LOCK_US);
        } else if ("superseded".equals(attempt.reason()) && attempt.bag() != null) {
            long acknowledgedUs = dropped.acknowledgedUs(origin, attempt.bag(), attempt.begunUs());
            if (acknowledgedUs < Spans.FOREVER_US) {
                keepFromStage(origin, follows.number() + 1, acknowledgedUs);
            }
        }
    }

    private void keepFromStage(Attempt origin, int stage, long untilUs) {
        if (sources.priority(origin) == Priority.SAFETY) {
            origin.ops().stream()
                    .filter(op -> op.verb() == RecordedOp.Verb.PUT && op.stage() >= stage)
                    .map(RecordedOp::bag)
                    .filter(bag -> history.device(bag) != null)
                    .forEach(bag -> keptForSafetyUntilUs.merge(bag, untilUs, Math::max));
        }
    }

    static boolean wasRefusedAsTooWide(Attempt attempt, int bags) {
        return ranOutOfTime(attempt) && attempt.decidedUs() - attempt.begunUs() < AT_ONCE_US && bags >= WIDE;
    }

    private Set<String> bagsOf(Attempt attempt) {
        Rule rule = history.rule(attempt.rule());
        Set<String> bags =
                new TreeSet<>(rule != null ? bags(rule.lines()) : bagsByKey.getOrDefault(attempt.key(), Set.of()));
        attempt.ops().forEach(op -> bags.add(op.bag()));
        return bags;
    }

    private void judge(String bag, List<Attempt> attempts) {
        if (attempts.size() < FEWEST_TO_JUDGE) {
            return;
        }
        long fromUs = attempts.get(0).decidedUs();
        long toUs = attempts.get(attempts.size() - 1).decidedUs();
        long blockedUs = outages.longestGapUs(fromUs, toUs);
        if (blockedUs > TimeBounds.LOCK_US && !hadBacklog(Names.building(bag), fromUs, toUs)) {
            findings.add(
                    bag + " turned " + attempts.size() + " attempts away in a row, for " + Times.text(blockedUs)
                            + " without an outage, and nobody held it",
                    attempts);
        }
    }

    private boolean hadBacklog(String building, long fromUs, long toUs) {
        int slowLessQuick = 0;
        for (Commit commit : Times.between(history.commits(), Commit::decidedUs, fromUs, toUs)) {
            if (commit.home().equals(building)) {
                slowLessQuick += commit.decidedUs() - commit.attempt().begunUs() > BACKLOG_US ? 1 : -1;
            }
        }
        return slowLessQuick > 0;
    }

    private static boolean ranOutOfTime(Attempt attempt) {
        return "deadline".equals(attempt.reason());
    }

    private static List<String> bags(List<Line> lines) {
        return lines.stream().map(Line::bag).filter(Objects::nonNull).toList();
    }
}
