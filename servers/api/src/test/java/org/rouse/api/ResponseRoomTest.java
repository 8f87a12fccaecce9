package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseRoomTest {
    private static final long MIB = 1 << 20;

    private final List<String> happened = new ArrayList<>();
    private long nowMs;
    private final ResponseRoom room = new ResponseRoom(64 * MIB, () -> nowMs * 1_000_000);

    @Test
    void largeAnswersWaitForRoomAndSmallOnesPassThem() {
        ResponseRoom.Lease first = send("first", 20 * MIB);
        reserve("second", 20 * MIB);
        reserve("small", 1_000);
        assertThat(happened).containsExactly("small granted");

        first.release();
        first.release();
        assertThat(happened).containsExactly("small granted", "second granted");
        assertThat(room.usedBytes()).isEqualTo(20 * MIB + 1_000);
    }

    @Test
    void streamsThatNobodyReadsHoldUpNoAnswer() {
        for (int stream = 0; stream < 256; stream++) {
            room.send(ResponseRoom.Use.STREAM, 200_000, null, () -> {});
        }
        reserve("small", 1_000);
        reserve("large", 15 * MIB);

        assertThat(happened).containsExactly("small granted", "large granted");
    }

    @Test
    void aStalledReaderIsCutOffSoonOnlyIfOthersWaitAndOneThatReadsIsNot() {
        send("stalled", 15 * MIB);
        ResponseRoom.Lease reading = send("reading", 15 * MIB);
        pass(10_000);
        assertThat(happened).isEmpty();

        reserve("next", 15 * MIB);
        reading.moved();
        pass(100);
        assertThat(happened).containsExactly("stalled cut off");
    }

    @Test
    void noReaderHoldsRoomForEverAndNoWaiterWaitsForEver() {
        reserve("gathering", 30 * MIB);
        reserve("late", 30 * MIB);
        send("stalled", 1_000);
        pass(5_000);
        pass(25_000);

        assertThat(happened).containsExactly("gathering granted", "late refused", "stalled cut off");
    }

    private void pass(long ms) {
        nowMs += ms;
        room.sweep();
    }

    private ResponseRoom.Lease send(String name, long bytes) {
        return room.send(ResponseRoom.Use.ANSWER, bytes, null, () -> happened.add(name + " cut off"));
    }

    private void reserve(String name, long bytes) {
        room.reserve(
                ResponseRoom.Use.ANSWER,
                bytes,
                lease -> happened.add(name + " granted"),
                () -> happened.add(name + " refused"));
    }
}
