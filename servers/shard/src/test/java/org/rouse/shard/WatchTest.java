package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Watch;

/** A watcher gets every outcome, or is told that it has not. */
class WatchTest {
    private static final long IN_2027_MS = 1_800_000_000_000L;

    private final TestCampus campus = new TestCampus(IN_2027_MS * 1000);

    @Test
    void aLeaderThatStartedFromASnapshotSaysHowManyItLacks() {
        run("k1", "k2", "k3");
        campus.log("a").electAnother();
        campus.pass(100);
        run("k4");

        Decisions told = watch(Watch.newBuilder().setCursor(1));
        assertThat(told.getMissed()).isEqualTo(2);
        assertThat(told.getDecisionsList()).extracting(Decision::getKey).containsExactly("k4");
    }

    @Test
    void aNewWatcherGetsItsCursorBeforeTheLeaderCanFail() {
        run("k1");

        assertThat(watch(Watch.newBuilder()).getCursor()).isOne();
    }

    @Test
    void aWatcherThatIsAheadOfALogWhichLostItsEndGoesOnFromTheNewEpoch() {
        run("k1");
        List<ShardReply> paused = mend(Mend.newBuilder().setPause(Pause.getDefaultInstance()));
        mend(Mend.newBuilder()
                .setResume(true)
                .setEpoch(paused.get(0).getMended().getPause().getEpoch()));
        run("k2", "k3", "k4");

        Decisions told = watch(Watch.newBuilder().setCursor(3));
        assertThat(told.getMissed()).isPositive();
        assertThat(told.getDecisionsList()).extracting(Decision::getKey).containsExactly("k2", "k3", "k4");

        run("k5");
        Decisions next = watch(Watch.newBuilder().setCursor(told.getCursor()).setEpoch(told.getEpoch()));
        assertThat(next.getMissed()).isZero();
        assertThat(next.getDecisionsList()).extracting(Decision::getKey).containsExactly("k5");
    }

    private void run(String... keys) {
        for (String key : keys) {
            campus.submit(key, "put a/store (1)", Urgency.NORMAL);
            campus.pass(50);
        }
    }

    private List<ShardReply> mend(Mend.Builder order) {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setMend(order));
        campus.pass(100);
        return reply;
    }

    private Decisions watch(Watch.Builder watch) {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setWatch(watch));
        assertThat(reply).hasSize(1);
        return reply.get(0).getDecisions();
    }
}
