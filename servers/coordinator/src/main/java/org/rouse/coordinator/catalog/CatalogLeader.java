package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Redundancy;
import org.rouse.coordinator.RevokedException;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.plans.DepartedUnits;
import org.rouse.coordinator.proto.CatalogFact;
import org.rouse.coordinator.proto.CatalogReply;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.Warrant;
import org.rouse.platform.Loop;
import org.rouse.shard.clients.RevocationGuard;
import org.rouse.site.Place;

/**
 * The catalog's leader for one term.
 *
 * <pre>
 * queued --its turn--> objected to, or worked out against the applied state and proposed
 * proposed --applied--> spreading --every node that is up has the new directory--> answered
 * </pre>
 *
 * Only one change is in the log at a time, so each is worked out against all before it. The wait for the directory to
 * spread means that a new token works, and a revoked one fails, on every node as soon as the admin is answered.
 */
final class CatalogLeader {
    private static final int MOST_QUEUED = 64;
    private static final long REACH_US = 5_000_000;
    private static final long SECOND_US = 1_000_000;
    private static final long TICK_US = 250_000;
    private static final long BUSY_TICK_US = 10_000;

    /** The edit of an entry that only proves who leads. */
    @SuppressWarnings("UnnecessaryLambda") // It is recognised by its identity.
    private static final UnaryOperator<Directory> BARRIER = directory -> directory;

    final CatalogErrors errors;
    private final CatalogState state;
    private final Consumer<CatalogFact> log;
    private final Loop loop;
    private final CatalogHost host;
    private final Installer installer;
    private final RollCall rollCall;
    private final LoadWatch loadWatch;
    private final SiteEditor editor;
    private final Deque<Change> queue = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** By its id, the warrant of each request that is open. */
    private final Map<Long, Warrant> warrants = new HashMap<>();

    private @Nullable Change proposed;
    private Loop.Timer ticker = () -> {};
    private long mayMendUs = Long.MIN_VALUE;
    private boolean stopped;

    CatalogLeader(
            CatalogState state,
            Consumer<CatalogFact> log,
            Loop loop,
            Executor background,
            CatalogHost host,
            Runnable resign) {
        errors = new CatalogErrors(state, host, loop, this::stop, resign);
        this.state = state;
        this.log = log;
        this.loop = loop;
        this.host = host;
        installer = new Installer(state, host, loop);
        rollCall = new RollCall(state, host);
        loadWatch = new LoadWatch(host);
        editor = new SiteEditor(state, this, host, loop, background);
    }

    void start(boolean overridden) {
        long wallUs = loop.wallUs();
        if (overridden && state.directory().getVersion() + host.directory().getVersion() > 0) {
            Directory forced = CatalogEpochs.forced(state.directory(), host.directory(), wallUs);
            change(0, logged -> forced, CatalogEpochs.renumbered(state, forced.getSiteVersion(), wallUs), result -> {});
        } else if (state.directory().getVersion() == 0) {
            change(new Change(
                    0,
                    founding -> CatalogEpochs.founded(founding, host, wallUs),
                    null,
                    CatalogActions.ofFounding(state.directory(), host, wallUs),
                    result -> {}));
        }
        tick();
    }

    void stop() {
        stopped = true;
        ticker.cancel();
        installer.stop();
        editor.stop();
    }

    boolean isStopped() {
        return stopped;
    }

    void answer(CatalogRequest request, Consumer<Result> result) {
        warrants.put(request.getId(), request.getWarrant());
        Consumer<Result> once = answer -> {
            warrants.remove(request.getId());
            result.accept(answer);
        };
        if (isVoid(request.getWarrant()) && !state.hasServed(request.getId())) {
            once.accept(revoked());
        } else {
            serve(request, once);
        }
    }

