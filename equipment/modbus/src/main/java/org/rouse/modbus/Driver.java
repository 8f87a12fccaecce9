package org.rouse.modbus;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.modbus.OwedWrites.Write;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works the bus of one piece of equipment, a request at a time: the next write that is owed, if any, and then a survey.
 *
 * <p>Only what is owed is ever written, and only under a {@link WriteLease} and after a survey has found no override. So a register that someone else changes stays as
 * they left it.
 */
final class Driver {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
    private static final long IDLE_PERIOD_US = 1_000_000;
    private static final long WATCHFUL_PERIOD_US = 250_000;
    private static final long READ_BACK_PERIOD_US = 50_000;
    /** Idle equipment is read once a second, and one request may time out. */
    static final long LONGEST_UNREAD_US = 3_000_000;

    private static final long LONGEST_ANSWER_US = 1_000_000;
    /** The first failure may be an old connection's. */
    private static final int FAILURES_FOR_SILENCE = 2;

    private final String name;
    private final Loop loop;
    private final Bus bus;
    private final List<Register> registers;
    private final RegisterPoll survey;
    /** Of the actuators alone. Null unless it has both those and sensors. */
    private final @Nullable RegisterPoll shortSurvey;

    private final Outputs outputs;
    private final WriteLease lease;
    private final Runnable onRound;
    private final Supplier<Outputs.Open> open;

    private @Nullable String writeRefusal;
    private List<List<Integer>> words = List.of();
    private BoardCondition fitness = BoardCondition.OK;
    private int failures;
    /** Whether the last round read all the actuators. */
    private boolean watched;

    private long watchedUs;
    private long readUs;
    private long answeredUs;
    /** What this round's answers took, up to the limit for each. */
    private long askingUs;

    /** Whether this round's write got no answer. */
    private boolean lostAWrite;

    private boolean endedBlindTime;
    private long roundsBegun;
    private long roundsEnded;
    private long begunUs;
    private boolean hurried;
    private boolean watchful;
    private boolean stopped;
    private Loop.@Nullable Timer timer;

    Driver(
            String name,
            Loop loop,
            Bus bus,
            Equipment equipment,
            Outputs outputs,
            WriteLease lease,
            Supplier<Outputs.Open> open,
            Runnable onRound) {
        this.name = name;
        this.loop = loop;
        this.bus = new PatientBus(bus, loop);
        registers = equipment.registers();
        List<Register> actuators =
                equipment.actuators().stream().map(registers::get).toList();
        survey = new RegisterPoll(registers, registers, this::answered);
        shortSurvey = actuators.isEmpty() || actuators.size() == registers.size()
                ? null
                : new RegisterPoll(registers, actuators, this::answered);
        this.outputs = outputs;
        this.lease = lease;
        this.open = open;
        this.onRound = onRound;
    }

    void drive(int point, Value value) {
        outputs.owe(point, value, hurry());
    }

