package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.IdleEdits;
import org.rouse.coordinator.plans.LostAddresses;
import org.rouse.coordinator.plans.PlanChange;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.coordinator.plans.RuleMoves;
import org.rouse.coordinator.plans.RuleSuccessors;
import org.rouse.coordinator.plans.SavedAddresses;
import org.rouse.coordinator.plans.TupleLosses;
import org.rouse.coordinator.plans.UnitReplacement;
import org.rouse.coordinator.proto.CatalogReply;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.EditOfABuilding;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.SiteSummary;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.platform.Loop;
import org.rouse.site.Mistake;
import org.rouse.site.Place;
import org.rouse.site.Residence;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;
import org.rouse.site.StoreBag;

/**
 * Turns a site's files into its next version: queued, compiled off the loop, checked with the shards, logged, installed, answered. One site is
 * compiled at a time, and the next only once it has been logged, because each starts from the last one's addresses.
 */
final class SiteEditor {
    private static final int MOST_OPEN = 8;
    private static final int MOST_BUILDINGS = 2000;
    private static final int MOST_IDLE_EDITS = 1000;

    private final CatalogState state;
    private final CatalogLeader leader;
    private final CatalogHost host;
    private final Loop loop;
    private final Executor background;
    private final Deque<Edit> queue = new ArrayDeque<>();
    private int installing;
    private boolean stopped;

    SiteEditor(CatalogState state, CatalogLeader leader, CatalogHost host, Loop loop, Executor background) {
        this.host = host;
        this.state = state;
        this.leader = leader;
        this.loop = loop;
        this.background = background;
    }

    void stop() {
        stopped = true;
    }

    void apply(CatalogRequest request, Consumer<Result> answer) {
        StoredSite site = request.getApply();
        EditWaivers editWaivers = new EditWaivers(
                site.getAbandonHolds(), request.getDisarmList(), request.getDropTuplesList(), request.getFireAgain());
        enqueue(new Edit(request.getId(), site, editWaivers, false, answer, loop.wallUs(), new ArrayList<>()));
    }

    /** Answers with whatever in the files, or among the disabled rules, stands in the way of this site. */
    void check(StoredSite site, Consumer<Result> answer) {
        enqueue(new Edit(0, site, EditWaivers.ALL, true, answer, loop.wallUs(), new ArrayList<>()));
    }

    /** Ask only once this leader has applied an entry of its own, so that no earlier one can still commit the edit. */
    boolean isLost(EditOfABuilding asked) {
        return queue.stream().noneMatch(edit -> edit.id == asked.getEdit())
                && state.plans().stream()
                        .noneMatch(plan -> plan.getBuilding().equals(asked.getBuilding())
                                && plan.getVersion() > asked.getInstalled());
    }

    private void enqueue(Edit edit) {
        if (queue.size() + installing >= MOST_OPEN) {
            edit.answer.accept(LeaderCaller.unavailable(
                    "earlier sites are still being installed; see the status for a shard without a leader"));
            return;
        }
        queue.add(edit);
        if (queue.size() == 1) {
            compileNext();
        }
    }

    private void compileNext() {
        Edit edit = queue.peek();
        if (edit == null) {
            return;
        }
        if (CatalogEpochs.isUnsettled(state)) {
            RunningPlans.ask(
                    host,
                    CatalogEpochs.plansOfAllShards(state),
                    plans -> goOn(edit, () -> compileFrom(edit, plans)),
                    why -> goOn(edit, () -> refuse(edit, why)));
        } else {
            compileFrom(edit, state.plans());
        }
    }

    private void goOn(Edit edit, Runnable next) {
        if (!stopped) {
            leader.errors.guard(edit.answer, next);
        }
    }

