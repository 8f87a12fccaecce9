package org.rouse.device.trace;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.BoardCondition;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Frame;

/**
 * A board that turns each act and question into a record, and knows only what records have told it. Firmware runs on one
 * even while it is being recorded, so a trace cannot lack anything that the firmware used.
 */
abstract class TracedBoard implements Board {
    private @Nullable Provisioning provisioning;
    private int payloadLimitBytes;
    private int flashPages;
    private long uptimeUs;
    private long nextWindowUs;
    private long extraAwakeUs;
    private BoardCondition fitness = BoardCondition.OK;

    /** Starts the record of an act or a question. */
    abstract ByteWriter begin(int code);

    abstract void act(ByteWriter act);

    abstract byte[] ask(ByteWriter question);

    /** The start of an event's record: what a board shows for the length of the turn. */
    static ByteWriter event(int code, Board board) {
        ByteWriter out = new ByteWriter()
                .u8(code)
                .varint(board.uptimeUs())
                .varint(board.nextWindowUs())
                .varint(board.extraAwakeUs())
                .u8(BoardCodec.code(board.fitness()));
        if (code == TraceCodes.LOAD) {
            out.u8(TraceCodes.VERSION).u8(board.payloadLimitBytes()).varint(board.flashPages());
            BoardCodec.write(out, board.provisioning());
        }
        return out;
    }

    /** Takes in what {@link #event} wrote, and returns the event's code. */
    final int show(ByteReader in) {
        int code = in.u8();
        in.require(code <= TraceCodes.FITNESS, "a turn must begin with an event");
        uptimeUs = in.varint();
        nextWindowUs = in.varint();
        extraAwakeUs = in.varint();
        fitness = BoardCodec.choice(in, BoardCondition.values());
        if (code == TraceCodes.LOAD) {
            in.require(in.u8() == TraceCodes.VERSION, "the trace is of another version");
            payloadLimitBytes = in.u8();
            flashPages = in.natural();
            provisioning = BoardCodec.provisioning(in);
        }
        return code;
    }

    @Override
    public final Provisioning provisioning() {
        return Objects.requireNonNull(provisioning);
    }

    @Override
    public final int payloadLimitBytes() {
        return payloadLimitBytes;
    }

    @Override
    public final int flashPages() {
        return flashPages;
    }

    @Override
    public final long uptimeUs() {
        return uptimeUs;
    }

    @Override
    public final long nextWindowUs() {
        return nextWindowUs;
    }

    @Override
    public final long extraAwakeUs() {
        return extraAwakeUs;
    }

    @Override
    public final BoardCondition fitness() {
        return fitness;
    }

    @Override
    public final boolean isInWindow() {
        throw new UnsupportedOperationException("a trace does not follow windows");
    }

    @Override
    public final void watchWindows(boolean watch) {
        throw new UnsupportedOperationException("a trace does not follow windows");
    }

    @Override
    public final void setTimer(int timer, long atUptimeUs) {
        act(begin(TraceCodes.SET_TIMER).u8(timer).varint(atUptimeUs));
    }

    @Override
    public final void cancelTimer(int timer) {
        act(begin(TraceCodes.CANCEL_TIMER).u8(timer));
    }

    @Override
    public final void listen() {
        act(begin(TraceCodes.LISTEN));
    }

    @Override
    public final void sleep() {
        act(begin(TraceCodes.SLEEP));
    }

    @Override
    public final void send(Frame frame) {
        act(BoardCodec.write(begin(TraceCodes.SEND), frame));
    }

    @Override
    public final void setWakeGroups(List<Integer> groups) {
        ByteWriter out = begin(TraceCodes.GROUPS);
        for (int group : groups) {
            out.fixed(group, Integer.BYTES);
        }
        act(out);
    }

    @Override
    public final void hearWakeCalls(boolean hear) {
        act(begin(TraceCodes.HEAR).u8(hear ? 1 : 0));
    }

    @Override
    public final void writeFlash(int offset, byte[] bytes) {
        act(begin(TraceCodes.WRITE).varint(offset).sized(bytes));
    }

    @Override
    public final void eraseFlash(int page, int slice) {
        act(begin(TraceCodes.ERASE).varint(page).u8(slice));
    }

    @Override
    public final void drive(int point, Value value) {
        act(BoardCodec.write(begin(TraceCodes.DRIVE), point, value));
    }

    @Override
    public final long random() {
        return new ByteReader(ask(begin(TraceCodes.RANDOM))).fixed(Long.BYTES);
    }

    @Override
    public final byte[] readFlash(int offset, int length) {
        return ask(begin(TraceCodes.READ).varint(offset).varint(length));
    }

    @Override
    public final Optional<Reading> sense(int point) {
        ByteReader in = new ByteReader(ask(begin(TraceCodes.SENSE).varint(point)));
        return in.hasMore() ? Optional.of(BoardCodec.reading(in)) : Optional.empty();
    }

    @Override
    public final Optional<Value> position(int point) {
        return Optional.ofNullable(BoardCodec.optional(
                new ByteReader(ask(begin(TraceCodes.POSITION).varint(point)))));
    }
}
