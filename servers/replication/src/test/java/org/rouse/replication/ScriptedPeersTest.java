package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.Progress;
import org.rouse.replication.proto.Rejoined;
import org.rouse.replication.proto.VoteAnswer;
import org.rouse.replication.proto.VoteAsk;

/** One real member of three. The test speaks for the others, to reach orders of events that seeds rarely find. */
class ScriptedPeersTest {
    private static final String SECOND = "coordinator-2";
    private static final String THIRD = "coordinator-3";
    private static final int TERM = 5;
    private static final int COMMAND_INDEX = 3;

    private final SimulatedGroup cluster = new SimulatedGroup(3, 1, SimulatedGroup.SMALL);
    private final Host host = cluster.hosts.get(0);
    private final List<Envelope> sent = new ArrayList<>();

    /** The member rejoins under a leader that then falls silent, leaving it one entry that is not committed. */
    @BeforeEach
    void rejoin() {
        cluster.tap = message -> sent.add(parse(message));
        host.start();
        cluster.run(100 * MS);
        Rejoined own = Rejoined.newBuilder()
                .setNode(host.name)
                .setBoot(sent.get(0).getBoot())
                .build();
        Append.Builder append = Append.newBuilder()
                .addEntries(entry().setMembers(Members.newBuilder().addAllVoters(cluster.founders)))
                .addEntries(entry().setRejoined(own))
                .addEntries(entry().setCommand(command(1)))
                .setCommitIndex(2);
        say(SECOND, Messages.inTerm(TERM).setAppend(append));
        cluster.run(600 * MS);
    }

    @Test
    void theVoteInTheTermOfRejoiningIsSpent() {
        assertThat(votesForThird(TERM)).isFalse();
        assertThat(votesForThird(TERM + 1)).isTrue();
    }

    @Test
    void aVoteIsNotRepeatedToACandidateThatMayHaveForgottenIt() {
        assertThat(votesForThird(TERM + 1)).isTrue();
        assertThat(votesForThird(TERM + 1)).isFalse();
    }

    @Test
    void anEntryOfAnEarlierTermIsCommittedOnlyBeneathOneOfTheLeadersOwn() {
        elect();
        acknowledge(SECOND, COMMAND_INDEX, true);
        assertThat(host.machine().count).isZero();
        acknowledge(SECOND, COMMAND_INDEX + 1, true);
        assertThat(host.machine().count).isOne();
    }

    @Test
    void aLeaderKnowsTheTimeOfItsOwnEntriesAndOfTheLastTerms() {
        long receivedUs = host.member().receivedByUs(COMMAND_INDEX, TERM).orElseThrow();
        elect();

        assertThat(host.member().receivedByUs(COMMAND_INDEX, TERM)).hasValue(receivedUs);
        assertThat(host.member().receivedByUs(COMMAND_INDEX + 1, TERM + 1).orElseThrow())
                .isGreaterThan(receivedUs + 600 * MS);
    }

    @Test
    void anOrdinaryLeaderCommitsNothingWithMembersThatHaveNotRejoined() {
        elect();
        acknowledge(SECOND, COMMAND_INDEX + 1, false);
        acknowledge(THIRD, COMMAND_INDEX + 1, false);
        assertThat(host.machine().count).isZero();
        acknowledge(THIRD, COMMAND_INDEX + 1, true);
        assertThat(host.machine().count).isOne();
    }

    @Test
    void anEntryIsReportedOnlyOnceItIsSynced() {
        Append.Builder append = Append.newBuilder()
                .setPrevious(MicroRaftModels.position(COMMAND_INDEX, TERM))
                .addEntries(entry().setCommand(ByteString.copyFromUtf8("more")));
        assertWaitsForTheDisk(
                Messages.inTerm(TERM).setAppend(append),
                reply -> reply.getProgress().getDurableIndex() > COMMAND_INDEX);
    }

    @Test
    void anEntryWhoseSyncBeganBeforeAnEarlierEntryWasAppliedIsReportedOnlyOnceItIsSynced() {
        Append.Builder append = Append.newBuilder()
                .setPrevious(MicroRaftModels.position(COMMAND_INDEX, TERM))
                .addEntries(entry().setCommand(ByteString.copyFromUtf8("more")))
                .setCommitIndex(COMMAND_INDEX);
        assertWaitsForTheDisk(
                Messages.inTerm(TERM).setAppend(append),
                reply -> reply.getProgress().getDurableIndex() > COMMAND_INDEX);
        assertThat(host.machine().count).isOne();
    }

    @Test
    void aVoteIsGivenOnlyOnceItIsSynced() {
        VoteAsk.Builder ask = VoteAsk.newBuilder().setTerm(TERM + 1).setLast(MicroRaftModels.position(100, TERM));
        assertWaitsForTheDisk(Messages.inTerm(TERM + 1).setVoteAsk(ask), reply -> reply.getVoteAnswer()
                .getGranted());
    }