    private void compileFrom(Edit edit, List<StoredPlan> plans) {
        Directory directory = state.directory();
        long version = directory.getSiteVersion() + 1;
        boolean unsettled = CatalogEpochs.isUnsettled(state);
        boolean onlyUnits = !unsettled && edit.site.getUnitsCount() > 0 && hasFilesInForce(edit);
        boolean stored = hasBeenInForce(edit);
        long heapBytes = host.heapBytes();
        List<StoredPlan> logged = state.plans();
        List<CellEntry> book = state.book();
        boolean repeated = state.hasServed(edit.request);
        background.execute(() -> {
            Runnable next = compile(
                    edit,
                    repeated,
                    plans,
                    directory,
                    () -> onlyUnits
                            ? refitted(edit, directory, plans, book)
                            : compiled(
                                    edit,
                                    stored,
                                    ClusterVersions.of(directory),
                                    heapBytes,
                                    version,
                                    plans,
                                    unsettled ? LostAddresses.mend(book, logged, plans) : book,
                                    unsettled));
            loop.execute(() -> goOn(edit, next));
        });
    }

    // This runs in the background, and gives back what is to be done on the loop.
    private Runnable compile(
            Edit edit, boolean repeated, List<StoredPlan> plans, Directory directory, Supplier<Draft> work) {
        try {
            Draft draft = work.get();
            if (repeated) {
                return () -> answerAgain(edit, draft);
            }
            List<String> objections = new ArrayList<>(Places.objections(directory, draft.residences));
            objections.addAll(
                    SavedAddresses.objections(edit.site.getUnitsList(), plans, draft.compiled.changedPlans()));
            if (!objections.isEmpty()) {
                return () -> refuse(edit, CatalogLeader.mistakes(objections));
            }
            List<PlanChange> changes = PlanChange.between(plans, draft.compiled.changedPlans());
            RuleSuccessors successors = new RuleSuccessors(changes);
            RuleMoves moves = new RuleMoves(plans, changes, successors);
            Consumer<Result> refusal = why -> refuse(edit, why);
            if (edit.onlyChecks) {
                return () -> DisableCarrier.check(host, moves, refusal);
            }
            TupleLosses losses = new TupleLosses(changes, edit.editWaivers);
            MatchCarrier matches = new MatchCarrier(host, changes, successors, ClusterVersions.of(directory), refusal);
            Runnable logging = () -> leader.errors.guard(edit.answer, () -> log(edit, draft, losses, matches));
            RenameNotice notice = RenameNotice.newBuilder()
                    .setEdit(edit.id)
                    .setVersion(draft.version)
                    .build();
            DisableCarrier carrier =
                    new DisableCarrier(host, moves, notice, () -> matches.collect(notice, logging), refusal);
            Runnable carrying = () -> {
                if (!hasAnotherBase(edit, draft.version)) {
                    edit.whenOver.add(carrier::conclude);
                    carrier.next();
                } else {
                    logging.run();
                }
            };
            draft.summary.addAllWarnings(
                    IdleEdits.of(changes).stream().limit(MOST_IDLE_EDITS).toList());
            Runnable surveying = new EditSurvey(
                    host,
                    loop,
                    changes,
                    successors,
                    matches.awaitedVersions(),
                    edit.editWaivers,
                    losses,
                    carrying,
                    refusal)::askNext;
            return () -> findTheLiving(edit, draft, surveying);
        } catch (SiteMistakes mistakes) {
            return () -> refuse(edit, CatalogLeader.mistakes(texts(mistakes.mistakes())));
        } catch (RuntimeException | StackOverflowError error) {
            return () -> refuse(edit, leader.errors.report(error));
        }
    }

    /** A new shard's founders are chosen once, and a node that has only just died still seems to be up. */
    private void findTheLiving(Edit edit, Draft draft, Runnable next) {
        Set<String> placed = state.directory().getShardsList().stream()
                .map(Placement::getGroup)
                .collect(Collectors.toSet());
        if (placed.isEmpty() || placed.containsAll(draft.buildings)) {
            next.run();
            return;
        }
        leader.change(0, UnaryOperator.identity(), null, result -> {
            if (CatalogLeader.isSuccess(result)) {
                leader.whenDeathsHaveShown(() -> leader.errors.guard(edit.answer, next));
            } else {
                refuse(edit, result);
            }
        });
    }

