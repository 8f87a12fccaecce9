package org.rouse.verification.history;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Every tuple that the site or a commit put in one bag. Readings and events are in {@link DeviceHistory} instead. */
public final class BagHistory {
    /** One op on this bag, with its commit. */
    public record Use(Commit commit, RecordedOp op) {}

    private final String name;
    private final @Nullable DeviceHistory device;
    private final List<Use> uses = new ArrayList<>();
    private final List<Life> lives = new ArrayList<>();
    private final Map<Long, Life> byId = new HashMap<>();

    BagHistory(String name, List<Tuple> initial, @Nullable DeviceHistory device) {
        this.name = name;
        this.device = device;
        initial.forEach(tuple -> lives.add(new Life(tuple, null, 0)));
    }

    public String name() {
        return name;
    }

    /** Null for a store bag. */
    public @Nullable DeviceHistory device() {
        return device;
    }

    /** In the order of commit, and then of lines. */
    public List<Use> uses() {
        return uses;
    }

    /** The first tuples, and then the others in the order of commit. */
    public List<Life> lives() {
        return lives;
    }

    /** The tuple that an op names, or null if nothing put it. */
    public @Nullable Life life(RecordedOp op) {
        return op.verb() == RecordedOp.Verb.NONE || op.claim() != null ? null : byId.get(op.id());
    }

    /** Whether the op names a reading or an event. */
    public boolean isSensed(RecordedOp op) {
        return device != null && device.senses(op.tuple());
    }

    void index() {
        Map<Tuple, Deque<Life>> unnamed = new HashMap<>();
        lives.forEach(life -> unnamed.computeIfAbsent(life.tuple(), tuple -> new ArrayDeque<>())
                .add(life));
        for (Use use : uses) {
            RecordedOp op = use.op();
            if (op.verb() == RecordedOp.Verb.PUT) {
                Life life = new Life(requireNonNull(op.tuple()), use.commit(), op.number());
                lives.add(life);
                byId.putIfAbsent(op.id(), life);
            }
        }
        if (device != null) {
            device.restores()
                    .forEach(restore -> restore.held().forEach(entry -> nameIfAtRest(entry, restore.number())));
        }
        for (Use use : uses) {
            RecordedOp op = use.op();
            if (op.verb() == RecordedOp.Verb.RD || op.verb() == RecordedOp.Verb.GET) {
                // The site does not say which ids its first tuples get, so each is known by its first mention.
                Deque<Life> equal = unnamed.get(op.tuple());
                Life life = byId.computeIfAbsent(op.id(), id -> equal == null ? null : equal.poll());
                if (life != null && op.verb() == RecordedOp.Verb.GET) {
                    life.remove(use.commit(), op.number());
                }
            }
        }
        if (device != null) {
            replaceCommands(device);
        }
    }

    /** A snapshot has a new tuple in place of a momentary point's command. No commit put it, and the next command replaces it. */
    private void nameIfAtRest(Entry entry, long floor) {
        List<Life> commands = lives.stream()
                .filter(life -> life.putter() != null)
                .filter(life -> entry.tuple().equals(requireNonNull(device).restOf(life.tuple())))
                .sorted(comparingLong(Life::putNumber))
                .toList();
        if (!commands.isEmpty() && commands.get(0).putNumber() < floor) {
            Life rest = new Life(entry.tuple(), null, 0);
            commands.stream()
                    .filter(command -> command.putNumber() >= floor)
                    .forEach(command -> rest.remove(requireNonNull(command.putter()), command.putNumber()));
            byId.putIfAbsent(entry.id(), rest);
        }
    }

    // Part numbers order an actuator's commands even where the clocks of two shards cannot.
    private void replaceCommands(DeviceHistory owner) {
        Map<String, Life> latest = new HashMap<>();
        lives.stream()
                .filter(life -> life.putter() == null && owner.role(life.tuple()) == Point.Role.ACTUATOR)
                .forEach(life -> latest.put(DeviceHistory.point(life.tuple()), life));
        List<Life> commands = lives.stream()
                .filter(life -> life.putter() != null && owner.role(life.tuple()) == Point.Role.ACTUATOR)
                .sorted(comparingLong(Life::putNumber))
                .toList();
        for (Life command : commands) {
            Life replaced = latest.put(DeviceHistory.point(command.tuple()), command);
            if (replaced != null) {
                replaced.remove(requireNonNull(command.putter()), command.putNumber());
            }
        }
    }
}
