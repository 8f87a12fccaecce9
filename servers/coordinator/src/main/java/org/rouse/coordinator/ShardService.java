package org.rouse.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.history.SharedHistory;
import org.rouse.coordinator.peers.ReplicatedService;
import org.rouse.coordinator.peers.SearchTurns;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.Retentions;
import org.rouse.coordinator.proto.CatalogReply;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Watch;
import org.rouse.platform.Loop;
import org.rouse.replication.MachineImage;
import org.rouse.replication.Replica;
import org.rouse.shard.Shard;
import org.rouse.shard.clients.RecentDecisions;
import org.rouse.shard.clients.Replies;
import org.rouse.site.Retention;

/** A shard, as a group that answers clients' requests and the catalog's plans. */
final class ShardService implements ReplicatedService {
    private static final long POLL_US = 10_000;
    private static final int MOST_POLLS = 1000;
    private static final int MOST_FILLED = 512;
    private static final long RETENTION_SETTLES_US = 10_000_000;

    private final Shard shard;
    private final SharedHistory history;
    private final BuildingRecords records;
    private final ThreadWatchdog threadWatchdog;
    private final boolean hasOwnThread;
    private final SiteRevocations revocations;
    private final TransactionRoom room;
    private final SearchTurns searches;
    private final Loop loop;
    private final Executor background;
    private long snapshotIndex;
    private @Nullable Replica replica;
    private volatile BuildingPlan keptBy = BuildingPlan.getDefaultInstance();

    /** {@code leadersLoop} is the one that the shard was given for its leader, if any. */
    ShardService(
            Shard shard,
            SharedHistory history,
            BuildingRecords records,
            Loop loop,
            @Nullable Loop leadersLoop,
            Executor background,
            SiteRevocations revocations,
            TransactionRoom room) {
        this.room = room;
        searches = new SearchTurns(loop);
        this.revocations = revocations;
        threadWatchdog = new ThreadWatchdog(leadersLoop == null ? Runnable::run : leadersLoop::execute);
        hasOwnThread = leadersLoop != null;
        this.history = history;
        this.records = records;
        shard.recordWith(records.recorder());
        history.ageBy(records.recorder()::steadyUs);
        history.keep(Duration.ZERO, Integer.MAX_VALUE);
        this.shard = shard;
        this.loop = loop;
        this.background = background;
    }

    @Override
    public void answer(Question question, Consumer<Result> result) {
        if (question.hasInstall()) {
            install(question.getInstall(), question.getInANewEpoch(), result);
            return;
        }
        if (question.hasRunningPlan()) {
            BuildingPlan plan = shard.installedPlan();
            background.execute(() -> {
                Result packed = Result.newBuilder()
                        .setRunningPlan(Compression.pack(plan))
                        .build();
                loop.execute(() -> result.accept(packed));
            });
            return;
        }
        ShardRequest request = question.getShard();
        Consumer<ShardReply> reply = replyTo(request, result);
        if (request.hasSubmit()) {
            submit(request, reply);
        } else if (request.hasRecall() || request.hasAudit() || request.hasTrend()) {
            searches.take(question, result, found -> search(request, replyTo(request, found)));
        } else if (request.hasPointValues()) {
            shard.readCurrent(
                    request,
                    reply,
                    () -> reply.accept(ShardReply.newBuilder()
                            .setTrend(shard.pointValues())
                            .build()));
        } else if (request.hasWatch()) {
            shard.request(request, answer -> {
                long missed = answer.getDecisions().getMissed();
                if (missed > 0
                        && answer.getDecisions().getEpoch()
                                == request.getWatch().getEpoch()) {
                    searches.take(question, result, found -> fillGap(request, missed, replyTo(request, found)));
                } else {
                    reply.accept(answer);
                }
            });
        } else {
            shard.request(request, reply);
        }
    }

    private void submit(ShardRequest request, Consumer<ShardReply> reply) {
        long bytes = TransactionRoom.bytesOf(request.getSubmit().getLines());
        if (!room.enter(bytes, request.getSubmit().getUrgency())) {
            reply.accept(Replies.unavailable("too many large transactions wait at its leader; ask again"));
            return;
        }
        shard.request(request, answer -> {
            room.leave(bytes);
            reply.accept(answer);
        });
    }

    private void search(ShardRequest request, Consumer<ShardReply> reply) {
        if (request.hasRecall()) {
            shard.readCurrent(
                    request,
                    reply,
                    () -> history.recall(
                            request.getRecall(),
                            request.getMostBytes(),
                            page -> reply.accept(
                                    ShardReply.newBuilder().setDecisions(page).build())));
        } else {
            shard.readCurrent(request, reply, () -> records.answer(request, shard.committed(), reply));
        }
    }

    /** A replica remembers few large decisions, and none from before the snapshot that it started from, but the history has them. */
    private void fillGap(ShardRequest request, long missed, Consumer<ShardReply> reply) {
        Watch watch = request.getWatch();
        long after = Math.max(watch.getCursor(), history.cursor() - RecentDecisions.KEPT);
        long last = Math.min(watch.getCursor() + missed, after + MOST_FILLED);
        if (last <= after) {
            shard.request(request, reply);
            return;
        }
        history.between(after, last + 1, found -> {
            if (found.isEmpty()) {
                shard.request(request, reply);
                return;
            }
            Decisions all = Decisions.newBuilder()
                    .addAllDecisions(found)
                    .setMissed(after - watch.getCursor())
                    .setCursor(after + found.size())
                    .build();
            reply.accept(ShardReply.newBuilder()
                    .setDecisions(RecentDecisions.firstPage(all, request.getMostBytes())
                            .setEpoch(watch.getEpoch()))
                    .build());
        });
    }