    private static Draft compiled(
            Edit edit,
            boolean stored,
            int clusterVersion,
            long heapBytes,
            long version,
            List<StoredPlan> plans,
            List<CellEntry> book,
            boolean unsettled) {
        SiteFiles files = Compression.files(edit.site.getSource());
        Site site = stored ? SiteLoader.loadStored(files) : SiteLoader.loadWithin(files, heapBytes);
        checkFitsCluster(site);
        CompiledSite compiled =
                PlanCompiler.compile(site, stored, clusterVersion, version, plans, book, edit.site.getUnitsList());
        return new Draft(
                version,
                site.buildings(),
                site.residences(),
                site.bags(),
                unsettled ? CatalogEpochs.withEveryPlan(compiled, plans, version) : compiled,
                SiteSummary.newBuilder()
                        .setDevices(site.devices().size())
                        .setRules(site.rules().size())
                        .addAllWarnings(texts(site.warnings())));
    }

    private static Draft refitted(Edit edit, Directory directory, List<StoredPlan> plans, List<CellEntry> book) {
        long version = directory.getSiteVersion() + 1;
        UnitReplacement unitReplacement = UnitReplacement.of(version, plans, book, edit.site.getUnitsList());
        return new Draft(
                version,
                new TreeSet<>(directory.getBuildingsList()),
                Places.residences(directory),
                null,
                new CompiledSite(unitReplacement.changedPlans(), unitReplacement.book(), directory.getCellsList()),
                SiteSummary.newBuilder().setDevices(unitReplacement.devices()).setRules(unitReplacement.rules()));
    }

    /** A restore brings its units, and a rollback the files of a version that is still kept. */
    private boolean hasBeenInForce(Edit edit) {
        return edit.site.getUnitsCount() > 0
                || state.sites().stream().anyMatch(kept -> kept.getSource().equals(edit.site.getSource()));
    }

    private static boolean hasAnotherBase(Edit edit, long version) {
        return edit.site.getBase() != 0 && edit.site.getBase() != version - 1;
    }

    static String staleBase(long base, long inForce) {
        return "the change was made against version " + base + ", but version " + inForce
                + " is in force; plan it again";
    }

    private boolean hasFilesInForce(Edit edit) {
        List<StoredSite> sites = state.sites();
        return !sites.isEmpty() && sites.get(sites.size() - 1).getSource().equals(edit.site.getSource());
    }

    private static void checkFitsCluster(Site site) {
        if (site.buildings().size() > MOST_BUILDINGS) {
            throw new SiteMistakes(List.of(new Mistake(
                    "devices.csv",
                    0,
                    "a site has at most " + MOST_BUILDINGS + " buildings; the first part of a name is its building")));
        }
    }

