package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;

class ItemBatcherTest {
    private final ItemBatcher itemBatcher = new ItemBatcher();

    @Test
    void onlyATransactionsLastVoteIsSentAtOnceEvenIfAPrepareHasCrossedAnEarlierOne() {
        ask(Verb.PUT, 1, 2, 3);
        assertThat(waits(1, Vote.Answer.OK)).isTrue();
        ask(Verb.PUT, 1);
        assertThat(waits(2, Vote.Answer.OK)).isTrue();
        assertThat(waits(3, Vote.Answer.OK)).isFalse();
    }

    @Test
    void aRefusalAndASensorsVoteNeverWait() {
        ask(Verb.PUT, 1, 2);
        ask(Verb.RD, 3);
        assertThat(waits(1, Vote.Answer.REFUSED)).isFalse();
        assertThat(waits(3, Vote.Answer.OK)).isFalse();
    }

    @Test
    void noVoteWaitsForAPartThatWasReleased() {
        ask(Verb.PUT, 1, 2);
        itemBatcher.note(ShardItem.newBuilder().setDevice(1).setRelease(7).build());
        assertThat(waits(2, Vote.Answer.OK)).isFalse();
    }

    @Test
    void anAcknowledgementWaitsUnlessSomethingWaitsForIt() {
        for (boolean awaited : new boolean[] {false, true}) {
            Commit.Builder commit = Commit.newBuilder()
                    .setNumber(7)
                    .setEffort(Effort.newBuilder().setAwaited(awaited));
            itemBatcher.note(
                    ShardItem.newBuilder().setDevice(1).setCommit(commit).build());
            assertThat(itemBatcher.canWait(
                            GatewayItem.newBuilder().setDevice(1).setApplied(7).build()))
                    .isEqualTo(!awaited);
        }
    }

    private void ask(Verb verb, int... devices) {
        for (int device : devices) {
            Prepare.Builder prepare = Prepare.newBuilder()
                    .setNumber(7)
                    .setEffort(Effort.newBuilder().setTransaction(1).setWidth(3))
                    .addOps(DeviceOp.newBuilder().setVerb(verb));
            itemBatcher.note(
                    ShardItem.newBuilder().setDevice(device).setPrepare(prepare).build());
        }
    }

    private boolean waits(int device, Vote.Answer answer) {
        return itemBatcher.canWait(GatewayItem.newBuilder()
                .setDevice(device)
                .setVote(Vote.newBuilder().setNumber(7).setAnswer(answer))
                .build());
    }
}
