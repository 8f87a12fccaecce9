package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.plans.DisarmedRules;
import org.rouse.coordinator.plans.PlanChange;
import org.rouse.coordinator.plans.RepeatedFirings;
import org.rouse.coordinator.plans.RuleSuccessors;
import org.rouse.coordinator.plans.StrandedWork;
import org.rouse.coordinator.plans.TupleLosses;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.LatchRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.platform.Loop;
import org.rouse.rules.Names;

/**
 * Asks the shards, one after another, whether a change of the site is safe: that they have the version before it, and that it would
 * cut off no pending part, strand no hold, disarm no safety rule, repeat no firing and lose no tuple, but for those that its author has accepted. A rule may
 * still commit between their answers and the change, and its shard then raises the alarm {@code dropped}, {@code orphan} or {@code kept}.
 */
final class EditSurvey {
    private static final int DEVICES_A_PAGE = 1_000;
    private static final int OLDEST_LOCKS = 10_000;
    private static final int MOST_TOLD = 100;
    private static final long POLL_US = 100_000;
    /** How long a shard has to install the version before, and a device to apply a part. */
    private static final long PATIENCE_US = 5_000_000;

    private final CatalogHost host;
    private final Loop loop;
    private final StrandedWork strandedWork;
    private final DisarmedRules disarming;
    private final TupleLosses losses;
    private final Runnable clear;
    private final Consumer<Result> refusal;
    private final Deque<Runnable> questions = new ArrayDeque<>();
    private final List<String> stranded = new ArrayList<>();
    private final List<String> harmed = new ArrayList<>();
    private boolean strandsHolds;

    EditSurvey(
            CatalogHost host,
            Loop loop,
            List<PlanChange> changes,
            RuleSuccessors successors,
            Map<String, Long> awaitedVersions,
            EditWaivers editWaivers,
            TupleLosses losses,
            Runnable clear,
            Consumer<Result> refusal) {
        this.host = host;
        this.loop = loop;
        strandedWork = new StrandedWork(changes, editWaivers);
        disarming = new DisarmedRules(changes, successors, editWaivers);
        this.losses = losses;
        this.clear = clear;
        this.refusal = refusal;
        Map<String, Long> versions = new TreeMap<>(editWaivers.abandonsHolds() ? Map.of() : awaitedVersions);
        versions.putAll(strandedWork.reseated());
        versions.forEach((building, version) ->
                questions.add(() -> awaitVersion(building, version, loop.nowUs() + PATIENCE_US)));
        for (String building : strandedWork.buildingsWithParts()) {
            questions.add(() -> awaitParts(building, any -> true, loop.nowUs() + PATIENCE_US));
        }
        strandedWork.buildings().forEach(building -> questions.add(() -> askHolds(building, "")));
        strandedWork.buildingsWithLatches().forEach(building -> questions.add(() -> askLatches(building, "")));
        strandedWork
                .buildingsWithEmigrants()
                .forEach(building -> questions.add(() -> askDevices(building, "", strandedWork::amongDevices)));
        strandedWork.devicesWithEvents().forEach(device -> questions.add(() -> askEvents(device)));
        harmed.addAll(disarming.ended());
        disarming.buildings().forEach(building -> questions.add(() -> askDevices(building, "", disarming::among)));
        RepeatedFirings repeats = new RepeatedFirings(editWaivers.firesAgain() ? List.of() : successors.restarted());
        repeats.buildings().forEach(building -> questions.add(() -> askProgress(building, repeats)));
        // These go last, so that little time is left for a rule to fill a bag.
        losses.bags().forEach(bag -> questions.add(() -> askTuples(bag)));
    }

    void askNext() {
        if (!questions.isEmpty() && stranded.size() + harmed.size() < MOST_TOLD) {
            questions.remove().run();
        } else if (stranded.isEmpty() && harmed.isEmpty()) {
            clear.run();
        } else {
            List<String> told = new ArrayList<>(stranded.subList(0, Math.min(stranded.size(), MOST_TOLD)));
            if (!told.isEmpty()) {
                told.set(
                        told.size() - 1,
                        told.get(told.size() - 1)
                                + (strandsHolds
                                        ? ". 'rouse holds --release OWNER' ends all the holds of one owner"
                                        : "")
                                + "; if a device cannot be reached any more, --abandon-holds applies the site regardless");
            }
            told.addAll(harmed.subList(0, Math.min(harmed.size(), MOST_TOLD)));
            if (!questions.isEmpty() || harmed.size() > MOST_TOLD) {
                told.add(
                        "there may be more, which 'rouse plan' lists; --disarm also takes a template's name, and both flags a glob");
            }
            refusal.accept(CatalogLeader.mistakes(told));
        }
    }

    private void awaitVersion(String building, long version, long untilUs) {
        Question question = Question.newBuilder()
                .setInstall(StoredPlan.newBuilder().setBuilding(building).setVersion(version))
                .build();
        host.call(building, question, result -> {
            if (result.getInstalled() >= version) {
                askNext();
            } else if (loop.nowUs() < untilUs) {
                loop.after(POLL_US, () -> awaitVersion(building, version, untilUs));
            } else {
                refusal.accept(CatalogLeader.unanswered(
                        host,
                        building,
                        building + " has no leader, or has yet to install version " + version + " of the site"));
            }
        });
    }

