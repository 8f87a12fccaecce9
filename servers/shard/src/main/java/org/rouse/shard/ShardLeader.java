package org.rouse.shard;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.clients.Explainer;
import org.rouse.shard.clients.LeaderHealth;
import org.rouse.shard.clients.Reads;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.clients.Submissions;
import org.rouse.shard.clients.Warrants;
import org.rouse.shard.control.Controls;
import org.rouse.shard.editing.Changeover;
import org.rouse.shard.editing.Handovers;
import org.rouse.shard.editing.RenameGuard;
import org.rouse.shard.firing.ClockBag;
import org.rouse.shard.firing.Feeds;
import org.rouse.shard.firing.Firings;
import org.rouse.shard.firing.HealthBag;
import org.rouse.shard.firing.Watermarks;
import org.rouse.shard.home.FollowUps;
import org.rouse.shard.home.HoldEndings;
import org.rouse.shard.home.Home;
import org.rouse.shard.home.ParcelReceiver;
import org.rouse.shard.inspect.Inspector;
import org.rouse.shard.leading.Culprit;
import org.rouse.shard.leading.Proposals;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.leading.SlowCommits;
import org.rouse.shard.leading.StaleVotes;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.mending.Mender;
import org.rouse.shard.mending.Overhaul;
import org.rouse.shard.mending.StorePages;
import org.rouse.shard.participant.ForeignStarts;
import org.rouse.shard.participant.HandBacks;
import org.rouse.shard.participant.Leases;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.proto.Booked;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.StaleVote;
import org.rouse.shard.proto.TookOver;
import org.rouse.shard.state.ShardState;

/**
 * Puts the parts of a leader together and hands each message to the right one.
 *
 * <p>A firing runs through them in this order: {@link Cells} brings the sample, past {@link Mender} and {@link HealthBag};
 * {@link Devices} logs it; {@link Firings} sees the match; {@link Home} drives the transaction and decides it; and
 * {@link Participant} binds its lines, gathers the votes and delivers the outcome. The participant answers its own home as
 * it would another shard's, through {@link ShardSender} and {@link #fromShard}.
 */
final class ShardLeader {
    private final Tenure tenure;
    private final Transport transport;
    private final ShardSender peers;
    private final Cells cells;
    private final Participant participant;
    private final Home home;
    private final FollowUps followUps;
    private final ParcelReceiver parcels;
    private final ForeignStarts foreignStarts;
    private final HoldEndings holdEndings;
    private final Firings firings;
    private final Controls controls;
    private final Feeds feeds;
    private final ClockBag clock;
    private final HealthBag healthBag;
    private final Warrants warrants;
    private final Submissions submissions;
    private final Reads reads;
    private final LeaderHealth health;
    private final Explainer explainer;
    private final Inspector inspector;
    private final StorePages pages;
    private final Mender mender;
    private final Leases leases;
    private final Containment containment;
    private final Changeover changeover;
    private final RenameGuard renameGuard;
    private final Handovers handovers;
    private final Release release;
    private final Replies replies = new Replies();
    private Consumer<Overhaul> onOverhaul = order -> {};
    private volatile boolean serving;

    ShardLeader(
            String building,
            long term,
            Loop loop,
            Transport transport,
            ShardHost host,
            Proposals.Proposer log,
            ShardState state,
            long steadyUs,
            Ledger ledger,
            RandomGenerator random) {
        this.transport = transport;
        tenure = new Tenure(
                building,
                term,
                loop,
                steadyUs,
                state,
                host.heap(),
                log,
                ledger::clusterVersion,
                this::bagChanged,
                this::stagesChanged);
        peers = new ShardSender(tenure, transport, host::members, this::fromShard);
        cells = new Cells(tenure, transport, random);
        participant = new Participant(tenure, peers, cells);
        home = new Home(tenure, peers, participant, cells, host::siteMap);
        Watermarks watermarks = new Watermarks(tenure, cells);
        firings = new Firings(tenure, home, watermarks, random);
        controls = new Controls(tenure, home);
        followUps = new FollowUps(tenure, home, firings::followedUp);
        holdEndings = new HoldEndings(tenure, home);
        foreignStarts = new ForeignStarts(tenure, peers, this::conclude);
        feeds = new Feeds(tenure, peers, firings);
        clock = new ClockBag(tenure, participant, firings);
        healthBag = new HealthBag(tenure, cells, participant, watermarks, controls::bagChanged);

        warrants = new Warrants(tenure, host);
        submissions = new Submissions(tenure, home, warrants, ledger.keys(), host::hasDiskRoom, host::readDisk);
        pages = new StorePages(
                tenure, peers, submissions::answers, key -> ledger.keys().find(key) != null);
        mender = new Mender(tenure, cells, healthBag, pages, this::heardInPause);
        leases = new Leases(tenure, cells, mender);
        release = host.release();
        changeover = new Changeover(tenure, release, participant, this::followPlan);
        parcels = new ParcelReceiver(tenure, home, firings::arrived, changeover);
        renameGuard = new RenameGuard(tenure, changeover);
        handovers = new Handovers(tenure, peers, cells);
        reads = new Reads(tenure);
        explainer = new Explainer(tenure, participant, home, ledger.recent());
        inspector = new Inspector(tenure, participant, firings, cells);
        containment = new Containment(tenure, host, peers, home, firings);
        health = new LeaderHealth(
                tenure, cells, firings, home, participant.sweeps(), participant.wideRounds(), host::conditions);
    }