    @Test
    void aLeaderThatContradictsWhatIsCommittedStopsTheNode() {
        say(
                THIRD,
                Messages.inTerm(TERM + 1)
                        .setAppend(Append.newBuilder().setPrevious(MicroRaftModels.position(2, TERM + 1))));
        assertThat(host.fatals).singleElement().asString().contains("contradicts committed entry 2");
    }

    @Test
    void aStreamOfEntriesIsAppliedInBatchesAndAsFarAsItIsKnownToBeCommitted() {
        // The scripted leader has no process. Without the cut its host would refuse connections, and so show it to be
        // dead.
        cluster.cut(host, cluster.hosts.get(1));

        assertThat(countsAppliedInTheLast300MsOfAStream()).hasSizeBetween(5, 8);
    }

    @Test
    void aStreamIsAppliedEvery25MsByAMemberThatTakesItsLeaderForDead() {
        assertThat(countsAppliedInTheLast300MsOfAStream()).hasSizeBetween(11, 14);
    }

    private List<Integer> countsAppliedInTheLast300MsOfAStream() {
        List<Integer> applied = new ArrayList<>();
        for (int count = 2; count <= 100; count++) {
            Append.Builder append = Append.newBuilder()
                    .setPrevious(MicroRaftModels.position(COMMAND_INDEX + count - 2L, TERM))
                    .addEntries(entry().setCommand(command(count)))
                    .setCommitIndex(COMMAND_INDEX + count - 2L);
            say(SECOND, Messages.inTerm(TERM).setAppend(append));
            applied.add(host.machine().count);
        }
        cluster.run(60 * MS);

        assertThat(host.machine().count).isEqualTo(99);
        return applied.stream().skip(40).distinct().toList();
    }

    @Test
    void aMachineThatThrowsStopsTheNode() {
        Append.Builder append = Append.newBuilder()
                .setPrevious(MicroRaftModels.position(COMMAND_INDEX, TERM))
                .addEntries(entry().setCommand(ByteString.copyFromUtf8("short")))
                .setCommitIndex(COMMAND_INDEX + 1);
        say(SECOND, Messages.inTerm(TERM).setAppend(append));
        assertThat(host.fatals).singleElement().asString().contains("BufferUnderflowException");
        assertThat(host.member().status().role()).isEqualTo(MemberStatus.Role.STOPPED);
    }

    private void assertWaitsForTheDisk(Envelope.Builder message, Predicate<Envelope> promise) {
        host.disk.setSyncUs(100 * MS);
        say(SECOND, message);
        assertThat(sent).noneMatch(promise);
        cluster.run(300 * MS);
        assertThat(sent).anyMatch(promise);
    }

    private boolean votesForThird(int term) {
        VoteAsk.Builder ask = VoteAsk.newBuilder().setTerm(term).setLast(MicroRaftModels.position(100, TERM));
        say(THIRD, Messages.inTerm(term).setVoteAsk(ask));
        return last(Envelope::hasVoteAnswer).getVoteAnswer().getGranted();
    }

    private void elect() {
        for (boolean trial : List.of(true, false)) {
            VoteAnswer.Builder answer = VoteAnswer.newBuilder()
                    .setTrial(trial)
                    .setTerm(TERM + 1)
                    .setAskerBoot(last(Envelope::hasVoteAsk).getBoot())
                    .setGranted(true);
            say(SECOND, Messages.inTerm(TERM).setRejoined(true).setVoteAnswer(answer));
        }
        assertThat(host.member().leader()).isEqualTo(host.name);
    }

    private void acknowledge(String node, long index, boolean rejoined) {
        Progress.Builder progress = Progress.newBuilder().setDurableIndex(index);
        say(node, Messages.inTerm(TERM + 1).setRejoined(rejoined).setProgress(progress));
    }

    private void say(String from, Envelope.Builder message) {
        host.deliver(from, "raft/" + SimulatedGroup.GROUP, message.build().toByteArray());
        cluster.run(5 * MS);
    }

    private Envelope last(Predicate<Envelope> kind) {
        return sent.stream().filter(kind).reduce((earlier, later) -> later).orElseThrow();
    }

    private static ByteString command(long count) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(16).putLong(TERM).putLong(count).array());
    }

    private static Entry.Builder entry() {
        return Entry.newBuilder().setTerm(TERM);
    }

    private static Envelope parse(byte[] message) {
        try {
            return Envelope.parseFrom(message);
        } catch (InvalidProtocolBufferException malformed) {
            throw new AssertionError(malformed);
        }
    }
}
