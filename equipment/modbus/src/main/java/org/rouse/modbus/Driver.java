package org.rouse.modbus;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works the bus of one piece of equipment, a request at a time: the oldest write that is owed, if any, and then a survey.
 *
 * <pre>
 * owed --accepted--> written --a survey shows it--> confirmed
 * written --a request goes unanswered--> owed, since the equipment may have restarted
 * written --surveys show something else for 2 s--> unconfirmed --a survey shows it--> confirmed
 * </pre>
 *
 * Only what is owed is ever written. So a register that someone else changes stays as they left it, and is an override.
 */
final class Driver {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
    private static final long IDLE_PERIOD_US = 1_000_000;
    private static final long WATCHFUL_PERIOD_US = 250_000;
    private static final long READ_BACK_PERIOD_US = 50_000;
    /** A controller may show a write only after its next scan. */
    private static final long READ_BACK_PATIENCE_US = 2_000_000;
    /** The first failure may be an old connection's. */
    private static final int FAILURES_FOR_SILENCE = 2;

    private static final long NOT_WRITTEN = Long.MAX_VALUE;

    private final String name;
    private final Loop loop;
    private final Bus bus;
    private final List<Register> registers;
    private final RegisterPoll survey;
    private final Outputs outputs;
    private final Runnable onRound;
    private final ArrayDeque<Write> owed = new ArrayDeque<>();

    private long writtenUs = NOT_WRITTEN;
    private @Nullable String writeRefusal;
    private List<List<Integer>> words = List.of();
    private BoardCondition fitness = BoardCondition.OK;
    private int failures;
    private long roundsBegun;
    private long roundsEnded;
    private long begunUs;
    private boolean hurried;
    private boolean watchful;
    private boolean stopped;
    private Loop.@Nullable Timer timer;

    private record Write(int point, Value value) {}

    Driver(String name, Loop loop, Bus bus, List<Register> registers, Outputs outputs, Runnable onRound) {
        this.name = name;
        this.loop = loop;
        this.bus = bus;
        this.registers = registers;
        this.survey = new RegisterPoll(registers);
        this.outputs = outputs;
        this.onRound = onRound;
    }

    void drive(int point, Value value) {
        owed.add(new Write(point, value));
        hurry();
    }

    /** Where the output stands as far as the commits go, which an override does not change. */
    Optional<Value> position(int point) {
        return owed.stream()
                .filter(write -> write.point == point)
                .reduce((earlier, later) -> later)
                .map(Write::value)
                .or(() -> outputs.at(point));
    }

    /** For a new start, in which every output is written afresh. */
    void forget() {
        owed.clear();
        writtenUs = NOT_WRITTEN;
        writeRefusal = null;
        outputs.clear();
    }

    /** Begins a round as soon as the bus is free, and gives its number. */
    long hurry() {
        hurried = true;
        schedule();
        return roundsBegun + 1;
    }

    /** While something is locked, the equipment is read more often. */
    void setWatchful(boolean now) {
        if (watchful != now) {
            watchful = now;
            schedule();
        }
    }

    void stop() {
        stopped = true;
        bus.close();
    }

    long roundsEnded() {
        return roundsEnded;
    }

    boolean answers() {
        return roundsEnded > 0 && failures == 0;
    }

    boolean isSilent() {
        return failures >= FAILURES_FOR_SILENCE;
    }

    boolean owesWrites() {
        return !owed.isEmpty();
    }

    /** Every write so far has been read back. */
    boolean isSettled() {
        return owed.isEmpty() && outputs.areConfirmed();
    }

    BoardCondition fitness() {
        return fitness;
    }

    /** Of the last survey that was answered, if there has been one. */
    Optional<List<Integer>> words(int point) {
        return words.isEmpty() ? Optional.empty() : Optional.of(words.get(point));
    }

    private void schedule() {
        if (stopped || roundsBegun > roundsEnded) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        timer = loop.after(hurried ? 0 : Math.max(0, begunUs + periodUs() - loop.nowUs()), this::beginRound);
    }

    private long periodUs() {
        if (failures > 0 || writeRefusal != null || fitness == BoardCondition.FAULT) {
            return failures == 1 ? 0 : WATCHFUL_PERIOD_US * 2;
        }
        if (!owed.isEmpty()) {
            return writtenUs == NOT_WRITTEN ? 0 : READ_BACK_PERIOD_US;
        }
        return watchful ? WATCHFUL_PERIOD_US : IDLE_PERIOD_US;
    }

    private void beginRound() {
        if (stopped) {
            return;
        }
        roundsBegun++;
        begunUs = loop.nowUs();
        hurried = false;
        Write write = owed.peek();
        if (write == null || writtenUs != NOT_WRITTEN) {
            survey.take(bus, this::endRound);
            return;
        }
        Register register = registers.get(write.point);
        bus.write(register.spec().getTable(), register.address(), register.encode(write.value), reply -> {
            if (reply instanceof Bus.Unanswered) {
                endRound(new RegisterPoll.Result(reply, List.of()));
            } else if (!stopped) {
                noteWrite(write, reply);
                survey.take(bus, this::endRound);
            }
        });
    }

    private void noteWrite(Write write, Bus.Reply reply) {
        if (write.equals(owed.peek())) {
            writeRefusal = reply instanceof Bus.Refused refused
                    ? "it refuses " + write.value + " for "
                            + registers.get(write.point).spec().getPoint() + ": " + refused.why()
                    : null;
            writtenUs = writeRefusal == null ? loop.nowUs() : NOT_WRITTEN;
        }
    }

    private void endRound(RegisterPoll.Result result) {
        if (stopped) {
            return;
        }
        roundsEnded++;
        if (result.last() instanceof Bus.Unanswered unanswered) {
            writtenUs = NOT_WRITTEN;
            if (++failures == FAILURES_FOR_SILENCE) {
                LOG.warn("{} does not answer: {}", name, unanswered.why());
            }
        } else if (result.last() instanceof Bus.Refused refused) {
            failures = 0;
            become(BoardCondition.FAULT, "it refuses to be read: " + refused.why());
        } else {
            failures = 0;
            words = result.words();
            readBack();
            judge();
        }
        onRound.run();
        schedule();
    }

    private void readBack() {
        Write write = owed.peek();
        if (write == null || writtenUs == NOT_WRITTEN) {
            return;
        }
        boolean shown = registers.get(write.point).shows(words.get(write.point), write.value);
        if (shown || loop.nowUs() - writtenUs >= READ_BACK_PATIENCE_US) {
            owed.remove();
            writtenUs = NOT_WRITTEN;
            outputs.set(write.point, write.value, shown);
        }
    }

    private void judge() {
        Optional<Integer> changed = outputs.compare(words).stream()
                .filter(point -> owed.stream().noneMatch(write -> write.point == point))
                .findFirst();
        if (writeRefusal != null) {
            become(BoardCondition.FAULT, writeRefusal);
        } else if (changed.isPresent()) {
            int point = changed.get();
            Register register = registers.get(point);
            become(
                    BoardCondition.OVERRIDE,
                    register.spec().getPoint() + " is " + register.decode(words.get(point))
                            + ", and was last commanded to " + outputs.at(point).orElseThrow());
        } else {
            become(BoardCondition.OK, "it holds what it was commanded");
        }
    }

    private void become(BoardCondition now, String why) {
        if (fitness != now) {
            fitness = now;
            LOG.warn("{} is {}: {}", name, now, why);
        }
    }
}
