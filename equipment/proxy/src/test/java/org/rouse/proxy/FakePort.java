package org.rouse.proxy;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;

/** The drive of a {@link WiredRig}, which has its settings. It speaks no protocol. */
final class FakePort implements Port {
    private static final long ONE_WAY_US = 5_000;

    private final WiredRig rig;
    private final Loop loop;
    private boolean closed;

    /** Whole numbers up to a most. Two of 50 or more that differ by one count as rounding. */
    record WholeNumbers(int max) implements ReadbackCheck {
        @Override
        public Value clamp(Value value) {
            return Value.of(Math.min(max, number(value)));
        }

        @Override
        public boolean shows(Value reading, Value command) {
            return reading.equals(command);
        }

        @Override
        public boolean mayBeRounded(Value reading, Value command, boolean moved) {
            return number(command) >= 50 && Math.abs(number(reading) - number(command)) == 1;
        }

        @Override
        public Optional<Count> count(Value reading) {
            return Optional.of(new Count(number(reading), 65_536));
        }
    }

    FakePort(WiredRig rig, Loop loop) {
        this.rig = rig;
        this.loop = loop;
    }

    @Override
    public List<List<Integer>> batches(Collection<Integer> points) {
        return rig.isScattered ? points.stream().map(List::of).toList() : List.of(List.copyOf(points));
    }

    @Override
    public void read(List<Integer> batch, Urgency urgency, Consumer<Reply> then) {
        serve(then, () -> {
            if (rig.probeIsBroken && batch.contains(WiredRig.PROBE)) {
                return new Refused("broken");
            }
            TreeMap<Integer, Value> values = new TreeMap<>();
            batch.forEach(point -> values.put(point, rig.reading(point)));
            return new Readings(values);
        });
    }

    @Override
    public void write(int point, Value value, Urgency urgency, long untilUs, Consumer<Reply> then) {
        rig.urgencies.add(urgency);
        if (loop.nowUs() + rig.writesWaitUs >= untilUs) {
            loop.after(rig.writesWaitUs, () -> then.accept(new NotSent()));
            return;
        }
        loop.after(
                rig.writesWaitUs,
                () -> serve(then, () -> {
                    if (rig.refusesWrites
                            || (rig.fixedWhileRunning && point == WiredRig.SPEED && rig.registers[WiredRig.RUN] != 0)) {
                        return new Refused("not now");
                    }
                    if (rig.losesWrites || point == rig.deafAt) {
                        return new Unanswered("timed out");
                    }
                    rig.writes.add(WiredRig.nameOf(point) + " " + value);
                    rig.registers[point] = Math.min(rig.ceiling, number(value));
                    rig.afterWrite.run();
                    return rig.storesSlowly ? new Unanswered("timed out") : new Accepted(false);
                }));
    }

    @Override
    public void hurry(Urgency urgency) {}

    @Override
    public long timeoutUs() {
        return 1_000_000;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void serve(Consumer<Reply> then, Supplier<Reply> work) {
        rig.requests++;
        loop.after(ONE_WAY_US, () -> {
            Reply reply = rig.answers ? work.get() : new Unanswered("timed out");
            loop.after(reply instanceof Unanswered ? timeoutUs() : ONE_WAY_US, () -> {
                if (!closed) {
                    then.accept(reply);
                }
            });
        });
    }

    private static int number(Value value) {
        return ((Value.Decimal) value).number().intValueExact();
    }
}
