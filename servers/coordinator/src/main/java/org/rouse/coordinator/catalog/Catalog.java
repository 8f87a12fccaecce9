package org.rouse.coordinator.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.audit.AuditSearch;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.peers.ReplicatedService;
import org.rouse.coordinator.peers.SearchTurns;
import org.rouse.coordinator.proto.CatalogFact;
import org.rouse.coordinator.proto.CatalogReply;
import org.rouse.coordinator.proto.CatalogSnapshot;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.platform.Loop;
import org.rouse.replication.MachineImage;
import org.rouse.replication.Replica;
import org.rouse.replication.StoredCopy;
import org.rouse.shard.recording.AuditRecorder;

/** One member of the catalog: the replicated state, and while it leads, a {@link CatalogLeader} for that term. */
public final class Catalog implements ReplicatedService {
    private final SearchTurns searches;
    private final Loop loop;
    private final Executor background;
    private final CatalogHost host;
    /** The catalog has no epochs and no steady clock, so its few records never expire. */
    private final VolumeStore<AuditRecord> audit;

    private final AuditRecorder recorder;
    private long snapshotIndex;
    private CatalogState state;
    private boolean overridden;
    private @Nullable Replica replica;
    private @Nullable CatalogLeader leader;

    public Catalog(
            Directory founding, Loop loop, Executor background, CatalogHost host, VolumeStore<AuditRecord> audit) {
        this.audit = audit;
        recorder = new AuditRecorder("", audit::add);
        this.loop = loop;
        searches = new SearchTurns(loop);
        this.background = background;
        this.host = host;
        state = new CatalogState(founding);
    }

    /** When the newest site up to this version was applied, by a copy that is not running; or zero. */
    public static long siteAppliedUs(StoredCopy copy, long siteVersion) {
        List<StoredSite> sites = new ArrayList<>();
        try {
            sites.addAll(CatalogSnapshot.parseFrom(ByteString.copyFrom(copy.snapshot()))
                    .getSitesList());
            for (ByteString entry : copy.entries()) {
                CatalogFact fact = CatalogFact.parseFrom(entry);
                if (fact.hasSite()) {
                    sites.add(fact.getSite().getSite());
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the catalog's log cannot be read", e);
        }
        return sites.stream()
                .filter(site -> site.getVersion() <= siteVersion)
                .mapToLong(StoredSite::getAtUs)
                .reduce(0, (earlier, later) -> later);
    }

    @Override
    public void attach(Replica member) {
        replica = member;
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        try {
            CatalogFact fact = CatalogFact.parseFrom(entry);
            host.release().requireReadable(fact.getFormat(), "the catalog");
            state.apply(fact);
            if (fact.hasAction()) {
                recorder.acted(fact.getAction());
            }
            fact.getAuditRestored().getRecordsList().forEach(audit::add);
            audit.reached(0, index, 0);
            overridden = false;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("entry " + index + " of the catalog's log cannot be read", e);
        }
        host.offered(state.directory());
        if (leader != null) {
            leader.errors.guard(leader::applied);
        }
    }

    @Override
    public Supplier<MachineImage> snapshot() {
        var captured = state.snapshot();
        audit.reached(0, snapshotIndex, 0);
        return audit.before(() -> MachineImage.of(List.of(captured.toByteString())));
    }

    @Override
    public void restore(MachineImage snapshot) {
        try {
            CatalogSnapshot image = CatalogSnapshot.parseFrom(ByteString.copyFrom(snapshot.chunks()));
            host.release().requireReadable(image.getFormat(), "the catalog");
            state = new CatalogState(image);
            audit.snapshotIsOf(image.getFormat(), 0, snapshotIndex);
            audit.startAt(0, snapshotIndex, 0, () -> recorder.recall(state::actions));
            overridden = false;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the catalog's snapshot cannot be read", e);
        }
        host.offered(state.directory());
    }

    @Override
    public void snapshotEndsAt(long index) {
        snapshotIndex = index;
    }

    @Override
    public void startsEmpty() {
        audit.startAt(0, 0, 0, () -> {});
    }

    @Override
    public void removed() {
        audit.leave();
    }

    @Override
    public boolean isCopying() {
        return audit.isCopying();
    }

    @Override
    public void overridden() {
        overridden = true;
    }

    @Override
    public void startedLeading(long term) {
        Replica member = Objects.requireNonNull(replica);
        leader = new CatalogLeader(
                state,
                fact -> member.propose(term, fact.toByteArray()),
                loop,
                background,
                host,
                () -> member.resign(term));
        CatalogLeader begun = leader;
        begun.errors.guard(() -> begun.start(overridden));
    }

    @Override
    public void stoppedLeading() {
        if (leader != null) {
            leader.stop();
            leader = null;
        }
    }

    @Override
    public boolean isLeading() {
        return leader != null && !leader.isStopped() && !overridden;
    }

    @Override
    public void answer(Question question, Consumer<Result> result) {
        CatalogLeader leading = Objects.requireNonNull(leader);
        if (question.getCatalog().hasAudit()) {
            searches.take(
                    question,
                    result,
                    answer -> leading.errors.guard(
                            answer,
                            () -> leading.confirm(logged -> {
                                if (logged.hasCatalog()) {
                                    search(question.getCatalog().getAudit(), answer);
                                } else {
                                    answer.accept(logged);
                                }
                            })));
            return;
        }
        leading.errors.guard(result, () -> leading.answer(question.getCatalog(), result));
    }

    private void search(AuditQuery query, Consumer<Result> answer) {
        List<Action> undoings = state.undoings();
        audit.read(
                all -> CatalogLeader.reply(CatalogReply.newBuilder()
                        .setAudit(AuditSearch.withUndoneMarked(AuditSearch.page(all, query), "", undoings))),
                found -> answer.accept(
                        found != null
                                ? found
                                : LeaderCaller.unavailable(
                                        "the catalog's leader could not read its audit; ask again")));
    }
}
