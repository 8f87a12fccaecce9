package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.shard.proto.Decided;

class KeyBookTest {
    private static final long MINUTE_US = 60_000_000;

    @Test
    void answersSurviveASnapshotAndAreKeptForTenMinutes() {
        KeyBook book = new KeyBook();
        for (int minute = 0; minute <= 30; minute++) {
            for (int index = 0; index < 3_000; index++) {
                book.add(answer(minute + "-" + index), minute * MINUTE_US);
            }
            book.forgetOld(minute * MINUTE_US);
            book = minute % 7 == 0 ? KeyBook.restore(book.pages()) : book;
        }

        for (int minute = 20; minute <= 30; minute++) {
            for (int index = 0; index < 3_000; index++) {
                assertThat(book.find(minute + "-" + index)).isEqualTo(answer(minute + "-" + index));
            }
        }
        assertThat(book.find("10-0")).isNull();
        assertThat(book.find("never")).isNull();
    }

    private static Decided answer(String key) {
        return Decided.newBuilder()
                .setLinesHash(key.hashCode())
                .setDecision(Decision.newBuilder().setKey(key).setDetail("x".repeat(100)))
                .build();
    }
}
