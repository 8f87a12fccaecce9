package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Hold;
import org.rouse.rules.Durations;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.LoopTurns;
import org.rouse.rules.matching.Matcher;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A command that a rule would give after an apply, by the bags as they are now. A hold, a latch or an interlock may yet stop it.
 *
 * @param from the present command or the hold that it takes over from, if there is one
 * @param afterMs the rule's {@code when for}
 * @param onlyIf what must become of the rule's proof, if the command depends on one
 */
record OutputMove(
        String rule,
        String device,
        String point,
        @Nullable String from,
        String to,
        long afterMs,
        @Nullable String onlyIf) {
    static List<OutputMove> of(
            Site site, Rule written, Function<String, List<Tuple>> contents, Function<String, List<Hold>> holds) {
        Rule rule = written.runnable();
        List<Tuple> state = rule.isLoop() ? contents.apply(StoreBag.ofLoop(rule)) : List.of();
        for (List<Line> course : rule.courses()) {
            List<Line> lines =
                    Stream.concat(rule.when().stream(), course.stream()).toList();
            if (Matcher.solve(lines, LoopTurns.supplied(rule, state, Value.of(0)), Forecast.bags(contents))
                    instanceof Matcher.Solution solution) {
                return solution.effects().stream()
                        .flatMap(effect -> of(site, rule, effect.eventual(), contents, holds.apply(effect.bag()))
                                .map(move -> move.onlyIf(condition(course, effect))))
                        .toList();
            }
        }
        return List.of();
    }

    private static Stream<OutputMove> of(
            Site site, Rule rule, Effect effect, Function<String, List<Tuple>> contents, List<Hold> holds) {
        SiteDevice device = site.device(effect.bag());
        Entry entry = effect instanceof Effect.Put put
                ? put.entry()
                : effect instanceof Effect.Hold hold ? hold.entry() : null;
        if (device == null || entry == null) {
            return Stream.empty();
        }
        Tuple command = entry.tuple();
        Point point = requireNonNull(device.point(((Value.Text) command.get(0)).text()));
        String base = contents.apply(device.name()).stream()
                .filter(tuple -> tuple.get(0).equals(command.get(0)))
                .map(tuple -> tuple.get(1).toString())
                .findFirst()
                .orElse(null);
        String to = command.size() == 1 ? "released" : command.get(1) + (effect instanceof Effect.Hold ? ", held" : "");
        String from = base;
        Hold top = holds.stream()
                .filter(hold -> hold.point().equals(point.name()) && hold.inForce())
                .findFirst()
                .orElse(null);
        if (top != null) {
            boolean endsIt =
                    rule.priority() == Priority.SAFETY && !top.priority().equalsIgnoreCase(Priority.SAFETY.name());
            if (endsIt || effect instanceof Effect.Hold) {
                from = Tuple.ofPlain(List.of(top.value())).get(0) + ", held,";
            } else if (!to.equals(base)) {
                to += ", beneath a hold";
            }
        }
        return point.role() != Point.Role.ACTUATOR || (to.equals(from) && !point.momentary())
                ? Stream.empty()
                : Stream.of(new OutputMove(
                        rule.name(),
                        device.name(),
                        point.name(),
                        from,
                        to,
                        rule.dwell().toMillis(),
                        null));
    }

    private static @Nullable String condition(List<Line> course, Effect effect) {
        int stage = effect instanceof Effect.Later later ? later.stage() : 0;
        if (Proofs.isWayOut(stage)) {
            return "its proof fails";
        }
        return course.stream().anyMatch(line -> line instanceof Line.Proof && line.stage() <= stage)
                ? "its proof comes"
                : null;
    }

    private OutputMove onlyIf(@Nullable String condition) {
        return new OutputMove(rule, device, point, from, to, afterMs, condition);
    }

    String sentence() {
        return point + " of " + device + (from == null ? "" : " from " + from) + " to " + to + ", by " + rule
                + (afterMs == 0 ? "" : " after " + Durations.print(Duration.ofMillis(afterMs)))
                + (onlyIf == null ? "" : ", if " + onlyIf);
    }
}