    /** Clients are served once the aborts of the last leader's transactions are in the key book. */
    void takeOver(TookOver.Builder tookOver, Consumer<Mishap> onMishap, Consumer<Overhaul> overhauls) {
        onOverhaul = overhauls;
        tenure.agenda().onError((suspects, error) -> {
            serving = false;
            onMishap.accept(containment.leaderFailed(suspects, error));
        });
        tenure.agenda().run(() -> {
            tenure.quarantine().followAlarms();
            tenure.log()
                    .record(Fact.newBuilder()
                            .setTookOver(tookOver.setWallUs(tenure.loop().wallUs())));
            tenure.log().afterCommit(() -> serving = true);
            participant.inherit();
            tenure.rations().inherit(device -> tenure.state().device(device).booked());
            // The matches that the last leader left are seen before the clock, or anything else, can end them.
            firings.followPlan();
            tenure.agenda().matchNow();
            followPlan();
            tenure.ticker().start(this::tick);
        });
    }

    void dateInherited(long fromUs) {
        tenure.agenda().run(() -> SlowCommits.dateInherited(tenure, fromUs));
    }

    void reportInherited(List<StaleVote> unreported) {
        tenure.agenda().run(() -> StaleVotes.report(tenure, unreported));
    }

    void stop() {
        tenure.agenda().stop();
        replies.abandon("the leader of " + tenure.building() + " changed");
    }

    Tenure tenure() {
        return tenure;
    }

    /** Null unless the request's token has been revoked, or it brings what this shard's log may not hold yet. */
    private @Nullable ShardReply refusal(ShardRequest request) {
        if (warrants.isVoid(request.getWarrant())) {
            return Warrants.REVOKED;
        }
        Mend order = request.getMend();
        return (order.hasLoad() || order.hasLoadPage() || request.hasRestoreAudit())
                        && !release.isReadableAt(
                                tenure.log().latestVersion(),
                                request.hasRestoreAudit() ? request.getRestoreAudit() : order)
                ? Replies.unavailable(tenure.building() + " has yet to reach the backup's cluster version")
                : null;
    }

    long term() {
        return tenure.logTerm();
    }

    boolean isServing() {
        return serving;
    }

    boolean drain() {
        return submissions.drain();
    }

    void entryCommitted() {
        tenure.agenda().run(tenure.log()::committed);
    }

    void install(BuildingPlan plan, Predicate<String> droppable) {
        Culprit.Input site = Culprit.site(plan.getVersion());
        tenure.agenda().run(() -> tenure.agenda().actFor(() -> site, () -> {
            if (!tenure.quarantine().holds(site)) {
                changeover.install(plan, droppable);
            }
        }));
    }

    void fromGateway(String gateway, FromGateway message) {
        long cameUs = tenure.steadyUs() - tenure.loop().waitedUs();
        Runnable hearing =
                () -> deferrable("the hearing of the cell " + message.getCell(), () -> hear(gateway, message, cameUs));
        cells.inTurn(message, () -> {
            if (message.getItemsCount() == 0) {
                tenure.agenda().runQuietly(hearing);
            } else {
                tenure.agenda().run(hearing);
            }
        });
    }

    private void hear(String gateway, FromGateway message, long cameUs) {
        Overhaul order = message.hasHighWater() && serving && cells.isGatewayOf(message.getCell(), gateway)
                ? mender.orderToPass(message.getCell(), message.getHighWater())
                : null;
        if (order == null) {
            cells.receive(gateway, message, cameUs, leases);
        } else {
            onOverhaul.accept(order);
        }
    }

