package org.rouse.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Vote;

/** One lock of a sensor that serves several transactions, and votes that outlast the trouble of another. */
class SharedVotesTest {
    private static final String READ = "rd a/co2 (\"v\", > 10)";

    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");

    SharedVotesTest() {
        gateway.sample("a/co2", 11);
        campus.pass(10);
    }

    @Test
    void readersThatComeTogetherShareOneVoteAndOneRelease() {
        List<List<ShardReply>> replies =
                Stream.generate(() -> campus.submit(READ)).limit(200).toList();
        campus.pass(100);

        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
        assertThat(gateway.told).containsOnlyOnce("prepare a/co2", "release a/co2");
    }

    @Test
    void aCrowdWithAThresholdEachTakesFewLocks() {
        List<List<ShardReply>> replies = IntStream.range(0, 100)
                .mapToObj(more -> campus.submit("rd a/co2 (\"v\", < " + (20 + more) + ")"))
                .toList();
        campus.pass(100);

        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
        assertThat(prepares()).hasSize(4);
    }

    @Test
    void aLockDoesNotServeAPatternThatItsDeviceWouldNotKeep() {
        gateway.mute.add("a/fan");
        campus.submit(READ + "; put a/fan (\"v\", 1)");
        campus.pass(100);
        gateway.mute.add("a/co2");

        List<ShardReply> narrower = campus.submit("rd a/co2 (\"v\", in 11..12)");
        campus.pass(100);

        assertThat(narrower).isEmpty();
    }

    @Test
    void aBusySensorIsAskedAboutOnceASecondAndEachLockEndsInTime() {
        Map<Long, Long> lockedAtMs = new HashMap<>();
        for (long ms = 0; ms < 60_000; ms += 100) {
            List<ShardReply> reply = campus.submit(READ);
            campus.pass(100);
            lockedAtMs.putIfAbsent(decision(reply).getOps(0).getNumber(), ms);
            assertThat(ms
                            - requireNonNull(
                                    lockedAtMs.get(decision(reply).getOps(0).getNumber())))
                    .isLessThan(15_000);
        }
        campus.pass(2_000);

        assertThat(prepares()).hasSizeBetween(60 / 2, 60);
        assertThat(gateway.items)
                .filteredOn(ShardItem::hasRelease)
                .map(ShardItem::getRelease)
                .containsExactlyInAnyOrderElementsOf(lockedAtMs.keySet());
    }

    @Test
    void aKeptVoteServesNobodyOnceItIsTooOld() {
        keepBusy();
        gateway.mute.add("a/co2");
        List<List<ShardReply>> replies = new ArrayList<>();
        for (int tenth = 0; tenth < 30; tenth++) {
            replies.add(campus.submit(READ));
            campus.pass(100);
        }

        assertThat(replies.subList(0, 15)).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
        assertThat(replies.subList(19, 30)).allMatch(List::isEmpty);
    }

    @Test
    void nobodyJoinsAfterAWithdrawalAndTheKeptLockEndsAtOnce() {
        long number = keepBusy();
        gateway.mute.add("a/co2");
        gateway.vote("a/co2", Vote.newBuilder().setNumber(number).setAnswer(Vote.Answer.WITHDRAWN));
        campus.pass(10);
        assertThat(gateway.items).anyMatch(item -> item.getRelease() == number);

        List<ShardReply> reply = campus.submit(READ);
        campus.pass(100);
        assertThat(reply).isEmpty();
    }

    @Test
    void nobodyJoinsALockThatAReadingHasBrokenEvenIfTheNextMendsIt() {
        keepBusy();
        gateway.mute.add("a/co2");
        gateway.sample("a/co2", 5, 11);
        campus.pass(10);

        List<ShardReply> reply = campus.submit(READ);
        campus.pass(100);

        assertThat(reply).isEmpty();
    }

    @Test
    void aWithdrawalAbortsEveryReaderThatSharesTheVote() {
        gateway.mute.addAll(List.of("a/fan", "a/lamp"));
        List<List<ShardReply>> replies = Stream.of("a/fan", "a/lamp")
                .map(actuator -> campus.submit(READ + "; put " + actuator + " (\"v\", 1)"))
                .toList();
        campus.pass(100);

        gateway.vote("a/co2", Vote.newBuilder().setNumber(1).setAnswer(Vote.Answer.WITHDRAWN));
        campus.pass(10);

        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == ABORTED);
    }

    @Test
    void aReaderWhoseOfferLapsesAsksAfreshAndKeepsItsActuatorsVotes() {
        gateway.mute.addAll(List.of("a/co2", "a/fan"));
        List<ShardReply> reply = campus.submit(READ + "; put a/fan (\"v\", 1); put a/lamp (\"v\", 1)");
        campus.pass(50);
        gateway.send(
                "a/co2",
                GatewayItem.newBuilder()
                        .setOffer(Offer.newBuilder().setNumber(1).setKind(Offer.Kind.READY)));
        campus.pass(50);
        gateway.mute.clear();
        campus.pass(50);

        assertThat(decision(reply).getOps(0).getNumber()).isEqualTo(2);
        assertThat(gateway.told).containsOnlyOnce("prepare a/lamp");
    }

    @Test
    void aWaitInTheGatewaysQueueAgesNoVote() {
        gateway.mute.add("a/co2");
        List<ShardReply> reply = campus.submit(READ);
        campus.pass(3_000);

        gateway.vote("a/co2", Vote.newBuilder().setNumber(1).setSample(1).setWaitedMs(2_500));
        campus.pass(10);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void aCommandKeepsItsVotesWhenTheCommandBeforeItOnThatActuatorLetsGo() {
        gateway.mute.add("a/slot");
        campus.submit("put a/fan (\"v\", 1); put a/slot (\"v\", 1)");
        List<ShardReply> second = campus.submit("put a/fan (\"v\", 2); put a/lamp (\"v\", 2)");
        campus.pass(100);
        assertThat(second).isEmpty();

        gateway.send("a/slot", GatewayItem.newBuilder().setSilent(true));
        campus.pass(20);

        assertThat(decision(second).getOutcome()).isEqualTo(COMMITTED);
        assertThat(gateway.told).containsOnlyOnce("prepare a/lamp");
    }

    @Test
    void anOlderCommandFollowsAYoungerOneOnTheSameActuatorInsteadOfUndoingItsRound() {
        String viaAnotherShard = "rd a/tokens (?t); rd b/count (\"n\", ?n); put a/fan (\"v\", ?n)";
        campus.submit(viaAnotherShard);
        campus.pass(100);
        gateway.mute.add("a/slot");
        List<ShardReply> reply = campus.submit(viaAnotherShard);
        List<ShardReply> younger = campus.submit("put a/fan (\"v\", 2); put a/slot (\"v\", 2)");
        campus.pass(600);
        gateway.mute.clear();
        campus.pass(50);

        assertThat(Stream.of(younger, reply)).allMatch(each -> decision(each).getOutcome() == COMMITTED);
        assertThat(gateway.told).containsOnlyOnce("prepare a/slot");
    }

    /** Reads the sensor until its lock is kept, and gives the number of that lock. */
    private long keepBusy() {
        long number = 0;
        for (int reads = 0; reads < 3; reads++) {
            List<ShardReply> reply = campus.submit(READ);
            campus.pass(100);
            number = decision(reply).getOps(0).getNumber();
        }
        assertThat(prepares().get(2).getPrepare().getKept()).isTrue();
        return number;
    }

    private List<ShardItem> prepares() {
        return gateway.items.stream().filter(ShardItem::hasPrepare).toList();
    }
}