    private void serve(CatalogRequest request, Consumer<Result> result) {
        switch (request.getKindCase()) {
            case APPLY -> editor.apply(request, result);
            case CHECK_SITE -> editor.check(request.getCheckSite(), result);
            case FATE_OF ->
                confirm(led -> result.accept(
                        isSuccess(led)
                                ? reply(CatalogReply.newBuilder().setEditIsLost(editor.isLost(request.getFateOf())))
                                : led));
            case VERSIONS -> result.accept(versions(request.getWithDeparted()));
            case SOURCE -> source(request.getSource(), request.getWithPlans(), result);
            case ACTIONS ->
                result.accept(reply(CatalogReply.newBuilder().setActions(state.actions(request.getActions()))));
            case CREATE_TOKEN -> createToken(request, result);
            case SIGN_OUT -> revoke(request, d -> TokenChanges.withoutSession(d, request.getWarrant()), result);
            case REVOKE_TOKEN -> revokeToken(request, result);
            case REVOKE_CERTIFICATE -> revokeCertificate(request, result);
            case RESTORE_AUDIT -> change(new Change(0, BARRIER, null, null, request.getRestoreAudit(), result));
            case RESTORE_REVOCATIONS ->
                revoke(
                        request,
                        d -> RevocationBackup.restored(
                                People.restored(
                                        d, request.getRestoreRevocations().getPeopleList()),
                                request.getRestoreRevocations(),
                                request.getWarrant(),
                                host.firstTokenHash()),
                        result);
            case RENEW_CERTIFICATES ->
                change(request, d -> Certificates.withRenewals(d, request.getRenewCertificates()), result);
            case ADD_COORDINATOR ->
                change(
                        request,
                        d -> Directories.withCoordinator(
                                d,
                                request.getAddCoordinator(),
                                host.listedPlace(request.getAddCoordinator()),
                                this::isUp),
                        result);
            case PLACE_COORDINATOR ->
                change(request, d -> Directories.withPlace(d, request.getPlaceCoordinator(), this::isUp), result);
            case REMOVE_COORDINATOR ->
                change(request, d -> Directories.withLeaving(d, request.getRemoveCoordinator(), this::isUp), result);
            case SET_REPLICAS ->
                change(request, d -> Directories.withReplicas(d, request.getSetReplicas(), this::isUp), result);
            case AUDIT, KIND_NOT_SET ->
                result.accept(mistakes(List.of("the catalog's leader does not know this request")));
        }
    }

    /** Tells {@code logged} when the change has been applied here, or why it was not made. */
    void change(long request, UnaryOperator<Directory> edit, @Nullable SiteChange site, Consumer<Result> logged) {
        change(new Change(request, edit, site, site == null ? null : CatalogActions.of(site.getSite()), logged));
    }

    /** Tells {@code logged} once a new entry is applied, which proves that no later leader had been elected at the call. */
    void confirm(Consumer<Result> logged) {
        confirm(0, logged);
    }

    /** The same, and the request then counts as served. */
    void confirm(long request, Consumer<Result> logged) {
        change(request, BARRIER, null, logged);
    }

    private void change(Change change) {
        if (queue.size() >= MOST_QUEUED) {
            change.logged.accept(LeaderCaller.unavailable("the catalog has too many changes waiting; ask again"));
            return;
        }
        queue.add(change);
        proposeNext();
    }

    void applied() {
        Change change = proposed;
        proposed = null;
        if (change != null && !stopped) {
            change.logged.accept(reply(CatalogReply.newBuilder()));
        }
        proposeNext();
    }

    /** Runs the task once every node that is up has the present directory, and every shard that can be reached its present plan. */
    void whenInstalled(Runnable task) {
        long siteVersion = state.directory().getSiteVersion();
        whenSpread(() -> await(() -> installer.hasInstalled(siteVersion), task));
    }

    /** Of the shards that cannot install their plans. */
    List<String> installFailures() {
        return installer.failures();
    }

    /** The sites that are out of reach, and may lack their present plans or hold up a move. */
    List<String> sitesBehind() {
        return installer.sitesBehind();
    }

    static Result reply(CatalogReply.Builder reply) {
        return Result.newBuilder().setCatalog(reply).build();
    }

    static Result mistakes(List<String> mistakes) {
        return reply(CatalogReply.newBuilder().addAllMistakes(mistakes));
    }

    static Result outOfReach(String what) {
        return reply(CatalogReply.newBuilder().setOutOfReach(what));
    }

    /** For a building that has not answered what an edit has to know beforehand. */
    static Result unanswered(CatalogHost host, String building, String why) {
        String site = host.siteHiding(building);
        return site == null
                ? LeaderCaller.unavailable(why)
                : outOfReach("nothing was changed: " + Place.describe(site) + " cannot be reached, so " + why
                        + ". Leave that part of the edit until its line is back");
    }

