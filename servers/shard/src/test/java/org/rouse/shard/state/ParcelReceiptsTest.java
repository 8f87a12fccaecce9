package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Receipt;

class ParcelReceiptsTest {
    private final ParcelReceipts receipts = new ParcelReceipts();

    @Test
    void aReceiptWithNoOriginCoversEveryOriginThatHasNone() {
        receive(0, 5);

        assertThat(covers(7, 5)).isTrue();
        assertThat(covers(7, 6)).isFalse();
    }

    @Test
    void noParcelOfManyLeadersIsForgottenInAnImage() {
        LongStream.rangeClosed(1, 40).forEach(leader -> receive(-leader, 10 * leader));

        receipts.setAll(receipts.all());

        assertThat(receipts.all()).hasSize(17);
        assertThat(LongStream.rangeClosed(1, 40)).allMatch(leader -> covers(-leader, 10 * leader));
        assertThat(covers(-40, 401)).isFalse();
        assertThat(covers(99, 300)).as("of a leader on an old disk").isFalse();
    }

    private void receive(long origin, long number) {
        receipts.add(Receipt.newBuilder()
                .setBuilding("b1")
                .setOrigin(origin)
                .setNumber(number)
                .build());
    }

    private boolean covers(long origin, long number) {
        return receipts.covers(
                "b1", Parcel.newBuilder().setOrigin(origin).setNumber(number).build());
    }
}
