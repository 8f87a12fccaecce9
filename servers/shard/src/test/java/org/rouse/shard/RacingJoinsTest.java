package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.RuleText;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Random joins and rules with {@code else} overlap. Played one by one in the order of their commits, each must choose as it did. */
class RacingJoinsTest {
    private static final int SEEDS = 150;
    private static final List<String> BAGS = List.of("a/store", "a/tokens", "b/store", "b/tokens");

    @Test
    void eachCommitChoseTheOldestTuplesThatItsTurnAllowed() {
        int joins = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            joins += play(seed, random, "rd " + bag(random) + " (?x > 0); rd " + bag(random) + " (?y > 0)");
        }
        assertThat(joins).isGreaterThan(5 * SEEDS);
    }

    @Test
    void anElseWhoseGuardNamesABagAgainChoseTheOldestTuplesThatItsTurnAllowed() {
        int joins = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            String bag = bag(random);
            String other = seek(random) + " (?y > 0)";
            String below =
                    switch (random.nextInt(4)) {
                        case 0 -> "none " + bag + " (?x); " + other;
                        case 1 -> other + "; none " + bag + " (?y)";
                        case 2 -> other + "; get " + bag + " (> 0)";
                        default -> "rd " + bag + " (?y > 0)";
                    };
            joins += play(seed, random, "get " + bag + " (?x > 0); " + below);
        }
        assertThat(joins).isGreaterThan(5 * SEEDS);
    }

    private static int play(int seed, SplittableRandom random, String seeks) {
        String guard = seeks + "; if ?x > ?y + 1";
        TestCampus campus = new TestCampus("rule r; when; get a/reader (\"v\", _); do; " + guard
                + "; put a/fan (\"v\", 1); else; put a/count (?x, ?y); put a/lamp (\"v\", 1); end");
        campus.betweenShardsUs = random.nextBoolean() ? 300 : 4_000;
        Map<String, String> sent = new HashMap<>();
        for (int index = 0; index < 60; index++) {
            String lines = index < 6 || random.nextInt(5) < 2 ? put(random) : join(random);
            sent.put("k" + index, lines);
            campus.submit("k" + index, lines, random.nextInt(8) == 0 ? Urgency.SAFETY : Urgency.NORMAL);
            if (random.nextInt(6) == 0) {
                campus.gateway("a").sample("a/reader", index);
            }
            campus.clock.advance(random.nextLong(15_000));
        }
        campus.pass(1_500);

        Map<String, List<Entry>> stores = new HashMap<>();
        BAGS.forEach(bag -> stores.put(bag, new ArrayList<>()));
        Bags bags = (bag, pattern) -> stores.getOrDefault(bag, List.of()).stream()
                .filter(entry -> pattern.fits(entry.tuple()))
                .iterator();
        int joins = 0;
        for (Decision decision : campus.decisions) {
            if (decision.getOutcome() != COMMITTED) {
                continue;
            }
            String lines = sent.getOrDefault(decision.getKey(), guard);
            Matcher.Result result = Matcher.solve(RuleText.parseLines(lines), Map.of(), bags);
            List<Op> ops = decision.getOpsList().stream()
                    .filter(op -> BAGS.contains(op.getBag()) && op.hasEntry())
                    .toList();
            boolean isElse = !decision.getRule().isEmpty()
                    && decision.getOpsList().stream().anyMatch(op -> op.getBag().equals("a/lamp"));
            assertThat(chosen(result))
                    .as("seed %d: %s", seed, lines)
                    .isEqualTo(
                            isElse
                                    ? List.of()
                                    : ops.stream().map(RacingJoinsTest::text).toList());
            if (isElse) {
                assertThat(valuesOf(Matcher.solve(RuleText.parseLines(seeks), Map.of(), bags)))
                        .as("seed %d: the else after %s", seed, seeks)
                        .isEqualTo(decision.getOpsList().stream()
                                .filter(op -> op.getBag().equals("a/count"))
                                .flatMap(op -> Protos.tuple(op.getEntry().getTuple()).fields().stream())
                                .toList());
            }
            ops.forEach(op -> apply(op, stores.getOrDefault(op.getBag(), List.of())));
            joins += lines.contains("?x") ? 1 : 0;
        }
        return joins;
    }

    private static List<Value> valuesOf(Matcher.Result result) {
        return result instanceof Matcher.Solution solution
                ? List.copyOf(solution.bindings().values())
                : List.of();
    }

    private static List<String> chosen(Matcher.Result result) {
        List<String> chosen = new ArrayList<>();
        for (Effect effect : result instanceof Matcher.Solution solution ? solution.effects() : List.<Effect>of()) {
            Entry entry = effect instanceof Effect.Read read
                    ? read.entry()
                    : effect instanceof Effect.Take take
                            ? take.entry()
                            : effect instanceof Effect.Put put ? put.entry() : null;
            if (entry != null && BAGS.contains(effect.bag())) {
                chosen.add(effect.bag() + entry.tuple());
            }
        }
        return chosen;
    }

    private static String text(Op op) {
        return op.getBag() + Protos.tuple(op.getEntry().getTuple());
    }

    private static void apply(Op op, List<Entry> bag) {
        if (op.getVerb() == Verb.PUT) {
            bag.add(Protos.entry(op.getEntry()));
        } else if (op.getVerb() == Verb.GET) {
            bag.remove(Protos.entry(op.getEntry()));
        }
    }

    private static String join(SplittableRandom random) {
        String second =
                switch (random.nextInt(4)) {
                    case 0 -> "none " + bag(random) + " (?x)";
                    case 1 -> seek(random) + " (?y > 0); if ?y > ?x";
                    case 2 -> seek(random) + " (?y > 0); if ?y < ?x; " + seek(random) + " (?y)";
                    default -> seek(random) + " (?x)";
                };
        return seek(random) + " (?x > 0); " + second
                + (random.nextBoolean() ? "; " + put(random) : "")
                + (random.nextBoolean() ? "; put " + (random.nextBoolean() ? "a" : "b") + "/fan (\"v\", 1)" : "");
    }

    private static String seek(SplittableRandom random) {
        return (random.nextBoolean() ? "get " : "rd ") + bag(random);
    }

    private static String put(SplittableRandom random) {
        return "put " + bag(random) + " (" + random.nextInt(1, 6) + ")";
    }

    private static String bag(SplittableRandom random) {
        return BAGS.get(random.nextInt(BAGS.size()));
    }
}