    static boolean isSuccess(Result result) {
        return result.hasCatalog()
                && result.getCatalog().getMistakesCount() == 0
                && result.getCatalog().getOutOfReach().isEmpty();
    }

    private void change(CatalogRequest request, UnaryOperator<Directory> edit, Consumer<Result> answer) {
        change(new Change(request.getId(), edit, null, CatalogActions.of(request, loop.wallUs()), result -> {
            if (isSuccess(result)) {
                whenSpread(() -> answer.accept(result));
            } else {
                answer.accept(result);
            }
        }));
    }

    /** Each try of an order draws its own secret, and only the first try's is on record. */
    private void createToken(CatalogRequest request, Consumer<Result> answer) {
        StoredToken token = request.getCreateToken();
        change(request, d -> TokenChanges.with(d, token, loop.wallUs()), result -> {
            boolean works = state.directory().getTokensList().stream()
                    .anyMatch(kept -> kept.getHash().equals(token.getHash()));
            answer.accept(
                    works || !isSuccess(result)
                            ? result
                            : mistakes(List.of(TokenChanges.whyNoSecret(state.directory(), token.getName()))));
        });
    }

    /** One that has been revoked already is only taken to the shards, so that asking again is safe. */
    private void revokeToken(CatalogRequest request, Consumer<Result> answer) {
        if (state.hasRevoked(request.getRevokeToken())) {
            // A leader that has been deposed may lack a newer token of that name, and cannot log.
            change(request.getId(), UnaryOperator.identity(), null, result -> whenReached(result, answer));
        } else {
            revoke(request, d -> TokenChanges.without(d, request.getRevokeToken()), answer);
        }
    }

    /** Certificates are dated to the second, and one that is issued after the answer must count as later. */
    private void revokeCertificate(CatalogRequest request, Consumer<Result> answer) {
        String node = request.getRevokeCertificate();
        if (request.hasRenewalsIssued()) {
            revoke(request, d -> withRevoked(d, node, request.getRenewalsIssued(), 0), answer);
        } else {
            revoke(
                    request,
                    d -> withRevoked(d, node, 0, loop.wallUs() / SECOND_US),
                    result -> loop.after(isSuccess(result) ? SECOND_US : 0, () -> answer.accept(result)));
        }
    }

    private Directory withRevoked(Directory directory, String node, int renewalsIssued, long issuedAfterS) {
        Directory next = Certificates.withRevoked(directory, state.book(), node, renewalsIssued, issuedAfterS);
        if (!Certificates.standing(directory, node).getRevoked()
                && new Redundancy(directory, host::heartbeat).isNeededForAMajority(node)) {
            throw new Directories.Objection(
                    "without " + node + " a shard would lose its majority, since other coordinators are down or"
                            + " rejoining; bring those back first. To shut it out at once, cut it off from the network");
        }
        return next;
    }

    private void revoke(CatalogRequest request, UnaryOperator<Directory> edit, Consumer<Result> answer) {
        change(new Change(
                request.getId(),
                d -> RollCall.withRevocation(edit.apply(d)),
                null,
                CatalogActions.of(request, loop.wallUs()),
                result -> whenReached(result, answer)));
    }

    private void whenReached(Result logged, Consumer<Result> answer) {
        if (!isSuccess(logged)) {
            answer.accept(logged);
            return;
        }
        long version = rollCall.demand();
        long dueUs = loop.nowUs() + REACH_US;
        await(() -> rollCall.unreached(version).isEmpty() || loop.nowUs() >= dueUs, () -> {
            List<String> unreached = rollCall.unreached(version);
            List<String> sites = host.sitesOutOfReach();
            if (unreached.isEmpty() && !sites.isEmpty()) {
                answer.accept(
                        outOfReach(
                                "the revocation holds everywhere but at " + Place.describe(sites)
                                        + ", which cannot be reached. It will once the line is back; an admin there can revoke a token meanwhile"));
                return;
            }
            sites.forEach(site -> unreached.add(Place.describe(site)));
            answer.accept(
                    unreached.isEmpty()
                            ? logged
                            : LeaderCaller.unavailable(
                                    "the revocation is on record, but may not hold yet in "
                                            + String.join(", ", unreached)
                                            + ", which did not confirm it. It will once they can be reached; ask again to find out"));
        });
    }

