package org.rouse.device.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.DeviceLog;
import org.rouse.device.Firmware;
import org.rouse.device.Reading;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Frame;
import org.rouse.wire.ValueCodec;

/** Firmware that stands between a board and the real firmware, for one spell of power, and adds their turns to a trace. */
public final class TraceRecorder implements Firmware {
    private final Board board;
    private final ByteWriter trace;
    private final Relay relay = new Relay();
    private @Nullable Firmware firmware;

    public TraceRecorder(Board board, Function<Board, Firmware> load, ByteWriter trace) {
        this.board = board;
        this.trace = trace;
        turn(event(TraceCodes.LOAD), () -> firmware = load.apply(relay));
    }

    @Override
    public void boot() {
        turn(event(TraceCodes.BOOT), firmware()::boot);
    }

    @Override
    public void sampled(Reading reading) {
        turn(BoardCodec.write(event(TraceCodes.SAMPLED), reading), () -> firmware()
                .sampled(reading));
    }

    @Override
    public void received(Frame frame) {
        turn(BoardCodec.write(event(TraceCodes.RECEIVED), frame), () -> firmware()
                .received(frame));
    }

    @Override
    public void wakeCall() {
        turn(event(TraceCodes.WAKE_CALL), firmware()::wakeCall);
    }

    @Override
    public void timer(int timer) {
        turn(event(TraceCodes.TIMER).u8(timer), () -> firmware().timer(timer));
    }

    @Override
    public void sent(Frame frame, boolean left) {
        turn(BoardCodec.write(event(TraceCodes.SENT), frame).u8(left ? 1 : 0), () -> firmware()
                .sent(frame, left));
    }

    @Override
    public void flashWritten() {
        turn(event(TraceCodes.WRITTEN), firmware()::flashWritten);
    }

    @Override
    public void fitnessChanged() {
        turn(event(TraceCodes.FITNESS), firmware()::fitnessChanged);
    }

    private Firmware firmware() {
        return Objects.requireNonNull(firmware);
    }

    private ByteWriter event(int code) {
        return TracedBoard.event(code, board);
    }

    private void turn(ByteWriter event, Runnable work) {
        relay.show(new ByteReader(keep(event)));
        work.run();
        keep(relay.begin(TraceCodes.TURN_ENDS));
    }

    private byte[] keep(ByteWriter record) {
        byte[] bytes = record.toArray();
        if (bytes.length >>> Short.SIZE != 0) {
            throw new IllegalStateException("a trace cannot hold a record of " + bytes.length + " bytes");
        }
        trace.fixed(bytes.length, Short.BYTES).bytes(bytes);
        return bytes;
    }

    /** The board that the firmware sees. It does to the real one what each record says. */
    private final class Relay extends TracedBoard {
        @Override
        ByteWriter begin(int code) {
            return new ByteWriter().u8(code);
        }

        @Override
        void act(ByteWriter act) {
            ByteReader in = new ByteReader(keep(act));
            switch (in.u8()) {
                case TraceCodes.SET_TIMER -> board.setTimer(in.u8(), in.varint());
                case TraceCodes.CANCEL_TIMER -> board.cancelTimer(in.u8());
                case TraceCodes.LISTEN -> board.listen();
                case TraceCodes.SLEEP -> board.sleep();
                case TraceCodes.SEND -> board.send(BoardCodec.frame(in));
                case TraceCodes.GROUPS -> board.setWakeGroups(groups(in));
                case TraceCodes.HEAR -> board.hearWakeCalls(in.u8() == 1);
                case TraceCodes.WRITE -> board.writeFlash(in.natural(), in.sized());
                case TraceCodes.ERASE -> board.eraseFlash(in.natural(), in.u8());
                case TraceCodes.DRIVE -> board.drive(in.natural(), ValueCodec.read(in));
                default -> throw in.malformed("an act is unknown");
            }
        }

        @Override
        byte[] ask(ByteWriter question) {
            ByteReader in = new ByteReader(keep(question));
            ByteWriter out = new ByteWriter();
            switch (in.u8()) {
                case TraceCodes.RANDOM -> out.fixed(board.random(), Long.BYTES);
                case TraceCodes.READ -> out.bytes(board.readFlash(in.natural(), in.natural()));
                case TraceCodes.SENSE -> board.sense(in.natural()).ifPresent(reading -> BoardCodec.write(out, reading));
                case TraceCodes.POSITION ->
                    BoardCodec.writeOptional(out, board.position(in.natural()).orElse(null));
                default -> throw in.malformed("a question is unknown");
            }
            return keep(out);
        }

        @Override
        public DeviceLog log() {
            return board.log();
        }

        private static List<Integer> groups(ByteReader in) {
            List<Integer> groups = new ArrayList<>();
            while (in.hasMore()) {
                groups.add((int) in.fixed(Integer.BYTES));
            }
            return groups;
        }
    }
}
