package org.rouse.modbus;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec.Function;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.modbus.ModbusRequest.Answer;
import org.rouse.modbus.ModbusRequest.Declined;
import org.rouse.modbus.ModbusRequest.Done;
import org.rouse.platform.Loop;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;

/** One unit's points as registers, and its exceptions as replies. It finds out which function the unit takes writes by. */
final class ModbusPort implements Port {
    /** With the time between two readings, this keeps a locked one within the 2 s that a vote may be old. */
    private static final long TIMEOUT_US = 1_000_000;

    private static final int MOST_REGISTERS = 125;
    private static final int MOST_BITS = 2_000;
    private static final long BUSY_PAUSE_US = 50_000;
    private static final int BUSY_PAUSES = 10;

    private static final String NO_SAFE_ORDER =
            "it takes one word at a time, and the mix may be out of range; set the point's write_function to 6 to allow that";

    private final ModbusSpec spec;
    private final List<Register> registers;
    /** Where each point that can be read is read. */
    private final Map<Integer, Register> sources = new HashMap<>();

    private final Map<Integer, List<Integer>> lastWords = new HashMap<>();
    private final BridgeQueue.Unit unit;
    private final Loop loop;
    /** The function that each point was last written by. */
    private final Map<Integer, Function> proven = new HashMap<>();
    /** The one to try next, for a point that has never been written. */
    private final Map<Integer, Function> untried = new HashMap<>();
    /** The one that last served a point of one word in each table. */
    private final Map<Table, Function> usual = new HashMap<>();

    private Urgency urgency = Urgency.POLL;

    ModbusPort(ModbusSpec spec, List<Register> registers, BridgeQueue bridge, Loop loop) {
        this.spec = spec;
        this.registers = registers;
        this.loop = loop;
        for (int point = 0; point < registers.size(); point++) {
            Register source = registers.get(point).readBack();
            if (source != null) {
                sources.put(point, source);
            }
        }
        unit = bridge.join(spec, timeoutUs());
    }

    /** Equipment may refuse a request that covers an address which it lacks, so a batch has no gaps. */
    @Override
    public List<List<Integer>> batches(Collection<Integer> points) {
        List<List<Integer>> batches = new ArrayList<>();
        int end = 0;
        for (int point : points.stream()
                .sorted(Comparator.comparing(
                                (Integer each) -> source(each).spec().getTable())
                        .thenComparing(each -> source(each).address()))
                .toList()) {
            Register register = source(point);
            int reaches = register.address() + register.width();
            List<Integer> last = batches.isEmpty() ? null : batches.get(batches.size() - 1);
            if (last != null
                    && register.address() <= end
                    && fits(source(last.get(0)), register, Math.max(end, reaches))) {
                last.add(point);
                end = Math.max(end, reaches);
            } else {
                batches.add(new ArrayList<>(List.of(point)));
                end = reaches;
            }
        }
        return batches;
    }

    @Override
    public void read(List<Integer> batch, Urgency first, Consumer<Reply> then) {
        urgency = first;
        Register start = batch.isEmpty() ? registers.get(0) : source(batch.get(0));
        int end = batch.stream()
                .mapToInt(point -> source(point).address() + source(point).width())
                .max()
                .orElse(start.address() + start.width());
        ask(
                ModbusRequest.read(start.spec().getTable(), start.address(), end - start.address()),
                Long.MAX_VALUE,
                answer -> {
                    if (answer instanceof Done done) {
                        Map<Integer, Value> values = new HashMap<>();
                        for (int point : batch) {
                            int from = source(point).address() - start.address();
                            List<Integer> words = List.copyOf(done.words()
                                    .subList(from, from + source(point).width()));
                            lastWords.put(point, words);
                            Value value = source(point).decode(words);
                            values.put(point, requireNonNullElse(value, Equipment.NOT_A_NUMBER));
                        }
                        then.accept(new Readings(values));
                    } else {
                        // A write-only register may refuse to be read, which still shows that the unit is there.
                        Reply failure = failure(answer);
                        then.accept(batch.isEmpty() && failure instanceof Refused ? new Readings(Map.of()) : failure);
                    }
                });
    }

    /** A unit that lacks a function should say so, and is tried by the other at once. Some refuse it otherwise or ignore it, and get the other next time. */
    @Override
    public void write(int point, Value value, Urgency first, long untilUs, Consumer<Reply> then) {
        urgency = first;
        Register register = registers.get(point);
        List<Integer> words = register.encode(value);
        Function function = functionFor(point);
        if (!canWrite(point, value)) {
            loop.execute(() -> then.accept(new Refused(NO_SAFE_ORDER)));
            return;
        }
        write(point, function, words, 0, untilUs, (answer, taken) -> {
            if (register.spec().getFunction() == Function.EITHER
                    && taken == 0
                    && answer.equals(new Declined(Declined.ILLEGAL_FUNCTION))) {
                if (!maySplit(point, words)) {
                    proven.put(point, Function.SINGLE);
                    then.accept(new Refused(NO_SAFE_ORDER));
                    return;
                }
                write(
                        point,
                        other(function),
                        words,
                        0,
                        untilUs,
                        (second, takenThen) -> then.accept(ended(point, other(function), second, takenThen)));
            } else {
                then.accept(ended(point, function, answer, taken));
            }
        });
    }

