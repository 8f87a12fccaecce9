package org.rouse.device.trace;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DeviceLog;
import org.rouse.device.Firmware;
import org.rouse.device.Reading;
import org.rouse.device.firmware.VotingFirmware;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Frame;

/** Gives the firmware a trace's events and answers, and demands the trace's acts and questions of it. */
public final class TracePlayer extends TracedBoard {
    private final Deck deck;
    private final ByteWriter out = new ByteWriter();
    private @Nullable Firmware firmware;
    private int turns;
    private int codes;

    /** Where the records come from. It is told when the firmware's own code runs, so that it can measure that. */
    public interface Deck {
        /** Null at the end of the trace. */
        byte @Nullable [] next();

        default void firmwareRuns() {}

        default void firmwarePauses() {}

        /** Each of the turn's acts and questions has set the bit of its code in {@code codes}. */
        default void turnEnded(int event, int codes) {}
    }

    public TracePlayer(Deck deck) {
        this.deck = deck;
    }

    /**
     * Plays the next turn, or returns false at the end of the trace.
     *
     * @throws IllegalStateException at the first record that differs
     */
    public boolean playTurn() {
        byte[] record = deck.next();
        if (record == null) {
            return false;
        }
        codes = 0;
        ByteReader in = new ByteReader(record);
        int event = show(in);
        turns = event == TraceCodes.LOAD ? 1 : turns + 1;
        if (event == TraceCodes.LOAD) {
            deck.firmwareRuns();
            firmware = new VotingFirmware(this);
        } else if (firmware == null) {
            throw in.malformed("a trace must begin with a load");
        } else {
            deliver(firmware, event, in);
        }
        expect(begin(TraceCodes.TURN_ENDS));
        deck.turnEnded(event, codes);
        return true;
    }

    private void deliver(Firmware to, int event, ByteReader in) {
        Frame frame = event == TraceCodes.RECEIVED || event == TraceCodes.SENT ? BoardCodec.frame(in) : null;
        Reading reading = event == TraceCodes.SAMPLED ? BoardCodec.reading(in) : null;
        int last = in.hasMore() ? in.u8() : 0;
        deck.firmwareRuns();
        if (reading != null) {
            to.sampled(reading);
        } else if (frame != null && event == TraceCodes.RECEIVED) {
            to.received(frame);
        } else if (frame != null) {
            to.sent(frame, last == 1);
        } else {
            switch (event) {
                case TraceCodes.BOOT -> to.boot();
                case TraceCodes.WAKE_CALL -> to.wakeCall();
                case TraceCodes.TIMER -> to.timer(last);
                case TraceCodes.WRITTEN -> to.flashWritten();
                default -> to.fitnessChanged();
            }
        }
    }

    @Override
    ByteWriter begin(int code) {
        deck.firmwarePauses();
        codes |= 1 << code;
        out.truncate(0);
        return out.u8(code);
    }

    @Override
    void act(ByteWriter act) {
        expect(act);
        deck.firmwareRuns();
    }

    @Override
    byte[] ask(ByteWriter question) {
        expect(question);
        byte[] answer = deck.next();
        if (answer == null) {
            throw new IllegalStateException("the trace ends before an answer, in turn " + turns);
        }
        deck.firmwareRuns();
        return answer;
    }

    @Override
    public DeviceLog log() {
        return DeviceLog.NONE;
    }

    private void expect(ByteWriter made) {
        byte[] expected = deck.next();
        byte[] actual = made.toArray();
        if (!Arrays.equals(expected, actual)) {
            throw new IllegalStateException("turn " + turns + " of this spell of power differs, at " + uptimeUs()
                    + " us: the trace has " + (expected == null ? "no more" : hex(expected))
                    + ", and the firmware made " + hex(actual));
        }
    }

    private static String hex(byte[] bytes) {
        StringBuilder text = new StringBuilder();
        for (byte next : bytes) {
            text.append(Character.forDigit(next >> 4 & 15, 16)).append(Character.forDigit(next & 15, 16));
        }
        return text.toString();
    }
}