    void fromNode(String node, PeerBatch batch) {
        tenure.agenda().run(() -> {
            if (batch.hasCut()) {
                pages.cut(batch.getCut());
            }
            peers.receive(node, batch);
        });
    }

    void request(ShardRequest request, Consumer<ShardReply> untracked) {
        Consumer<ShardReply> reply = replies.track(untracked);
        tenure.agenda().run(() -> containment.serve(request, reply, () -> serve(request, reply)));
    }

    void readFailed(ShardRequest request, Throwable error, Consumer<ShardReply> reply) {
        tenure.agenda().run(() -> containment.readFailed(request, error, reply));
    }

    /** An order that every replica would fail to apply must not reach the log. {@code then} has to end this leader, whose state is spent. */
    void rehearse(ShardRequest request, Overhaul order, Runnable then) {
        tenure.agenda()
                .run(() -> containment.serve(request, order.reply(), () -> {
                    long wallUs = tenure.loop().wallUs();
                    ShardReply barred = refusal(request);
                    ShardReply refusal =
                            barred != null ? barred : order.refusal(tenure.building(), tenure.state(), wallUs);
                    if (refusal != null) {
                        order.reply().accept(refusal);
                        return;
                    }
                    LogEntry entry = order.entry(
                            tenure.building(), tenure.log().latestVersion(), term(), tenure.steadyUs(), wallUs);
                    entry.getFactsList().forEach(fact -> tenure.state()
                            .apply(fact, entry.getFormat(), new ShardState.Listener() {}));
                    then.run();
                }));
    }

    private void serve(ShardRequest request, Consumer<ShardReply> reply) {
        ShardReply refusal = refusal(request);
        if (refusal != null) {
            reply.accept(refusal);
        } else if (request.hasRoll()) {
            warrants.follow(request.getRoll(), submissions, reply);
        } else if (request.hasBar()) {
            warrants.bar(request.getBar().getBarredList(), submissions, reply);
        } else if (request.hasStatus()) {
            health.status(status -> reply.accept(ShardReply.newBuilder()
                    .setStatus(status.setLeader(transport.self()))
                    .build()));
        } else if (tenure.plan().source().getVersion() == 0) {
            reply.accept(Replies.unavailable("the shard of " + tenure.building() + " has no site yet"));
        } else if (request.hasSubmit() && tenure.isPaused()) {
            reply.accept(Replies.unavailable(tenure.building() + " takes no transactions: " + tenure.halted()));
        } else if ((request.hasSubmit() || request.hasRead() || request.hasDump())
                && tenure.duties().lapse() != null) {
            reply.accept(Replies.unavailable(
                    tenure.building() + " is halted: " + tenure.duties().lapse()));
        } else {
            switch (request.getKindCase()) {
                case SUBMIT -> submissions.submit(request.getSubmit(), request.getWarrant(), reply);
                case LOOK_UP -> submissions.lookUp(request.getLookUp(), reply);
                case READ -> reads.read(request.getRead(), request.getMostBytes(), reply);
                case EXPLAIN -> explainer.explain(request.getExplain(), reply);
                case DISABLE ->
                    renameGuard.screen(request.getDisable(), reply, () -> {
                        firings.disable(request.getDisable(), reply);
                        controls.reviewAll();
                    });
                case RENAME_NOTICE -> {
                    renameGuard.notice(request.getRenameNotice(), reply);
                    firings.reviewAll();
                }
                case HAND_BACK -> new HandBacks(tenure, cells).request(request.getHandBack(), reply);
                case INSPECT -> inspector.inspect(request.getInspect(), reply);
                case MEND -> mender.request(request.getMend(), reply);
                case DUMP -> reads.dump(request.getMostBytes(), reply);
                case ACTIONS -> reads.actions(request.getActions(), reply);
                case ACKNOWLEDGE -> {
                    health.acknowledge(request.getAcknowledge(), reply);
                    if (tenure.quarantine().followAlarms()) {
                        firings.followPlan();
                        controls.followPlan();
                    }
                }
                case SHELVE -> health.shelve(request.getShelve(), reply);
                case RESTORE_AUDIT -> {
                    tenure.log().record(Fact.newBuilder().setAuditRestored(request.getRestoreAudit()));
                    tenure.log()
                            .afterCommit(() -> reply.accept(ShardReply.newBuilder()
                                    .setAudit(AuditPage.getDefaultInstance())
                                    .build()));
                }
                case RAISE -> {
                    tenure.quarantine().raise(request.getRaise());
                    tenure.log().afterCommit(() -> reply.accept(ShardReply.getDefaultInstance()));
                }
                default ->
                    reply.accept(ShardReply.newBuilder()
                            .setMistake("the request is empty")
                            .build());
            }
        }
    }

