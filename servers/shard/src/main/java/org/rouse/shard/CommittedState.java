package org.rouse.shard;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.platform.Loop;
import org.rouse.replication.MachineImage;
import org.rouse.rules.Fitness;
import org.rouse.shard.clients.EncodedDecision;
import org.rouse.shard.clients.RecentDecisions;
import org.rouse.shard.leading.StaleVotes;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.proto.StateImage;
import org.rouse.shard.proto.TrendTimes;
import org.rouse.shard.recording.FactRecorder;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.Indexer;
import org.rouse.shard.state.KeyBook;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.state.StateImages;
import org.rouse.shard.state.StateSnapshot;

/** What is committed, as every replica keeps it. The leader reads its keys and recent decisions from another loop. */
final class CommittedState implements ShardState.Listener {
    private final String building;
    private final ShardHost host;
    private final RecentDecisions recent;
    private final VisibilityReports visibility;
    private final Indexer indexer;
    private ShardState state = new ShardState();
    private final KeyBook keys;
    private volatile int version = 1;
    private long steadyUs;
    private long wallUs;
    private final SteadyClock clock;
    private @Nullable FactRecorder recorder;
    /** Of the entry that is being applied. */
    private @Nullable LoggedDecisions decisions;

    private final UnreportedVotes unreported = new UnreportedVotes();

    CommittedState(String building, Loop loop, ShardHost host) {
        this.building = building;
        this.host = host;
        keys = new KeyBook(host.keyPageBytes());
        recent = new RecentDecisions(loop);
        indexer = new Indexer(() -> state.shardBags(), () -> host.heapLimits().mostIndexes(), loop::after, bag -> {});
        visibility = new VisibilityReports(host);
        clock = new SteadyClock(loop);
    }

    ShardState state() {
        return state;
    }

    KeyBook keys() {
        return keys;
    }

    void recordWith(FactRecorder newRecorder) {
        recorder = newRecorder;
        recorder.startAt(state, steadyUs, wallUs, TrendTimes.getDefaultInstance());
    }

    VisibilityReports visibility() {
        return visibility;
    }

    RecentDecisions recent() {
        return recent;
    }

    List<StaleVote> unreportedVotes() {
        return unreported.all();
    }

    SteadyClock clock() {
        return clock;
    }

    /** What a leader logs at, whatever the version of the data that it found. Any thread may ask. */
    int clusterVersion() {
        return Math.max(Release.FIRST_ROLLING_VERSION, Math.max(version, host.clusterVersion()));
    }

    /** The cluster version of the last entry. */
    int loggedVersion() {
        return version;
    }

    /** Makes sure that the entry holds nothing newer than the cluster version that it is marked with. */
    byte[] encode(LogEntry entry) {
        host.release().requireWritable(entry.getFormat(), entry);
        return entry.toByteArray();
    }

    void apply(LogEntry entry, byte[] encoded) {
        decisions = new LoggedDecisions(entry, encoded);
        reach(entry.getFormat(), entry.getSteadyUs(), entry.getWallUs());
        if (recorder != null) {
            recorder.beginEntry(steadyUs, wallUs, version, state);
        }
        clock.follow(entry);
        unreported.follow(entry, clock.sinceUs(entry));
        recent.trim(building, host.heapLimits().outcomes());
        for (Fact fact : entry.getFactsList()) {
            visibility.note(fact, entry.getFormat(), state);
            String diagnosed = HealthFacts.subjectOfNews(state, fact);
            applyOnRecord(fact, entry.getFormat());
            Fitness health = diagnosed == null ? null : HealthFacts.shown(state, diagnosed);
            if (diagnosed != null && health != null) {
                host.diagnosed(
                        entry.getWallUs(),
                        diagnosed,
                        health,
                        state.serviceMarks().leavesOut(diagnosed));
            }
            host.factApplied(state);
            if (fact.hasMending()) {
                fact.getMending().getOrder().getLoadPage().getAnswersList().forEach(this::restore);
            }
            if (fact.hasStaleVote()) {
                note(fact.getStaleVote());
            }
            for (String device : fact.getResolved().getWithheldList()) {
                host.withheld(fact.getResolved().getTxn(), device);
            }
            if (fact.getNumbered().hasTxn()) {
                host.numbered(fact.getNumbered().getTxn(), fact.getNumbered().getPartsList());
            }
        }
        recent.followEpoch(state.epoch().number());
        keys.forgetOld(steadyUs);
        host.heapLimits().tuples().use(building, state.ownHeapBytes());
        host.heapLimits().followed().use(building, state.copies().heapBytes());
        host.heapLimits().answers().use(building, keys.heapBytes());
        indexer.poll();
        decisions = null;
    }

