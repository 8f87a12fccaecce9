package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.messages.Protos;
import org.rouse.rules.matching.DeadEnd;
import org.rouse.shard.proto.HeldDeadEnd;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;

/** Gathers the dead ends of searches. Many of one kind in a bag become one that covers them all. */
final class DeadEnds implements Consumer<DeadEnd> {
    private static final int MOST_ALIKE = 8;

    private final Map<Sort, List<Pattern>> patterns = new LinkedHashMap<>(0);

    private record Sort(String bag, DeadEnd.Kind kind, int fields) {}

    static HeldDeadEnd write(DeadEnd end) {
        return HeldDeadEnd.newBuilder()
                .setBag(end.bag())
                .addAllPattern(Protos.data(end.pattern()))
                .setBlocked(end.kind() == DeadEnd.Kind.BLOCKED)
                .build();
    }

    static DeadEnd read(HeldDeadEnd held) {
        return new DeadEnd(
                held.getBag(),
                Protos.pattern(held.getPatternList()),
                held.getBlocked() ? DeadEnd.Kind.BLOCKED : DeadEnd.Kind.RAN_OUT);
    }

    @Override
    public void accept(DeadEnd end) {
        List<Pattern> alike = patterns.computeIfAbsent(
                new Sort(end.bag(), end.kind(), end.pattern().conditions().size()), any -> new ArrayList<>());
        if (alike.stream().noneMatch(known -> covering(known, end.pattern()).equals(known))) {
            alike.add(end.pattern());
        }
        if (alike.size() > MOST_ALIKE) {
            Pattern all = alike.stream().reduce(DeadEnds::covering).orElseThrow();
            alike.clear();
            alike.add(all);
        }
    }

    List<DeadEnd> all() {
        if (patterns.isEmpty()) {
            return List.of();
        }
        List<DeadEnd> all = new ArrayList<>();
        patterns.forEach((sort, alike) -> alike.forEach(each -> all.add(new DeadEnd(sort.bag, each, sort.kind))));
        return all;
    }

    private static Pattern covering(Pattern one, Pattern other) {
        List<Condition> conditions = new ArrayList<>(one.conditions());
        for (int position = 0; position < conditions.size(); position++) {
            if (!conditions.get(position).equals(other.conditions().get(position))) {
                conditions.set(position, Condition.ANY);
            }
        }
        return new Pattern(conditions);
    }
}