    private boolean isVoid(Warrant warrant) {
        return RevocationGuard.voids(Tokens.roll(state.directory()), warrant);
    }

    private static Result revoked() {
        return reply(CatalogReply.newBuilder().addMistakes(RevokedException.WHY).setRevoked(true));
    }

    private void proposeNext() {
        while (!stopped && proposed == null && !queue.isEmpty()) {
            Change change = queue.remove();
            if (state.hasServed(change.request)) {
                change.logged.accept(reply(CatalogReply.newBuilder()));
                continue;
            }
            if (isVoid(warrants.getOrDefault(change.request, Warrant.getDefaultInstance()))) {
                change.logged.accept(revoked());
                continue;
            }
            CatalogFact.Builder fact = CatalogFact.newBuilder().setRequest(change.request);
            try {
                Directory edited = change.edit.apply(state.directory());
                int step = change.edit.equals(BARRIER) ? 0 : 1;
                fact.setDirectory(edited.toBuilder()
                        .setVersion(
                                Math.max(edited.getVersion(), state.directory().getVersion()) + step));
            } catch (Directories.Objection objection) {
                change.logged.accept(mistakes(List.of(String.valueOf(objection.getMessage()))));
                continue;
            } catch (RuntimeException | StackOverflowError error) {
                change.logged.accept(errors.report(error));
                continue;
            }
            if (change.site != null) {
                fact.setSite(change.site);
            }
            if (change.restored != null) {
                fact.setAuditRestored(change.restored);
            }
            if (change.action != null) {
                fact.setAction(
                        CatalogEpochs.isForced(fact.getSite().getSite())
                                ? change.action.toBuilder()
                                        .setUndoesAfterUs(state.lastActionUs())
                                        .build()
                                : change.action);
            }
            fact.setFormat(ClusterVersions.of(fact.getDirectory()));
            host.release().requireWritable(fact.getFormat(), fact.build());
            proposed = change;
            log.accept(fact.build());
        }
    }

    private Result versions(boolean withDeparted) {
        CatalogReply.Builder reply = CatalogReply.newBuilder();
        if (withDeparted) {
            reply.addAllDeparted(DepartedUnits.of(state.book()));
            state.plans().forEach(plan -> reply.putPlanVersions(plan.getBuilding(), plan.getVersion()));
        }
        state.sites().forEach(site -> reply.addSites(site.toBuilder().clearSource()));
        return reply(reply);
    }

    /** A plan, a backup and a replacement all take the present version's files for what the buildings run. */
    private void source(long version, boolean withPlans, Consumer<Result> answer) {
        Result files = withPlans ? plans(version) : source(version);
        if (isSuccess(files) && version == state.directory().getSiteVersion() && CatalogEpochs.isUnsettled(state)) {
            RunningPlans.whenKnown(host, state, () -> answer.accept(files), answer);
        } else {
            answer.accept(files);
        }
    }

    private Result plans(long version) {
        long inForce = state.directory().getSiteVersion();
        return version == inForce
                ? reply(CatalogReply.newBuilder()
                        .setCompiled(SiteChange.newBuilder()
                                .addAllPlans(state.plans())
                                .addAllCells(state.book())))
                : mistakes(List.of(SiteEditor.staleBase(version, inForce)));
    }

    private Result source(long version) {
        for (StoredSite site : state.sites()) {
            if (site.getVersion() == version) {
                return version != state.directory().getSiteVersion()
                                && site.getWhy().equals(ActionLog.AFTER_A_LOST_CLUSTER)
                        ? mistakes(List.of("version " + version
                                + " is the empty site that a restore began with, and going back to it would remove every device and bag;"
                                + " apply the files that you want instead"))
                        : reply(CatalogReply.newBuilder().addSites(site));
            }
        }
        return mistakes(List.of("the catalog does not keep a version " + version + "; list the versions that it has"));
    }

    private void whenSpread(Runnable task) {
        long version = state.directory().getVersion();
        await(() -> isSpread(version), task);
    }

