package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

    @Test
    void aReplicaFromASnapshotForgetsAKeyAtTheSameMomentAsOneFromTheLog() {
        KeyBook replayed = new KeyBook();
        replayed.add(answer("nightly"), 0);
        KeyBook restored = KeyBook.restore(replayed.pages());

        for (int minute = 1; minute <= 20; minute++) {
            for (KeyBook book : List.of(replayed, restored)) {
                book.add(answer("other-" + minute), minute * MINUTE_US);
                book.forgetOld(minute * MINUTE_US);
                assertThat(book.find("nightly")).isEqualTo(minute <= 11 ? answer("nightly") : null);
            }
        }
    }

    /** Release 0.2.0 could log a key again while some replicas still had its first answer. */
    @Test
    void aKeyThatWasUsedAgainHasItsNewestAnswer() {
        KeyBook book = new KeyBook();
        for (int use = 0; use < 100; use++) {
            Decided newest = answer("nightly").toBuilder().setLinesHash(use).build();
            book.add(newest, use);
            assertThat(book.find("nightly")).isEqualTo(newest);
        }
    }

    private static Decided answer(String key) {
        return Decided.newBuilder()
                .setLinesHash(key.hashCode())
                .setDecision(Decision.newBuilder().setKey(key).setDetail("x".repeat(100)))
                .build();
    }
}