    @Override
    public boolean canWrite(int point, Value value) {
        return functionFor(point) != Function.SINGLE
                || maySplit(point, registers.get(point).encode(value));
    }

    @Override
    public void hurry(Urgency raised) {
        if (raised.compareTo(urgency) < 0) {
            urgency = raised;
            unit.hurry(raised);
        }
    }

    @Override
    public long timeoutUs() {
        return spec.getTimeoutMs() == 0 ? TIMEOUT_US : spec.getTimeoutMs() * 1_000L;
    }

    @Override
    public void close() {
        unit.leave();
    }

    /** The equipment acts on each mix of old and new words. One that may be out of range needs the site's leave. */
    private boolean maySplit(int point, List<Integer> words) {
        Register register = registers.get(point);
        List<Integer> before = lastWords.get(point);
        return register.width() == 1
                || register.spec().getFunction() == Function.SINGLE
                || (before != null && register.staysInRange(before, words));
    }

    private Function functionFor(int point) {
        Register register = registers.get(point);
        if (register.spec().getFunction() != Function.EITHER) {
            return register.spec().getFunction();
        }
        Function likely = register.width() > 1
                ? Function.MULTIPLE
                : usual.getOrDefault(register.spec().getTable(), Function.SINGLE);
        return proven.getOrDefault(point, untried.getOrDefault(point, likely));
    }

    /** Function 6 takes a wide value a word at a time, of which {@code index} are done. The last answer comes with how many words were taken before it. */
    private void write(
            int point, Function function, List<Integer> words, int index, long untilUs, ObjIntConsumer<Answer> then) {
        Register register = registers.get(point);
        Table table = register.spec().getTable();
        if (function == Function.MULTIPLE) {
            ask(
                    ModbusRequest.writeMultiple(table, register.address(), words),
                    untilUs,
                    answer -> then.accept(answer, 0));
            return;
        }
        int word = register.writingOrder(lastWords.getOrDefault(point, words), words)
                .get(index);
        ask(ModbusRequest.writeSingle(table, register.address() + word, words.get(word)), untilUs, answer -> {
            if (isAccepted(answer) && index + 1 < words.size()) {
                write(point, function, words, index + 1, loop.nowUs() + timeoutUs(), then);
            } else {
                if (isAccepted(answer)) {
                    lastWords.put(point, words);
                }
                then.accept(answer, index);
            }
        });
    }

    private Reply ended(int point, Function function, Answer answer, int wordsTaken) {
        Register register = registers.get(point);
        if (isAccepted(answer)) {
            proven.put(point, function);
            if (register.width() == 1) {
                usual.put(register.spec().getTable(), function);
            }
            return new Accepted(answer instanceof Declined);
        }
        if (wordsTaken > 0) {
            return answer instanceof Declined declined && !declined.isFromBridge()
                    ? new HalfWritten("it took only part of the value, and then gave " + declined.why())
                    : new Unanswered("only part of the value was written");
        }
        // A wide value is split only for a unit that says it must be, since half of one is a value that nobody
        // commanded.
        if (register.width() == 1 && !(answer instanceof ModbusRequest.Unsent)) {
            untried.put(point, other(function));
        }
        return failure(answer);
    }

    private void ask(ModbusRequest request, long untilUs, Consumer<Answer> then) {
        askWhileBusy(request, untilUs, BUSY_PAUSES, then);
    }

    private void askWhileBusy(ModbusRequest request, long untilUs, int pausesLeft, Consumer<Answer> then) {
        unit.ask(request, urgency, untilUs, answer -> {
            if (isBusy(answer) && (request.reads() > 0 || !isAccepted(answer)) && pausesLeft > 0) {
                loop.after(BUSY_PAUSE_US, () -> askWhileBusy(request, untilUs, pausesLeft - 1, then));
            } else {
                then.accept(answer);
            }
        });
    }

    private boolean fits(Register first, Register next, int end) {
        Table table = first.spec().getTable();
        int most = ModbusRequest.holdsBits(table) ? MOST_BITS : MOST_REGISTERS;
        return next.spec().getTable() == table
                && end - first.address() <= (spec.getLargestRead() == 0 ? most : Math.min(most, spec.getLargestRead()));
    }

    private Register source(int point) {
        return requireNonNull(sources.get(point), "a write-only point is never read");
    }

    private static boolean isAccepted(Answer answer) {
        return answer instanceof Done || answer.equals(new Declined(Declined.STILL_WORKING));
    }

    private static boolean isBusy(Answer answer) {
        return answer instanceof Declined declined
                && (declined.code() == Declined.BUSY || declined.code() == Declined.STILL_WORKING);
    }

    private static Function other(Function function) {
        return function == Function.SINGLE ? Function.MULTIPLE : Function.SINGLE;
    }

    private static Reply failure(Answer answer) {
        if (answer instanceof Declined declined) {
            return declined.isFromBridge()
                    ? new Unanswered(declined.why())
                    : isBusy(declined) ? new Busy(declined.why()) : new Refused(declined.why());
        }
        return answer instanceof ModbusRequest.Lost lost ? new Unanswered(lost.why()) : new NotSent();
    }
}
