package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.state.KeyPage;

class SnapshotTest {
    private final TestCampus campus = new TestCampus();
    private final Ledger ledger = new Ledger("a", campus.clock, campus);
    private final List<byte[]> chunks = new ArrayList<>();

    @BeforeEach
    void takeOneWithAKey() {
        campus.submit("k", "put a/store (1)", Urgency.NORMAL);
        campus.pass(50);
        chunks.addAll(campus.log("a").shard().snapshot().get());
    }

    @Test
    void theFirstFormatIsStillRead() {
        claimFormat(1);
        chunks.set(3, KeyPage.inflate(chunks.get(3)));
        ledger.restore(chunks);

        assertThat(Objects.requireNonNull(ledger.keys().find("k")).getDecision().getOutcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aLaterFormatIsRefused() {
        claimFormat(3);

        assertThatThrownBy(() -> ledger.restore(chunks)).hasMessageContaining("upgrade this node");
    }

    private void claimFormat(int format) {
        chunks.set(0, SnapshotHeader.newBuilder().setFormat(format).build().toByteArray());
    }
}
