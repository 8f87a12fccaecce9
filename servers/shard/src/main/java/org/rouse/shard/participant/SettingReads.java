package org.rouse.shard.participant;

import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Setting;
import org.rouse.rules.matching.DeadEnd;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ClockFacts;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What puts a setting's value into the serial order, though a later transaction writes it than the one that gave the order.
 *
 * <p>Whoever looks at the value has in effect read all the orders. So a branch binds only while the value follows from the orders and
 * nobody is about to change those, and it then holds them as dead ends, which puts any change of them after it.
 */
final class SettingReads {
    private static final int MOST_FIELDS_OF_AN_ORDER = 3;

    private final LeaderContext context;
    private final BagClaims claims;

    /** What each value was last found to follow from. A schedule with many exceptions is dear to work out for each reader. */
    private final Map<String, Grounds> upToDate = new HashMap<>();

    private record Grounds(
            @Nullable Derivation setting,
            List<Entry> entries,
            @Nullable ZonedDateTime time) {}

    SettingReads(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /** The settings among the branch's unbound bags whose value its lines or its failed rounds may look at. */
    List<String> among(Branch branch, List<String> bags) {
        if (context.plan().derivations().isEmpty()) {
            return List.of();
        }
        return bags.stream()
                .filter(bag -> context.plan().derivations().get(bag) instanceof Setting)
                .filter(bag -> branch.request.getFailed().getBagsList().contains(bag)
                        || Lists.any(branch.unbound.lines(), line -> bag.equals(line.bag()) && looksAtAValue(line)))
                .toList();
    }

    /** Whether the setting's own transaction has yet to write the value. Its commit frees the bag's queue. */
    boolean isOutdated(String bag) {
        List<Entry> entries = List.copyOf(context.state().shardBags().entries(bag));
        Grounds grounds = new Grounds(context.plan().derivations().get(bag), entries, time(context));
        if (grounds.equals(upToDate.get(bag))) {
            return false;
        }
        Value value = valueOf(context, bag, entries);
        if (value != null && !Lists.any(entries, entry -> entry.tuple().equals(Tuple.of(value)))) {
            return true;
        }
        if (upToDate.size() > context.plan().derivations().size()) {
            upToDate.clear();
        }
        upToDate.put(bag, grounds);
        return false;
    }

    /** The undecided claims of others that change these settings. */
    List<BagClaim> changers(Branch branch, List<String> settings) {
        return settings.isEmpty()
                ? List.of()
                : settings.stream()
                        .flatMap(bag -> claims.on(bag).stream())
                        .filter(claim -> claim.writes && claim.branch != branch)
                        .toList();
    }

    void holdOrders(Branch branch, String bag) {
        for (int fields = 2; fields <= MOST_FIELDS_OF_AN_ORDER; fields++) {
            Pattern orders = new Pattern(Collections.nCopies(fields, Condition.ANY));
            Stream.of(DeadEnd.Kind.values()).forEach(kind -> claims.hold(branch, new DeadEnd(bag, orders, kind)));
        }
    }

    /** Whether these effects of one transaction on a setting read its value after they have changed what that should be. */
    static boolean readsPastOwnChange(LeaderContext context, String bag, List<Effect> effects) {
        List<Entry> before = context.state().shardBags().entries(bag);
        List<Entry> entries = new ArrayList<>(before);
        for (Effect effect : effects) {
            if (effect instanceof Effect.Put put) {
                entries.add(put.entry());
            } else if (effect instanceof Effect.Take take) {
                entries.remove(take.entry());
            } else if (fieldsSought(effect) == 1
                    && !Objects.equals(valueOf(context, bag, before), valueOf(context, bag, entries))) {
                return true;
            }
        }
        return false;
    }

    private static int fieldsSought(Effect effect) {
        return effect instanceof Effect.Read read
                ? read.entry().tuple().size()
                : effect instanceof Effect.Absent absent
                        ? absent.pattern().conditions().size()
                        : 0;
    }

    /** Only the setting's own transaction may take the value. */
    private static boolean looksAtAValue(Line line) {
        return line instanceof Line.Seek seek && seek.fields().size() == 1 && seek.verb() != Line.Verb.GET;
    }

    private static @Nullable Value valueOf(LeaderContext context, String bag, List<Entry> entries) {
        return context.plan().derivations().get(bag) instanceof Setting setting
                ? setting.valueAt(entries.stream().map(Entry::tuple).toList(), time(context))
                : null;
    }

    private static @Nullable ZonedDateTime time(LeaderContext context) {
        return ClockFacts.shownTime(context.state(), context.loop().wallUs());
    }
}
