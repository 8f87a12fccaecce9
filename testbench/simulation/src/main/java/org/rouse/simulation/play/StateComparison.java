package org.rouse.simulation.play;

import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.state.LoggedPast;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.IndexedBag;

/**
 * Compares two shard states field by field. It goes by reflection and not by their snapshots, so it sees a field that a snapshot or
 * a leader's copy leaves out. A new field is compared unless it is listed here.
 */
final class StateComparison {
    private static final String CACHE = "it is worked out from the rest when it is needed";
    private static final String INDEXES = "each copy indexes its bags for its own searches";
    private static final String COUNT = "a leader only asks whether it has grown in its own term";
    private static final String OBSERVER = "only committed changes are recorded";
    private static final String NEWS = "only the leader that logs the fact reads it";

    /** The fields that may differ, each with its reason. */
    private static final Map<String, String> UNCOMPARED = Map.ofEntries(
            Map.entry("ShardState.roll", CACHE),
            Map.entry("ShardBags.heapBytes", CACHE),
            Map.entry("ShardBags.mostIndexes", INDEXES),
            Map.entry("ShardBags.indexing", INDEXES),
            Map.entry("FollowedBags.heapBytes", CACHE),
            Map.entry("DeviceState.shown", CACHE),
            Map.entry("DeviceState.knowsShown", CACHE),
            Map.entry("ShardBags.gaps", COUNT),
            Map.entry("ShardBags.allGaps", COUNT),
            Map.entry("RaisedAlarms.changes", COUNT),
            Map.entry("OpenConditions.changes", COUNT),
            Map.entry("RaisedAlarms.observer", OBSERVER),
            Map.entry("OpenConditions.observer", OBSERVER),
            Map.entry("DeviceState.skipped", NEWS),
            Map.entry("DeviceState.lastExpired", NEWS),
            Map.entry("DeviceState.heardUs", "each leader listens for itself"));

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = new ArrayList<>();
            for (Class<?> each = type; isOurs(each); each = each.getSuperclass()) {
                Arrays.stream(each.getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
                        .filter(field -> !UNCOMPARED.containsKey(name(field)))
                        .forEach(fields::add);
            }
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    /** The parts of a state point back at it. */
    private final Set<Object> entered = Collections.newSetFromMap(new IdentityHashMap<>());

    private StateComparison() {}

    /** The path to the first field that differs, and its two values. */
    static Optional<String> difference(ShardState one, ShardState other) {
        return Optional.ofNullable(new StateComparison().between(one, other));
    }

    private @Nullable String between(@Nullable Object one, @Nullable Object other) {
        if (one == other) {
            return null;
        }
        if (one instanceof Plan plan && other instanceof Plan otherPlan) {
            return between(plan.source(), otherPlan.source());
        }
        if (one instanceof IndexedBag bag && other instanceof IndexedBag otherBag) {
            return between(bag.copyOfEntries(), otherBag.copyOfEntries());
        }
        if (one instanceof LoggedPast past && other instanceof LoggedPast otherPast) {
            return between(past.whole(), otherPast.whole());
        }
        if (one instanceof Object[] items && other instanceof Object[] others) {
            return betweenSequences(Arrays.asList(items), Arrays.asList(others));
        }
        if (one instanceof Map<?, ?> map && other instanceof Map<?, ?> otherMap) {
            return betweenMaps(map, otherMap);
        }
        if (one instanceof Collection<?> items && other instanceof Collection<?> others && !(one instanceof Set)) {
            return betweenSequences(items, others);
        }
        if (one != null && other != null && one.getClass() == other.getClass() && hasFields(one)) {
            return entered.add(one) ? betweenFields(one, other) : null;
        }
        return one != null && one.equals(other) ? null : ": " + one + " against " + other;
    }

    private @Nullable String betweenMaps(Map<?, ?> one, Map<?, ?> other) {
        if (one.size() != other.size()) {
            return ": the keys " + one.keySet() + " against " + other.keySet();
        }
        for (Map.Entry<?, ?> entry : one.entrySet()) {
            String difference = between(entry.getValue(), other.get(entry.getKey()));
            if (difference != null) {
                return "[" + entry.getKey() + "]" + difference;
            }
        }
        return null;
    }

    private @Nullable String betweenSequences(Collection<?> one, Collection<?> other) {
        if (one.size() != other.size()) {
            return ": " + one + " against " + other;
        }
        Iterator<?> others = other.iterator();
        for (Object item : one) {
            String difference = between(item, others.next());
            if (difference != null) {
                return "[]" + difference;
            }
        }
        return null;
    }

    private @Nullable String betweenFields(Object one, Object other) {
        for (Field field : FIELDS.get(one.getClass())) {
            try {
                String difference = between(field.get(one), field.get(other));
                if (difference != null) {
                    return " " + name(field) + difference;
                }
            } catch (IllegalAccessException e) {
                throw new LinkageError("the field " + name(field) + " cannot be read", e);
            }
        }
        return null;
    }

    private static boolean hasFields(Object value) {
        return isOurs(value.getClass()) && !(value instanceof MessageLite || value instanceof Enum);
    }

    private static boolean isOurs(Class<?> type) {
        return type.getName().startsWith("org.rouse.");
    }

    private static String name(Field field) {
        return field.getDeclaringClass().getSimpleName() + "." + field.getName();
    }
}