    /** For a new join. */
    void forget() {
        writeRefusal = null;
        outputs.forgetWhatIsOwed();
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

    /** Whether the last round gave the first whole survey for so long that nobody knows what the sensors showed meanwhile. */
    boolean endedBlindTime() {
        return endedBlindTime;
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
        if (outputs.owes() && !outputs.isOverridden() && lease.permits(open.get())) {
            return nextWrite() != null ? 0 : READ_BACK_PERIOD_US;
        }
        return watchful ? WATCHFUL_PERIOD_US : IDLE_PERIOD_US;
    }

    private void beginRound() {
        if (stopped) {
            return;
        }
        roundsBegun++;
        begunUs = loop.nowUs();
        answeredUs = begunUs;
        askingUs = 0;
        lostAWrite = false;
        hurried = false;
        Write write = nextWrite();
        if (write != null && watched && write.afterRound <= roundsEnded) {
            outputs.begin(write, () -> send(write));
        } else {
            survey();
        }
    }

    /** A refused write needs a lease unless it ends a hold, or a gateway that has lost its equipment could try it for ever. */
    private @Nullable Write nextWrite() {
        boolean needsLeaseToRetry = writeRefusal != null && !outputs.owesOnlyEndsOfHolds();
        boolean watchingIsEnough = !needsLeaseToRetry && open.get() != Outputs.Open.COMMITTED;
        return outputs.next(write -> lease.permits(write.endsHold || watchingIsEnough));
    }

    private void send(Write write) {
        if (write != nextWrite()) {
            survey();
            return;
        }
        Register register = registers.get(write.point);
        boolean wasInDoubt = write.inDoubt;
        write.inDoubt = true;
        write.triedIn = roundsBegun;
        bus.write(register.spec().getTable(), register.address(), register.encode(write.value), reply -> {
            if (reply instanceof Bus.Unanswered) {
                write.unanswered++;
                write.ignored++;
                lostAWrite = true;
                endRound(new RegisterPoll.Result(reply, List.of()), null);
                return;
            }
            write.refused = reply instanceof Bus.Refused;
            if (reply instanceof Bus.Refused refused) {
                write.inDoubt = wasInDoubt;
                writeRefusal =
                        "it refuses " + write.value + " for " + register.spec().getPoint() + ": " + refused.why();
            } else {
                write.sentUs = loop.nowUs();
                writeRefusal = outputs.isRefused() ? writeRefusal : null;
            }
            survey();
        });
    }

    /** A sensor that cannot be read must not keep a hold from ending, or a commit from its outputs. */
    private void survey() {
        survey.take(bus, whole -> {
            if (shortSurvey != null && whole.last() instanceof Bus.Refused refused) {
                shortSurvey.take(bus, actuators -> endRound(actuators, refused));
            } else {
                endRound(whole, null);
            }
        });
    }

    /** If the sensors are {@code unread}, the result has only the actuators. */
    private void endRound(RegisterPoll.Result result, Bus.@Nullable Refused unread) {
        if (stopped) {
            return;
        }
        roundsEnded++;
        boolean afterGap = !watched;
        watched = result.last() instanceof Bus.Done;
        endedBlindTime = watched && unread == null && !words.isEmpty() && isLongAgo(readUs);
        if (result.last() instanceof Bus.Unanswered unanswered) {
            // A write alone that gets no answer is no sign of a restart. The survey that follows will tell.
            if (!lostAWrite) {
                outputs.sendAllAgain();
            }
            if (++failures == FAILURES_FOR_SILENCE) {
                outputs.fellSilent();
                LOG.warn("{} does not answer: {}", name, unanswered.why());
            }
        } else if (result.last() instanceof Bus.Refused refused) {
            failures = 0;
            become(BoardCondition.FAULT, "it refuses to be read: " + refused.why());
        } else {
            failures = 0;
            if (unread == null) {
                words = result.words();
                readUs = loop.nowUs();
            }
            List<Integer> changed = outputs.surveyed(result.words(), loop.nowUs(), afterGap, open.get());
            judge(result.words(), changed, unread);
            lease.surveyed(changed.isEmpty() && !outputs.isOverridden(), isLongAgo(watchedUs));
            watchedUs = loop.nowUs();
        }
        onRound.run();
        schedule();
    }

    /** A slow bus is watched all the same, so the time that this round's answers took does not count. */
    private boolean isLongAgo(long thenUs) {
        return loop.nowUs() - thenUs - askingUs > LONGEST_UNREAD_US;
    }

    private void answered() {
        askingUs += Math.min(loop.nowUs() - answeredUs, LONGEST_ANSWER_US);
        answeredUs = loop.nowUs();
    }

    private void judge(List<List<Integer>> shown, List<Integer> changed, Bus.@Nullable Refused unread) {
        if (!outputs.isRefused() || outputs.isOverridden()) {
            writeRefusal = null;
        }
        if (unread != null) {
            become(BoardCondition.FAULT, "it refuses to be read: " + unread.why());
        } else if (writeRefusal != null) {
            become(BoardCondition.FAULT, writeRefusal);
        } else if (!changed.isEmpty()) {
            int point = changed.get(0);
            Register register = registers.get(point);
            become(
                    BoardCondition.OVERRIDE,
                    register.spec().getPoint() + " is " + register.decode(shown.get(point))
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