    /** Runs the task once each node has the present directory, is seen to be down, or has outlived the wait, as with a hung disk. */
    void whenDeathsHaveShown(Runnable task) {
        long version = state.directory().getVersion();
        long dueUs = loop.nowUs() + REACH_US;
        await(() -> isSpread(version) || loop.nowUs() >= dueUs, task);
    }

    private boolean isSpread(long version) {
        return state.directory().getCoordinatorsList().stream().allMatch(seat -> isInformed(seat.getNode(), version));
    }

    boolean isUp(String node) {
        Heartbeat beat = host.heartbeat(node);
        return beat != null && !beat.getDiskHangs();
    }

    private boolean isInformed(String node, long version) {
        Heartbeat beat = host.heartbeat(node);
        return beat == null || beat.getDiskHangs() || beat.getDirectoryVersion() >= version;
    }

    private void await(BooleanSupplier condition, Runnable task) {
        waiters.add(new Waiter(condition, task));
        tickAfter(0);
    }

    private void tick() {
        installer.push();
        rollCall.push();
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.condition.getAsBoolean()) {
                waiters.remove(waiter);
                waiter.task.run();
            }
        }
        if (proposed == null && queue.isEmpty()) {
            Directory tidy = installer.withInstalls(CatalogEpochs.withFoundings(
                    isMoving() ? tidied(state.directory()) : state.directory(), host, this::isUp));
            if (!tidy.equals(state.directory())) {
                change(0, directory -> tidy, null, result -> {});
            }
        }
        if (proposed == null && queue.isEmpty()) {
            Directory upgraded = CatalogEpochs.upgraded(state, host);
            if (!upgraded.equals(state.directory())) {
                change(0, directory -> upgraded, null, result -> {});
            }
        }
        mendPlacement();
        Map<String, Long> loads = loadWatch.look(state.directory(), loop.nowUs());
        if (loads != null) {
            change(0, directory -> LeadsByLoad.spread(LoadWatch.withLoads(directory, loads)), null, result -> {});
        }
        tickAfter(waiters.isEmpty() ? TICK_US : BUSY_TICK_US);
    }

    /** A group is misplaced after the founding, and after it had to make do with the nodes that were up. */
    private void mendPlacement() {
        if (proposed != null || !queue.isEmpty() || loop.nowUs() < mayMendUs) {
            return;
        }
        mayMendUs = loop.nowUs() + SECOND_US;
        Directory now = state.directory();
        Directory mended = Places.isAnyMisplaced(now) ? Balancer.balance(now, this::isUp) : now;
        if (!mended.equals(now)) {
            change(0, directory -> mended, null, result -> {});
        }
    }

    private void tickAfter(long delayUs) {
        ticker.cancel();
        if (!stopped) {
            ticker = loop.after(delayUs, () -> errors.guard(this::tick));
        }
    }

    private boolean isMoving() {
        return state.directory().getCoordinatorsList().stream().anyMatch(Seat::getLeaving)
                || Directories.placements(state.directory()).stream()
                        .anyMatch(group -> group.getHoldersCount() > group.getWantedCount());
    }

    private Directory tidied(Directory directory) {
        Directory seats = Directories.withoutLeavers(directory, node -> isInformed(node, directory.getVersion()));
        return Balancer.keepingTheLiving(
                Directories.withMovesDone(Directories.awaitingTheLiving(seats, this::isUp), this::hasMoved),
                this::isUp,
                host::wasEverUp);
    }

    private boolean hasMoved(Placement group) {
        for (String node : group.getWantedList()) {
            Heartbeat beat = host.heartbeat(node);
            for (Lead lead : beat == null ? List.<Lead>of() : beat.getLeadsList()) {
                if (lead.getGroup().equals(group.getGroup())
                        && lead.getSettledIn() == state.directory().getVersion()) {
                    return true;
                }
            }
        }
        return false;
    }

    private record Change(
            long request,
            UnaryOperator<Directory> edit,
            @Nullable SiteChange site,
            @Nullable Action action,
            @Nullable AuditPage restored,
            Consumer<Result> logged) {
        Change(
                long request,
                UnaryOperator<Directory> edit,
                @Nullable SiteChange site,
                @Nullable Action action,
                Consumer<Result> logged) {
            this(request, edit, site, action, null, logged);
        }
    }

    private record Waiter(BooleanSupplier condition, Runnable task) {}
}
