package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.Life;

/** One bag's contents while a history is played forward, oldest first. */
final class ReplayedBag {
    private final BagHistory history;
    private final IndexedBag bag = new IndexedBag();
    private final Map<Long, Life> lives = new HashMap<>();
    private final Map<Life, Long> ids = new HashMap<>();
    /** Far from the ids that a device gives its samples. */
    private long nextId = Long.MAX_VALUE / 2;

    ReplayedBag(BagHistory history) {
        this.history = history;
        history.lives().stream().takeWhile(life -> life.putter() == null).forEach(this::add);
    }

    /** Applies a committed op. Returns the tuples that it removed. */
    List<Tuple> apply(RecordedOp op) {
        if (!op.writes() || op.claim() != null) {
            return List.of();
        }
        Life life = history.life(op);
        if (op.verb() == RecordedOp.Verb.GET) {
            return life == null ? remove(op.id()) : remove(ids.getOrDefault(life, 0L));
        }
        List<Tuple> replaced = clearIfSingle(requireNonNull(op.tuple()));
        if (life != null && !wasTakenFirst(life)) {
            add(life);
        }
        return replaced;
    }

    /** Adds a reading or an event under its own id. Returns the reading that it replaced. */
    List<Tuple> publish(DeviceLine line) {
        Tuple tuple = requireNonNull(line.tuple());
        List<Tuple> replaced = clearIfSingle(tuple);
        bag.remove(line.id());
        bag.add(new Entry(line.id(), tuple));
        return replaced;
    }

    List<Tuple> remove(long id) {
        ids.remove(lives.remove(id));
        Entry entry = bag.remove(id);
        return entry == null ? List.of() : List.of(entry.tuple());
    }

    Iterator<Entry> find(Pattern pattern) {
        return bag.find(pattern);
    }

    Stream<Life> lives(Pattern pattern) {
        return entries(pattern).map(entry -> lives.get(entry.id())).filter(Objects::nonNull);
    }

    /** What a device's point holds. */
    List<Entry> at(String point) {
        return entries(new Pattern(List.of(Condition.equalTo(Value.of(point)), Condition.ANY)))
                .toList();
    }

    /** Two shards' clocks can show a tuple removed just before it was put. */
    private static boolean wasTakenFirst(Life life) {
        return life.remover() != null
                && life.putter() != null
                && life.remover().index() < life.putter().index();
    }

    private Stream<Entry> entries(Pattern pattern) {
        Iterable<Entry> found = () -> bag.find(pattern);
        return StreamSupport.stream(found.spliterator(), false);
    }

    private void add(Life life) {
        if (ids.putIfAbsent(life, nextId) == null) {
            lives.put(nextId, life);
            bag.add(new Entry(nextId++, life.tuple()));
        }
    }

    private List<Tuple> clearIfSingle(Tuple tuple) {
        Point.Role role = history.device() == null ? null : history.device().role(tuple);
        if (role != Point.Role.SENSOR && role != Point.Role.ACTUATOR) {
            return List.of();
        }
        List<Tuple> removed = new ArrayList<>(1);
        at(DeviceHistory.point(tuple)).forEach(entry -> removed.addAll(remove(entry.id())));
        return removed;
    }
}