    private void applyOnRecord(Fact fact, int format) {
        if (recorder != null) {
            recorder.before(fact, state);
        }
        state.apply(fact, format, this);
        if (recorder != null) {
            recorder.after(fact, state);
        }
    }

    /** An answer that this shard has itself given stands. */
    private void restore(KeyAnswer saved) {
        if (keys.find(saved.getDecision().getKey()) == null) {
            keys.add(
                    Decided.newBuilder()
                            .setDecision(saved.getDecision())
                            .setLinesHash(saved.getLinesHash())
                            .build(),
                    steadyUs);
        }
    }

    private void note(StaleVote stale) {
        Decided known = stale.hasKey() ? keys.find(stale.getKey()) : null;
        if (known != null) {
            keys.add(
                    known.toBuilder()
                            .setDecision(StaleVotes.withAge(known.getDecision(), stale))
                            .build(),
                    steadyUs);
        }
        host.staleVote(stale);
    }

    @Override
    public void alarmClosed(Alarm alarm) {
        host.acknowledged(building, alarm);
    }

    @Override
    public void decided(Decided decided) {
        byte[] decision = requireNonNull(decisions).bytesOf(decided.getDecision());
        if (decided.getDecision().hasKey()) {
            keys.add(decided, decision, steadyUs);
        }
        recent.add(new EncodedDecision(decided.getDecision(), decision));
        host.decided(decided.getDecision());
        if (recorder != null) {
            recorder.decided(decided, state);
        }
    }

    Supplier<MachineImage> snapshot() {
        Plan plan = state.plan();
        StateSnapshot stateSnapshot = new StateSnapshot(state);
        List<ByteString> chunks = new ArrayList<>();
        SnapshotHeader.Builder header = SnapshotHeader.newBuilder()
                .setFormat(version)
                .setSteadyUs(steadyUs)
                .setWallUs(wallUs)
                .addAllUnreported(unreported.all());
        if (version >= 5) {
            clock().slowFromUs().ifPresent(header::setSlowFromSteadyUs);
        }
        if (recorder != null) {
            recorder.writeTo(header);
        }
        chunks.add(header.build().toByteString());
        MachineImage answers = keys.image();
        chunks.addAll(answers.chunks());
        return () -> {
            chunks.addAll(1, List.of(unsafeWrap(plan.bytes()), unsafeWrap(stateSnapshot.encode(header.getFormat()))));
            return new MachineImage(chunks, answers.files());
        };
    }

    ReplicaContents contents() {
        return ReplicaContents.of(
                state.plan().source().getVersion(),
                parse(StateImage.parser(), new StateSnapshot(state).encode(version)),
                keys.answers());
    }

    void restore(MachineImage image) {
        List<byte[]> chunks =
                image.chunks().stream().limit(3).map(ByteString::toByteArray).toList();
        SnapshotHeader header = parse(SnapshotHeader.parser(), chunks.get(0));
        reach(header.getFormat(), header.getSteadyUs(), header.getWallUs());
        clock.restore(header);
        unreported.restore(header.getUnreportedList());

        state = StateImages.restore(
                parse(BuildingPlan.parser(), chunks.get(1)), parse(StateImage.parser(), chunks.get(2)));
        keys.restore(new MachineImage(image.chunks().subList(3, image.chunks().size()), image.files()));
        keys.forgetOld(steadyUs);
        recent.restartAt(state.committed() + state.aborted(), state.epoch().number());
        if (recorder != null) {
            recorder.startAt(state, steadyUs, wallUs, header.getTrendTimes());
        }
    }

    /** Of the last entry. */
    long wallUs() {
        return wallUs;
    }

    private void reach(int format, long newSteadyUs, long newWallUs) {
        host.release().requireReadable(format, "this shard's data");
        version = Math.max(version, format);
        steadyUs = newSteadyUs;
        wallUs = newWallUs;
    }

    static <T> T parse(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the shard's data passed its checksum but cannot be read", e);
        }
    }
}
