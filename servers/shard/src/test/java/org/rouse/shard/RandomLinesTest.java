package org.rouse.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.shard.PlainInterpreter.World;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Plays random valid lines, over two buildings and with few names for their variables, against {@link PlainInterpreter}. */
class RandomLinesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 1_000);
    private static final List<String> STORES = List.of("a/store", "a/count", "b/store");
    private static final List<String> LAMPS = List.of("a/lamp", "b/lamp");
    private static final List<String> NAMES = List.of("?x", "?y", "?z");

    private SplittableRandom random = new SplittableRandom(0);
    private List<String> bound = new ArrayList<>();

    @Test
    void aClientsLinesDoWhatThePlainReadingSays() {
        for (int seed = 0; seed < SEEDS; seed++) {
            begin(seed);
            String lines = "put a/tokens (0)\n" + body();
            // As a rule's, they keep the names that were written.
            List<Line> written = RuleText.parseRule("rule r\nwhen\nrd a/tokens (_)\ndo\n" + lines + "end")
                    .actions();
            TestCampus campus = new TestCampus();
            World start = fill(campus, Map.of());
            campus.submit(lines);

            compare(seed, lines, campus, start, PlainInterpreter.run(written, start));
        }
    }

    @Test
    void linesThatDivideAbortJustWhereThePlainReadingMeetsAZero() {
        for (int seed = 0; seed < SEEDS; seed++) {
            begin(seed);
            StringBuilder lines = new StringBuilder("put a/tokens (0)\n");
            for (int left = 3 + random.nextInt(4); left > 0; left--) {
                lines.append(
                        switch (bound.isEmpty() ? 4 : random.nextInt(6)) {
                            case 0 -> test();
                            case 1 -> "if 2 / " + any(bound) + " > 1\n";
                            case 2 -> "put " + any(LAMPS) + " (\"v\", 2 / " + any(bound) + ")\n";
                            case 3 -> "put " + any(STORES) + " (2 / " + any(bound) + ", 0)\n";
                            default -> seek(any(List.of("rd", "get")));
                        });
            }
            List<Line> written = RuleText.parseRule("rule r\nwhen\nrd a/tokens (_)\ndo\n" + lines + "end")
                    .actions();
            TestCampus campus = new TestCampus();
            World start = fill(campus, Map.of());
            campus.submit(lines.toString());

            compare(seed, lines.toString(), campus, start, PlainInterpreter.first(written, start));
        }
    }

    @Test
    void aRuleWithElseDoesWhatThePlainReadingSays() {
        for (int seed = 0; seed < SEEDS; seed++) {
            begin(seed);
            bound.add("?x");
            StringBuilder text = new StringBuilder("rule r\nwhen\nget a/reader (\"v\", ?x)\n");
            text.append("none a/tokens (" + any(NAMES) + ", 9)\ndo\n");
            List<String> seenByElse = List.of();
            for (int tests = 1 + random.nextInt(2); tests > 0; tests--) {
                for (int seeks = random.nextInt(3); seeks > 0; seeks--) {
                    text.append(seek(any(List.of("rd", "rd", "get", "get", "none"))));
                }
                seenByElse = seenByElse.isEmpty() ? List.copyOf(bound) : seenByElse;
                text.append(test());
            }
            text.append(body().replaceAll("(?m)^if .*\n", ""));
            bound = new ArrayList<>(seenByElse);
            text.append("else\n").append(body()).append("end");
            Rule rule = RuleText.parseRule(text.toString());
            TestCampus campus = new TestCampus(text.toString());
            World start = fill(campus, Map.of("x", Value.of(1)));
            campus.gateway("a").sample("a/reader", 1);

            compare(
                    seed,
                    text.toString(),
                    campus,
                    start,
                    PlainInterpreter.fire(rule.actions(), requireNonNull(rule.otherwise()), start));
        }
    }

    private void begin(int seed) {
        random = new SplittableRandom(seed);
        bound = new ArrayList<>();
    }

    private World fill(TestCampus campus, Map<String, Value> values) {
        Map<String, List<Tuple>> bags = new TreeMap<>(Map.of("a/tokens", List.of()));
        StringBuilder lines = new StringBuilder("get a/count (_, _)\n");
        for (String bag : STORES) {
            List<Tuple> tuples = new ArrayList<>();
            for (int left = random.nextInt(5); left > 0; left--) {
                tuples.add(Tuple.of(Value.of(random.nextInt(3)), Value.of(random.nextInt(3))));
                lines.append("put " + bag + " " + tuples.get(tuples.size() - 1) + "\n");
            }
            bags.put(bag, tuples);
        }
        for (String lamp : LAMPS) {
            bags.put(lamp, List.of(Tuple.point("v", Value.of(0))));
            campus.gateway(Names.building(lamp))
                    .send(
                            lamp,
                            GatewayItem.newBuilder()
                                    .setSample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.BOOT)));
        }
        campus.submit(lines.toString());
        campus.pass(100);
        return new World(bags, values);
    }

    private static void compare(int seed, String text, TestCampus campus, World start, List<World> ways) {
        campus.pass(3_000);
        List<String> compared = new ArrayList<>(STORES);
        compared.addAll(LAMPS);
        List<String> got =
                compared.stream().map(bag -> campus.tuples(bag).toString()).toList();
        List<List<String>> allowed = (ways.isEmpty() ? List.of(start) : ways)
                .stream()
                        .map(way -> compared.stream()
                                .map(bag -> way.bag(bag).toString())
                                .toList())
                        .toList();

        assertThat(got).as("seed %d, from %s:%n%s", seed, start.bags(), text).isIn(allowed);
    }

    private String body() {
        StringBuilder lines = new StringBuilder();
        for (int left = random.nextInt(5); left > 0; left--) {
            lines.append(
                    switch (random.nextInt(6)) {
                        case 0 -> test();
                        case 1 -> put();
                        default -> seek(any(List.of("rd", "get", "none", "drop")));
                    });
        }
        lines.append(put());
        return random.nextInt(4) == 0 ? lines + "then\n" + put() : lines.toString();
    }

    private String seek(String verb) {
        boolean onLamp = !verb.equals("get") && !verb.equals("drop") && random.nextInt(5) == 0;
        String pattern = "(" + (onLamp ? "\"v\"" : field()) + ", " + field() + ")";
        if (verb.equals("rd") || verb.equals("get")) {
            NAMES.stream().filter(pattern::contains).forEach(bound::add);
        }
        return verb + " " + any(onLamp ? LAMPS : STORES) + " " + pattern + "\n";
    }

    private String field() {
        return switch (random.nextInt(8)) {
            case 0 -> "_";
            case 1 -> Integer.toString(random.nextInt(3));
            case 2 -> any(NAMES) + any(List.of(" > 0", " = 1", " < 2"));
            default -> any(NAMES);
        };
    }

    private String put() {
        return random.nextInt(3) == 0
                ? "put " + any(LAMPS) + " (\"v\", " + value() + " + 1)\n"
                : "put " + any(STORES) + " (" + value() + ", " + value() + ")\n";
    }

    private String test() {
        return "if " + value() + any(List.of(" < ", " >= ", " != ", " = ")) + value() + "\n";
    }

    private String value() {
        return bound.isEmpty() || random.nextInt(4) == 0 ? Integer.toString(random.nextInt(3)) : any(bound);
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