    private void log(Edit edit, Draft draft, TupleLosses losses, MatchCarrier matches) {
        if (stopped) {
            return;
        }
        long version = draft.version;
        CompiledSite compiled = draft.compiled;
        SiteSummary.Builder summary = draft.summary.setBuildings(draft.buildings.size());
        if (compiled.changedPlans().isEmpty() && hasFilesInForce(edit)) {
            // Its id is logged, or a repeat would undo a later version.
            leader.confirm(edit.request, result -> {
                if (CatalogLeader.isSuccess(result)) {
                    install(edit, summary.setVersion(version - 1));
                } else {
                    refuse(edit, result);
                }
            });
            return;
        }
        if (hasAnotherBase(edit, version)) {
            refuse(edit, CatalogLeader.mistakes(List.of(staleBase(edit.site.getBase(), version - 1))));
            return;
        }
        if (!ClusterVersions.canInstall(state.directory(), host.release(), compiled.changedPlans())) {
            refuse(
                    edit,
                    CatalogLeader.mistakes(List.of(
                            "the site uses something that not every coordinator knows yet; finish the upgrade first")));
            return;
        }
        SiteChange change = SiteChange.newBuilder()
                .setSite(edit.site.toBuilder()
                        .clearUnits()
                        .clearAbandonHolds()
                        .setVersion(version)
                        .setAtUs(loop.wallUs()))
                .addAllPlans(compiled.changedPlans().stream()
                        .map(matches::withInheritance)
                        .map(losses::withConsent)
                        .toList())
                .addAllCells(compiled.book())
                .build();
        boolean replaces = version == 1 && change.getSite().getWhy().equals(ActionLog.AFTER_A_LOST_CLUSTER);
        leader.change(
                edit.request,
                d -> KeptSites.withStoreBags(
                        Directories.withSite(
                                replaces
                                        ? d.toBuilder()
                                                .setReplacesALostCluster(true)
                                                .build()
                                        : d,
                                version,
                                draft.buildings,
                                draft.residences,
                                compiled,
                                leader::isUp),
                        draft.bags),
                change,
                result -> {
                    if (CatalogLeader.isSuccess(result)) {
                        install(edit, summary.setVersion(version).setChanged(true));
                    } else {
                        // The next leader may yet commit it.
                        edit.whenOver.clear();
                        refuse(edit, result);
                    }
                });
    }

    /** For an edit that has been made, perhaps some versions ago. */
    private void answerAgain(Edit edit, Draft draft) {
        long inForce = state.directory().getSiteVersion();
        Optional<StoredSite> latest = state.sites().stream()
                .filter(kept -> kept.getSource().equals(edit.site.getSource()))
                .max(Comparator.comparing((StoredSite kept) -> kept.getWho().equals(edit.site.getWho()))
                        .thenComparingLong(StoredSite::getVersion));
        long made = latest.map(StoredSite::getVersion).orElse(inForce);
        if (made < inForce) {
            draft.summary.addWarnings("version " + inForce + " has been applied since, and is in force");
        }
        install(
                edit,
                draft.summary
                        .setBuildings(draft.buildings.size())
                        .setVersion(made)
                        .setChanged(true));
    }

    private void install(Edit edit, SiteSummary.Builder summary) {
        installing++;
        leader.whenInstalled(() -> {
            installing--;
            List<String> failures = leader.installFailures();
            List<String> behind = leader.sitesBehind();
            if (!failures.isEmpty()) {
                edit.answer.accept(CatalogLeader.mistakes(failures));
                return;
            }
            edit.whenOver.forEach(each -> each.accept(true));
            if (behind.isEmpty()) {
                host.sitesOutOfReach()
                        .forEach(site -> summary.addWarnings(Place.describe(site)
                                + " cannot be reached, but has all that it needs of this version"));
                edit.answer.accept(CatalogLeader.reply(CatalogReply.newBuilder().setApplied(summary)));
            } else {
                edit.answer.accept(
                        CatalogLeader.outOfReach(
                                "version " + summary.getVersion() + " is in force everywhere but at "
                                        + Place.describe(behind)
                                        + ", which cannot be reached. It will be once the line is back; apply it again to find out"));
            }
        });
        queue.remove();
        compileNext();
    }

    private void refuse(Edit edit, Result why) {
        edit.whenOver.forEach(each -> each.accept(false));
        edit.answer.accept(why);
        queue.remove();
        compileNext();
    }

    private static List<String> texts(List<Mistake> mistakes) {
        return mistakes.stream().map(Mistake::toString).toList();
    }

    /** {@code bags} is null if they stay as they are. */
    private record Draft(
            long version,
            SortedSet<String> buildings,
            Map<String, Residence> residences,
            @Nullable List<StoreBag> bags,
            CompiledSite compiled,
            SiteSummary.Builder summary) {}

    /** {@code whenOver} are told whether it is installed, once it is or is sure never to be. */
    private record Edit(
            long request,
            StoredSite site,
            EditWaivers editWaivers,
            boolean onlyChecks,
            Consumer<Result> answer,
            long id,
            List<Consumer<Boolean>> whenOver) {}
}