    /** Only the parts that were pending at the first look count, or a busy device could never be removed. */
    private void awaitParts(String building, Predicate<String> counts, long untilUs) {
        askParts(building, StrandedWork.PART_STATES, new ArrayList<>(), locks -> {
            List<String> parts =
                    strandedWork.amongParts(locks).stream().filter(counts).toList();
            if (!parts.isEmpty() && loop.nowUs() < untilUs) {
                loop.after(POLL_US, () -> awaitParts(building, Set.copyOf(parts)::contains, untilUs));
            } else {
                stranded.addAll(parts);
                askNext();
            }
        });
    }

    /** State by state, since any number of stages that only wait may be older. */
    private void askParts(String building, List<String> states, List<LockRow> parts, Consumer<List<LockRow>> then) {
        if (states.isEmpty()) {
            then.accept(parts);
            return;
        }
        Inspect.Builder view = Inspect.newBuilder()
                .setView(Inspect.View.LOCKS)
                .setSearch(states.get(0))
                .setLimit(OLDEST_LOCKS);
        inspect(building, view, found -> {
            found.getLocksList().stream()
                    .filter(lock -> lock.getState().equals(states.get(0)))
                    .forEach(parts::add);
            askParts(building, states.subList(1, states.size()), parts, then);
        });
    }

    private void askHolds(String building, String after) {
        Inspect.Builder page = Inspect.newBuilder()
                .setView(Inspect.View.HOLDS)
                .setOwed(true)
                .setAfter(after)
                .setLimit(DEVICES_A_PAGE);
        inspect(building, page, found -> {
            List<HoldRow> holds = found.getHoldsList();
            strandsHolds |= stranded.addAll(strandedWork.among(holds));
            if (holds.size() < DEVICES_A_PAGE) {
                askNext();
            } else {
                askHolds(building, holds.get(holds.size() - 1).getDevice());
            }
        });
    }

    private void askLatches(String building, String after) {
        Inspect.Builder page = Inspect.newBuilder()
                .setView(Inspect.View.LATCHES)
                .setAfter(after)
                .setLimit(DEVICES_A_PAGE);
        inspect(building, page, found -> {
            List<LatchRow> latches = found.getLatchesList();
            latches.stream()
                    .flatMap(latch -> Stream.ofNullable(
                            strandedWork.ofLatch(latch.getDevice(), latch.getPoint(), latch.getTxn())))
                    .forEach(harmed::add);
            if (latches.size() < DEVICES_A_PAGE) {
                askNext();
            } else {
                askLatches(building, latches.get(latches.size() - 1).getDevice());
            }
        });
    }

    private void askDevices(String building, String after, Function<List<DeviceRow>, List<String>> harms) {
        Inspect.Builder page = Inspect.newBuilder()
                .setView(Inspect.View.DEVICES)
                .setAfter(after)
                .setLimit(DEVICES_A_PAGE);
        inspect(building, page, found -> {
            List<DeviceRow> devices = found.getDevicesList();
            harmed.addAll(harms.apply(devices));
            if (devices.size() < DEVICES_A_PAGE) {
                askNext();
            } else {
                askDevices(building, devices.get(devices.size() - 1).getName(), harms);
            }
        });
    }

    private void askProgress(String building, RepeatedFirings repeats) {
        Inspect.Builder view =
                Inspect.newBuilder().setView(Inspect.View.PROGRESS).addAllProgressOf(repeats.rulesIn(building));
        inspect(building, view, found -> {
            harmed.addAll(repeats.among(building, found.getProgress().getRulesList()));
            askNext();
        });
    }

    private void askEvents(String device) {
        read(
                device,
                TupleLosses.MOST_READ,
                found -> stranded.addAll(strandedWork.amongEvents(
                        device,
                        found.getEntriesList().stream()
                                .map(entry -> entry.getTuple().getFields(0).getText())
                                .toList())));
    }

    private void askTuples(String bag) {
        read(
                bag,
                losses.limit(bag),
                found -> harmed.addAll(losses.among(
                        bag,
                        found.getEntriesList().stream()
                                .map(entry -> Protos.tuple(entry.getTuple()))
                                .toList(),
                        found.getSize())));
    }

    private void read(String bag, int limit, Consumer<BagContents.Bag> look) {
        String building = Names.building(bag);
        Question question = Question.newBuilder()
                .setShard(ShardRequest.newBuilder()
                        .setRead(ReadBag.newBuilder().setBag(bag).setLimit(limit)))
                .build();
        host.call(building, question, result -> {
            ShardReply reply = result.getShard();
            if (reply.hasContents() || reply.hasNotFound()) {
                reply.getContents().getBagsList().forEach(look);
                askNext();
            } else {
                refusal.accept(CatalogLeader.unanswered(
                        host,
                        building,
                        building + " has no leader to tell which tuples of " + bag + " this change would lose"));
            }
        });
    }

    private void inspect(String building, Inspect.Builder view, Consumer<Inspection> then) {
        Question question = Question.newBuilder()
                .setShard(ShardRequest.newBuilder().setInspect(view))
                .build();
        host.call(building, question, result -> {
            if (result.getShard().hasInspection()) {
                then.accept(result.getShard().getInspection());
            } else {
                refusal.accept(CatalogLeader.unanswered(
                        host,
                        building,
                        building + " has no leader to tell which holds, parts and devices this change would harm"));
            }
        });
    }
}
