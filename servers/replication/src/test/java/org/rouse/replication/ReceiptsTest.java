package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private long nowUs = 1_000;
    private final Receipts receipts = new Receipts(() -> nowUs);

    @Test
    void anEntryKeepsTheTimeAtWhichItFirstCame() {
        receipts.note(MicroRaftModels.position(7, 3));
        nowUs = 5_000_000;
        receipts.note(MicroRaftModels.position(7, 3));

        assertThat(receipts.madeByUs(7, 3)).hasValue(1_000);
    }

    @Test
    void aNewerEntryHasItsOwnTime() {
        receipts.note(MicroRaftModels.position(7, 3));
        nowUs = 5_000_000;
        receipts.note(MicroRaftModels.position(8, 3));

        assertThat(receipts.madeByUs(8, 3)).hasValue(5_000_000);
    }
}