    private static Consumer<ShardReply> replyTo(ShardRequest request, Consumer<Result> result) {
        return answer -> result.accept(Result.newBuilder()
                .setShard(within(request.getMostBytes(), answer))
                .build());
    }

    /** A little more is asked for than is needed now, since the next answer may differ. */
    private static ShardReply within(int mostBytes, ShardReply reply) {
        if (mostBytes == 0 || reply.getSerializedSize() <= mostBytes) {
            return reply;
        }
        return ShardReply.newBuilder()
                .setNeedsBytes(reply.getSerializedSize() + reply.getSerializedSize() / 8)
                .build();
    }

    private void install(StoredPlan stored, boolean inANewEpoch, Consumer<Result> result) {
        String error = shard.installError(stored.getVersion());
        if (error != null && shard.installedVersion() < stored.getVersion()) {
            result.accept(Result.newBuilder()
                    .setCatalog(CatalogReply.newBuilder().addMistakes(error))
                    .build());
            return;
        }
        if (stored.getPlan().isEmpty() || shard.installedVersion() >= stored.getVersion()) {
            awaitVersion(0, 0, result);
            return;
        }
        background.execute(() -> {
            BuildingPlan plan = Compression.plan(stored);
            Predicate<String> droppable =
                    stored.hasDroppable() ? Set.copyOf(stored.getDroppable().getBagsList())::contains : bag -> true;
            loop.execute(() -> {
                if (shard.isLeading() && inANewEpoch) {
                    shard.installInANewEpoch(plan, droppable);
                } else if (shard.isLeading()) {
                    shard.install(plan, droppable);
                }
                awaitVersion(plan.getVersion(), MOST_POLLS, result);
            });
        });
    }

    private void awaitVersion(long version, int pollsLeft, Consumer<Result> result) {
        if (shard.installedVersion() < version && shard.isLeading() && pollsLeft > 0) {
            loop.after(POLL_US, () -> awaitVersion(version, pollsLeft - 1, result));
        } else {
            result.accept(
                    Result.newBuilder().setInstalled(shard.installedVersion()).build());
        }
    }

    @Override
    public boolean needsProbes() {
        return hasOwnThread;
    }

    @Override
    public void followersChanged() {
        shard.followersChanged();
    }

    @Override
    public void probe() {
        threadWatchdog.probe();
    }

    @Override
    public boolean isHung() {
        return threadWatchdog.hasStopped();
    }

    @Override
    public boolean drain() {
        return shard.drain();
    }

    @Override
    public void overridden() {
        shard.overridden();
    }

    @Override
    public int epoch() {
        return shard.committed().epoch().number();
    }

    @Override
    public void beginAnEpoch(Pause pause) {
        shard.beginAnEpoch(pause);
    }

    @Override
    public void startsEmpty() {
        history.clear();
        records.startAt(0, shard.loggedVersion(), shard::committed);
    }

    @Override
    public void snapshotEndsAt(long index) {
        snapshotIndex = index;
    }

    @Override
    public void removed() {
        records.leave();
    }

    /** Routine decisions go first, even their last copy, since nobody has to show those to a surveyor. */
    @Override
    public void giveUpSpace(boolean isKeptByOthers) {
        if (!history.giveUpSpace() && isKeptByOthers) {
            records.giveUpSpace();
        }
    }

    @Override
    public List<Alarm> conditions() {
        if (!history.fallsShort()) {
            return List.of();
        }
        Retention retention = Retentions.of(keptBy);
        return List.of(NodeAlarms.alarm(
                "history-full",
                keptBy.getBuilding(),
                "its routine decisions nearly fill their " + retention.historyMib()
                        + " MiB, and then go before they are " + retention.historyDays()
                        + " days old; raise history_mib in site.yaml, or lower keep_history. The audit is kept apart",
                loop.wallUs()));
    }

    /** Not while a log is replayed, since an earlier site may have kept less. */
    private void followRetention(long term) {
        BuildingPlan plan = shard.installedPlan();
        if (plan.getVersion() != keptBy.getVersion() && replica != null && replica.isUnderWay(term)) {
            keptBy = plan;
            loop.after(RETENTION_SETTLES_US, () -> {
                Retention retention = Retentions.of(shard.installedPlan());
                records.keep(retention);
                history.keep(Duration.ofDays(retention.historyDays()), retention.historyMib());
            });
        }
    }

    @Override
    public boolean isCopying() {
        return history.isCopying() || records.isCopying();
    }

    @Override
    public void attach(Replica member) {
        replica = member;
        shard.attach(member);
    }

    @Override
    public boolean isLeading() {
        return shard.isLeading();
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        shard.apply(index, term, entry);
        records.reached(index, shard.committed());
        followRetention(term);
        revocations.learn(shard.barredTokens());
        history.add(shard.decisionsAfter(history.cursor()));
    }

    @Override
    public Supplier<MachineImage> snapshot() {
        history.write();
        records.reached(snapshotIndex, shard.committed());
        return records.before(shard.snapshot());
    }

    @Override
    public void restore(MachineImage snapshot) {
        shard.restore(snapshot);
        records.startAt(snapshotIndex, shard.loggedVersion(), shard::committed);
        revocations.learn(shard.barredTokens());
        history.add(shard.decisionsAfter(history.cursor()));
    }

    @Override
    public void startedLeading(long term) {
        shard.startedLeading(term);
    }

    @Override
    public void stoppedLeading() {
        shard.stoppedLeading();
    }
}