    private void fromShard(String building, PeerMessage message) {
        if (tenure.plan().source().getVersion() == 0) {
            return;
        }
        switch (message.getKindCase()) {
            case DESCRIBE -> home.meanings().describe(building, message.getDescribe());
            case DESCRIBED -> home.meanings().described(building, message.getDescribed());
            case ADVANCE -> participant.advance(message.getAdvance());
            case PROGRESS -> {
                if (message.getProgress().getInternalError().isEmpty()) {
                    home.progress(building, message.getProgress());
                } else {
                    containment.branchFailed(building, message.getProgress());
                }
            }
            case CONCLUSION -> foreignStarts.hear(message.getConclusion());
            case INQUIRY -> home.inquiry(building, message.getInquiry());
            case SETTLED -> home.deliveries().settled(message.getSettled());
            case SHIPMENT -> parcels.receive(building, message.getShipment());
            case RECEIPT -> home.parcels().received(building, message.getReceipt());
            case FOLLOW -> feeds.follow(building, message.getFollow());
            case FEED -> feeds.feed(building, message);
            case HANDOVER -> handovers.heard(building, message.getHandover());
            case KIND_NOT_SET -> {}
        }
    }

    private void conclude(Conclusion conclusion) {
        firings.concluding(conclusion);
        participant.conclude(conclusion);
        followUps.heard(conclusion);
    }

    /** The resumption will wipe the sample anyway. A device that had to keep it would soon have no room to tell of later ones. */
    private void heardInPause(DeviceSpec device, GatewayItem item) {
        Sample sample = participant.devices().inPlan(device, item.getSample());
        long heardUpTo = firings.heardInPause(device, item.getIncarnation(), sample);
        if (item.getIncarnation() == tenure.state().device(device.getName()).incarnation()) {
            tenure.log()
                    .afterCommit(() -> cells.send(device, ShardItem.newBuilder().setLogged(heardUpTo)));
        }
    }

    private void bagChanged(String bag) {
        firings.bagChanged(bag);
        controls.bagChanged(bag);
        feeds.bagChanged(bag);
    }

    private void stagesChanged(TxnId txn) {
        followUps.changed(txn);
    }

    private void followPlan() {
        tenure.trace().renumber(tenure.plan().numbers());
        cells.followPlan();
        participant.sweeps().followPlan();
        participant.devices().followPlan();
        clock.followPlan();
        healthBag.followPlan();
        firings.followPlan();
        controls.followPlan();
        inspector.followPlan();
        mender.followPlan();
        handovers.followPlan();
    }

    private void logBooks(Booked.Builder booked) {
        tenure.log().recordLazily(Fact.newBuilder().setBooked(booked));
    }

    private void vital(String what, Runnable work) {
        tenure.duties().run(new Culprit.Duty(what, true), work);
    }

    private void deferrable(String what, Runnable work) {
        tenure.duties().run(new Culprit.Duty(what, false), work);
    }

    private void tick() {
        tenure.ticker().briskIf(!tenure.quarantine().isEmpty());
        vital("the watch for a suspended machine", tenure.suspensions()::look);
        vital("the care of gateways' sessions", cells::tick);
        vital("the clock", clock::tick);
        vital("the bag health", healthBag::tick);
        deferrable("the loops and derived bags", controls::tick);
        vital("the care of locks and events", participant::tick);
        vital("the care of rounds and deliveries", home::tick);
        deferrable("the watch for alarms", health::tick);
        deferrable("the work after then", followUps::tick);
        deferrable("the ending of holds", holdEndings::tick);
        vital("the following of other buildings' bags", feeds::tick);
        deferrable("the work on a new epoch", mender::tick);
        deferrable("the change to a new site", changeover::tick);
        deferrable("the handing over of devices", handovers::tick);
        deferrable("the logging of waste", () -> tenure.rations().tick(this::logBooks));
        vital("the keeping of time", tenure.log()::keepTime);
        deferrable("the indexing of bags", tenure.indexer()::poll);
    }
}
