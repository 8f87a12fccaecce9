package org.rouse.sequences;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Outcome;
import org.rouse.rules.Names;
import org.rouse.shard.control.Controls;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Judges a test's {@code expect} lines, and lets their time pass. */
final class Expectations {
    /** So that a timer of 30 s, whose firing takes a few steps more, acts "within 30s". */
    private static final long GRACE_US = 100_000;

    private static final int MOST_SHOWN = 8;

    private final BenchSite site;

    /** Since the test last began to act, and not yet claimed by a line: each rule's commits, and the refusals by their details. */
    private final Map<String, Long> firings = new TreeMap<>();

    private final Map<String, Long> refusals = new TreeMap<>();
    private final Map<String, Long> commandRefusals = new TreeMap<>();
    private long acceptedCommitsAndAlarms;
    private long acceptedMoves;
    private boolean hasBegun;

    /** What spoke against the line at the look that counts. */
    private @Nullable String objection;

    Expectations(BenchSite site) {
        this.site = site;
        site.onDecision = decision -> {
            if (decision.getOutcome() != Outcome.COMMITTED
                    && !decision.getDetail().startsWith(Controls.WOULD_HAVE_COMMITTED)) {
                (decision.hasKey() ? commandRefusals : refusals).merge(decision.getDetail(), 1L, Long::sum);
                return;
            }
            if (decision.hasRule()) {
                firings.merge(decision.getRule(), 1L, Long::sum);
            }
        };
    }

    void forgetDecisions() {
        List.of(firings, refusals, commandRefusals).forEach(Map::clear);
        acceptThePast();
    }

    /** What has happened so far does not count against {@code expect nothing}. */
    void acceptThePast() {
        hasBegun = true;
        acceptedCommitsAndAlarms = site.commitsAndAlarms;
    }

    /** Gives what was so instead, or null if the line is met. */
    @Nullable
    String judge(TestStep.Expect expect) {
        if (!hasBegun) {
            acceptThePast();
        }
        acceptedMoves = site.moves;
        long untilUs = site.clock.nowUs() + expect.time().toNanos() / 1000;
        if (expect.throughout()) {
            watch(expect, untilUs);
        } else {
            await(expect, untilUs);
        }
        acceptThePast();
        return objection;
    }

    /** The rules act first, or a line would pass on the state that they are about to leave. */
    private void await(TestStep.Expect expect, long untilUs) {
        boolean isTimed = !expect.time().isZero();
        // "No alarm within 5m" of something that is absent already can only mean that it stays so.
        if (isTimed && expect.isDenied() && objectionTo(expect) == null) {
            watch(expect, untilUs);
            return;
        }
        site.settle();
        lookUntil(isTimed ? untilUs + GRACE_US : untilUs, expect, true);
    }

    private void watch(TestStep.Expect expect, long untilUs) {
        if (objectionTo(expect) != null) {
            site.settle();
        }
        lookUntil(untilUs, expect, false);
    }

    /** Looks now and after every change, until the line is first met, or first unmet. That look's objection stands. */
    private void lookUntil(long untilUs, TestStep.Expect expect, boolean met) {
        objection = objectionTo(expect);
        Runnable look = () -> {
            if ((objection == null) != met) {
                objection = objectionTo(expect);
            }
        };
        site.onChange = look;
        site.runUntil(untilUs, () -> (objection == null) == met);
        site.onChange = () -> {};
    }

