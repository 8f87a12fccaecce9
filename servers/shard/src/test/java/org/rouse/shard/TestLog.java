package org.rouse.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Decision;
import org.rouse.replication.Replica;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;

/** A building's shard on a log that commits after a millisecond, and whose leader a test can replace. */
final class TestLog {
    private final TestCampus campus;
    private final String building;
    private final List<byte[]> committed = new ArrayList<>();
    private long term;
    private long committedUs;
    private @Nullable Shard shard;
    /** While set, nothing commits. */
    boolean stalled;

    /** How long each entry takes. */
    long commitUs = 1_000;

    private final ArrayDeque<byte[]> proposed = new ArrayDeque<>();

    TestLog(TestCampus campus, String building) {
        this.campus = campus;
        this.building = building;
    }

    Shard shard() {
        return requireNonNull(shard);
    }

    /** The new leader has what was committed, through a snapshot, and nothing that was only proposed. */
    void electAnother() {
        elect(false, OptionalLong.empty());
    }

    /** The new leader has a snapshot from the last, which told it the age of that. */
    void electOneThatWasSentASnapshot() {
        elect(false, OptionalLong.of(committedUs));
    }

    /** Nobody leads for this long, and the next leader's steady clock misses that time. */
    void goDownFor(long ms) {
        shard().stoppedLeading();
        term++;
        campus.pass(ms);
        electAnother();
    }

    /** The new leader has followed the log, so that it knows of no outage. */
    void electAFollower() {
        elect(true, OptionalLong.empty());
    }

    /** A leader of an earlier release has logged this, and a follower then takes over. */
    void inherit(Fact.Builder fact) {
        LogEntry last = CommittedState.parse(LogEntry.parser(), committed.get(committed.size() - 1));
        committed.add(last.toBuilder().clearFacts().addFacts(fact).build().toByteArray());
        electAFollower();
    }

    /** Makes the log so far one of a release that can no longer lead: of its version, and without newer fields. A follower takes over. */
    void inheritAllFrom(int clusterVersion) {
        committed.replaceAll(bytes -> asOf(
                        clusterVersion,
                        CommittedState.parse(LogEntry.parser(), bytes).toBuilder()
                                .setFormat(clusterVersion)
                                .build())
                .toByteArray());
        campus.decisions.replaceAll(decision -> (Decision) asOf(clusterVersion, decision));
        electAFollower();
    }

    private static Message asOf(int clusterVersion, Message message) {
        Message.Builder older = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> {
            if (Release.CURRENT.since().applyAsInt(field.getFullName()) <= clusterVersion) {
                UnaryOperator<Object> aged = item -> item instanceof Message inner ? asOf(clusterVersion, inner) : item;
                older.setField(
                        field,
                        value instanceof List<?> items
                                ? items.stream().map(aged).toList()
                                : aged.apply(value));
            }
        });
        return older.build();
    }

    private void elect(boolean hasFollowed, OptionalLong snapshotUs) {
        Shard former = shard;
        if (former != null) {
            former.stoppedLeading();
        }
        proposed.clear();
        stalled = false;
        Shard next = new Shard(
                building, campus.loop(), null, campus.transport(building), campus, new SplittableRandom(++term));
        next.attach(new Replica() {
            @Override
            public void propose(long inTerm, byte[] entry) {
                proposed.add(entry);
                campus.clock.after(commitUs, () -> commitOne(inTerm));
            }

            @Override
            public OptionalLong snapshotMadeByUs() {
                return snapshotUs;
            }

            @Override
            public String leader() {
                return building;
            }
        });
        if (hasFollowed) {
            int told = campus.decisions.size();
            for (int index = 0; index < committed.size(); index++) {
                next.apply(index + 1L, term - 1, committed.get(index));
            }
            // Each replica tells its host of each decision, and these share one host.
            List<Decision> again = campus.decisions.subList(told, campus.decisions.size());
            assertThat(again)
                    .as("what the follower makes of the log")
                    .isEqualTo(campus.decisions.subList(0, told).stream()
                            .filter(decision -> decision.getTxn().getHome().equals(building))
                            .toList());
            again.clear();
        } else if (former != null) {
            next.restore(former.snapshot().get());
        }
        shard = next;
        next.startedLeading(term);
    }

    private void commitOne(long inTerm) {
        if (inTerm == term && stalled) {
            campus.clock.after(1_000, () -> commitOne(inTerm));
        } else if (inTerm == term) {
            committed.add(proposed.remove());
            committedUs = campus.loop().nowUs();
            shard().apply(committed.size(), term, committed.get(committed.size() - 1));
        }
    }
}