    private @Nullable String objectionTo(TestStep.Expect expect) {
        TestStep.Claim claim = expect.claim();
        boolean isDenied = expect.isDenied();
        if (claim instanceof TestStep.Stands stands) {
            return outputs(stands, isDenied);
        } else if (claim instanceof TestStep.Contains contains) {
            return tuples(contains, isDenied);
        } else if (claim instanceof TestStep.Alarmed alarmed) {
            return alarms(alarmed, isDenied);
        } else if (claim instanceof TestStep.Fired fired) {
            boolean found = finds(firings, rule -> TestNames.isOrIsOf(rule, fired.rule()), isDenied);
            return found != isDenied ? null : found ? "it fired" : "it did not fire";
        } else if (claim instanceof TestStep.Refused refused) {
            return refusal(refused.interlock(), isDenied);
        }
        return site.moves != acceptedMoves
                ? "an output moved"
                : site.commitsAndAlarms != acceptedCommitsAndAlarms ? "a rule fired or an alarm was raised" : null;
    }

    /** A command that was refused must itself fit the line. */
    private @Nullable String refusal(String interlock, boolean isDenied) {
        String named = "interlock " + interlock;
        boolean found = finds(
                interlock.isEmpty() || !commandRefusals.isEmpty() ? commandRefusals : refusals,
                detail -> interlock.isEmpty() || detail.contains(named + " ") || detail.contains(named + ":"),
                isDenied);
        return found != isDenied ? null : found ? "there was one" : "there was no such refusal";
    }

    private @Nullable String outputs(TestStep.Stands claim, boolean isDenied) {
        for (String device : claim.devices()) {
            BenchChassis chassis = site.device(device).chassis;
            Optional<Tuple> output =
                    chassis.position(chassis.indexOf(claim.point())).map(value -> Tuple.point(claim.point(), value));
            if (output.filter(claim.pattern()::fits).isPresent() == isDenied) {
                return device + output.map(tuple -> " is at " + tuple).orElse(" has had no command");
            }
        }
        return null;
    }

    private @Nullable String tuples(TestStep.Contains claim, boolean isDenied) {
        for (String bag : claim.bags()) {
            List<Tuple> fitting = read(bag, claim.pattern()::fits);
            if (fitting.isEmpty() != isDenied) {
                Condition device =
                        Names.isHealth(bag) ? claim.pattern().conditions().get(0) : Condition.ANY;
                List<Tuple> shown = isDenied ? fitting : read(bag, tuple -> device.accepts(tuple.get(0)));
                return (Names.isHealth(bag) ? Names.HEALTH : bag)
                        + (shown.isEmpty()
                                ? " is empty"
                                : " has " + shown.stream().map(Tuple::toString).collect(Collectors.joining(", ")));
            }
        }
        return null;
    }

    private List<Tuple> read(String bag, Predicate<Tuple> fits) {
        return site.building(Names.building(bag)).committed().shardBags().entries(bag).stream()
                .map(Entry::tuple)
                .filter(fits)
                .limit(MOST_SHOWN)
                .toList();
    }

    private @Nullable String alarms(TestStep.Alarmed claim, boolean isDenied) {
        List<Alarm> open = site.alarms();
        List<Alarm> fitting = open.stream()
                .filter(alarm -> claim.kind().isEmpty() || alarm.getKind().equals(claim.kind()))
                .filter(alarm -> claim.subject().isEmpty() || TestNames.isOrIsOf(alarm.getSubject(), claim.subject()))
                .filter(alarm -> alarm.getText().contains(claim.text()))
                .toList();
        if (fitting.isEmpty() == isDenied) {
            return null;
        }
        return open.isEmpty()
                ? "no alarm is open"
                : (isDenied ? fitting : open)
                        .stream()
                                .limit(MOST_SHOWN)
                                .map(TestTimeline::text)
                                .collect(Collectors.joining("; ", "these are open: ", ""));
    }

    /** A line that expects a decision uses it up, so two such lines need two. */
    private static boolean finds(Map<String, Long> counts, Predicate<String> fits, boolean isDenied) {
        Optional<String> found = counts.keySet().stream().filter(fits).findFirst();
        if (found.isPresent() && !isDenied) {
            counts.computeIfPresent(found.get(), (key, count) -> count > 1 ? Long.valueOf(count - 1) : null);
        }
        return found.isPresent();
    }
}
