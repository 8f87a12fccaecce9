package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.RuleText;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.StagesDated;
import org.rouse.shard.proto.Timing;

/**
 * What commits with {@code then} still owe this shard's bags.
 *
 * <pre>
 * waiting --its follow-up commits, or later commits supersede all of its ops--> sent --the device has applied that--> over
 * </pre>
 *
 * <p>A part of the first stage starts as sent unless it has {@link WithheldCommands}, and one in a store bag is over once sent. A snapshot counts as applied
 * only when the device has been heard after it. A bag's parts are kept in the order of their commits, and a follow-up
 * supersedes only those before its own, so an output ends where the last decision wanted it.
 */
public final class StagedParts {
    public static final int NO_STAGE = Integer.MAX_VALUE;

    private final ShardState state;
    private final Map<String, List<StagedPart>> byBag = new LinkedHashMap<>();
    private final Map<TxnId, Set<String>> bagsByTxn = new LinkedHashMap<>();
    private final Set<String> leftOutDevices = new LinkedHashSet<>();
    private final Set<TxnId> changed = new LinkedHashSet<>();
    private final List<String> justLeftOut = new ArrayList<>();

    StagedParts(ShardState state) {
        this.state = state;
    }

    /** Those that have {@link LeftOut} parts, which count for no transaction here. */
    public Set<String> leftOutDevices() {
        return Collections.unmodifiableSet(leftOutDevices);
    }

    public Set<TxnId> transactions() {
        return Collections.unmodifiableSet(bagsByTxn.keySet());
    }

    public List<StagedPart> all() {
        return byBag.values().stream().flatMap(List::stream).toList();
    }

    public List<StagedPart> on(String bag) {
        List<StagedPart> parts = byBag.get(bag);
        return parts == null ? List.of() : Collections.unmodifiableList(parts);
    }

    public List<StagedPart> of(TxnId txn) {
        Set<String> bags = bagsByTxn.get(txn);
        if (bags == null) {
            return List.of();
        }
        List<StagedPart> parts = new ArrayList<>(bags.size());
        for (String bag : bags) {
            for (StagedPart part : requireNonNull(byBag.get(bag))) {
                if (isOf(part, txn)) {
                    parts.add(part);
                }
            }
        }
        return parts;
    }

    /** Whether the rest of its stage waits with it for a person, since another commit has countered it. */
    public static boolean holdsUpItsStage(StagedPart part) {
        return part.getIsTied() && part.getWasCountered();
    }

    /** The parts of one stage that have yet to be sent, and those that hold it up. */
    public List<StagedPart> waitingIn(TxnId txn, int stage) {
        return of(txn).stream()
                .filter(part -> part.getStage().getNumber() == stage
                        && (part.getOpsCount() + part.getProofsCount() > 0 || holdsUpItsStage(part)))
                .toList();
    }

    /** The commit's first stage that is not over in this shard, or {@link #NO_STAGE}. */
    public int firstUnfinished(TxnId txn) {
        int first = NO_STAGE;
        for (StagedPart part : of(txn)) {
            if (!part.getIsGivenUp()
                    && (!part.getIsPassed()
                            || part.getAwaitsAlarm() != 0
                            || !part.getSuperseded().isEmpty())) {
                first = Math.min(first, part.getStage().getNumber());
            }
        }
        return first;
    }

    /** The same in another shard, as far as the home knows. */
    public static int firstUnfinished(Delivery delivery) {
        return delivery.hasLast() ? delivery.getLast().getStage() : delivery.getFirstStage();
    }

    /** Its bag may have been renamed since. */
    public static String nameInCommit(StagedPart part) {
        return part.getCommittedAs().isEmpty() ? part.getBag() : part.getCommittedAs();
    }

    void promise(
            TxnId txn,
            List<Op> ops,
            Predicate<Op> withheld,
            int lastStage,
            Urgency urgency,
            String rule,
            long steadyUs) {
        Map<List<?>, StagedPart.Builder> parts = new LinkedHashMap<>();
        for (Op op : ops) {
            if (Ops.writes(op)
                    && state.plan.owns(op.getBag())
                    && (op.getStage() > 0 || op.getNumber() > 0)
                    && !AbleLines.isOwed(op.getStage())) {
                StagedPart.Builder part =
                        parts.computeIfAbsent(List.of(op.getBag(), op.getStage()), any -> StagedPart.newBuilder()
                                .setStage(Stage.newBuilder().setTxn(txn).setNumber(op.getStage()))
                                .setBag(op.getBag())
                                .setUrgency(urgency)
                                .setIfAble(true)
                                .setSafetyRule(state.factVersion >= 4 && urgency == Urgency.SAFETY ? rule : "")
                                .setSinceSteadyUs(steadyUs));
                part.setIfAble(part.getIfAble() && (op.getIfAble() || op.getPreempts()));
                if (op.getStage() > 0) {
                    part.addOps(op).setHasLater(state.factVersion >= 5 && op.getStage() < lastStage);
                    part.setIsTied(
                            state.factVersion >= 5 && urgency != Urgency.SAFETY && mayShareItsStage(op, ops, txn));
                } else if (!withheld.test(op)) {
                    part.setNumber(op.getNumber());
                } else if (!op.getPreempts()) {
                    part.addOps(op).setHasLater(lastStage > 0);
                }
            }
        }
        for (StagedPart.Builder part : parts.values()) {
            if (!part.getIfAble()) {
                // The line that needs the device may be superseded, and the others must still wait for it.
                part.getOpsBuilderList().forEach(Op.Builder::clearIfAble);
            }
            add(part.build());
        }
        changed.add(txn);
    }

    /** A branch knows only its own building's ops. */
    private boolean mayShareItsStage(Op op, List<Op> ops, TxnId txn) {
        return !txn.getHome().equals(state.plan.source().getBuilding())
                || ops.stream()
                        .anyMatch(other -> other.getStage() == op.getStage()
                                && (other.getNumber() > 0 || other.getIfAble())
                                && !(other.getBag().equals(op.getBag()) && Ops.replaces(other, op)));
    }

    /** Adds a part that is left out, in the place of that of this stage if the device has one. */
    void addLeftOut(StagedPart part, @Nullable Stage former) {
        List<StagedPart> parts = byBag.computeIfAbsent(part.getBag(), any -> new ArrayList<>(2));
        parts.add(placeOf(parts, former), part);
        leftOutDevices.add(part.getBag());
        justLeftOut.add(part.getBag());
        sweep(part.getBag());
    }

    /** Supersedes some ops of the device's parts: those before that of this stage, or else all. */
    void supersede(String device, @Nullable Stage before, BiPredicate<Op, StagedPart> ended, TxnId by) {
        List<StagedPart> parts = byBag.getOrDefault(device, List.of());
        for (int index = placeOf(parts, before) - 1; index >= 0; index--) {
            StagedPart part = parts.get(index);
            parts.set(
                    index,
                    without(part, op -> ended.test(op, part), Protos.text(by)).build());
        }
    }

    private static int placeOf(List<StagedPart> parts, @Nullable Stage stage) {
        return (int)
                parts.stream().takeWhile(part -> !part.getStage().equals(stage)).count();
    }

    void add(StagedPart part) {
        byBag.computeIfAbsent(part.getBag(), any -> new ArrayList<>(2)).add(part);
        if (LeftOut.is(part)) {
            leftOutDevices.add(part.getBag());
            return;
        }
        bagsByTxn
                .computeIfAbsent(part.getStage().getTxn(), any -> new LinkedHashSet<>())
                .add(part.getBag());
        changed.add(part.getStage().getTxn());
    }

    void date(StagesDated dated) {
        for (String bag : bagsByTxn.getOrDefault(dated.getTxn(), Set.of())) {
            requireNonNull(byBag.get(bag))
                    .replaceAll(part -> isOf(part, dated.getTxn()) && !part.hasCommittedSteadyUs()
                            ? part.toBuilder()
                                    .setCommittedSteadyUs(dated.getSteadyUs())
                                    .build()
                            : part);
        }
    }

    /** Gives each of the commit's parts a timing, where the function has one. */
    void retime(TxnId txn, Function<StagedPart, @Nullable Timing> timings) {
        for (String bag : bagsByTxn.getOrDefault(txn, Set.of())) {
            changed.add(txn);
            requireNonNull(byBag.get(bag)).replaceAll(part -> {
                Timing timing = isOf(part, txn) ? timings.apply(part) : null;
                return timing == null
                        ? part
                        : part.toBuilder().setTiming(timing).build();
            });
        }
    }

    /** A write has committed, as one of these ops. {@code follows} is set if a follow-up made it. */
    void written(Op op, List<Op> ops, TxnId by, @Nullable Stage follows) {
        List<StagedPart> parts = byBag.get(op.getBag());
        if (parts == null) {
            return;
        }
        boolean commands =
                state.plan.role(op.getBag(), Protos.tuple(op.getEntry().getTuple())) == PointSpec.Role.ACTUATOR;
        for (int index = 0; index < parts.size(); index++) {
            StagedPart part = parts.get(index);
            if (part.getStage().equals(follows)) {
                replace(parts, index, part.toBuilder().clearOps().setNumber(op.getNumber()));
                if (state.factVersion >= 5 && op.getVerb() == Verb.HOLD) {
                    parts.replaceAll(later -> isOf(later, part.getStage().getTxn()) ? after(op, later) : later);
                }
                return;
            }
            if (commands && part.getOpsList().stream().anyMatch(waiting -> LeftOut.supersedes(op, waiting, part))) {
                replace(
                        parts,
                        index,
                        without(part, waiting -> LeftOut.supersedes(op, waiting, part), Protos.text(by))
                                .setWasCountered(part.getWasCountered()
                                        || ((part.getHasLater() || part.getIsTied())
                                                && counters(lastWord(op, ops), part)))
                                .setNumber(op.getNumber()));
            }
        }
    }

    /** The last of a commit's writes to this one's place, leaving its later stages aside. */
    private static Op lastWord(Op write, List<Op> ops) {
        return ops.stream()
                .filter(op -> op.getStage() == 0 && op.getBag().equals(write.getBag()))
                .filter(op -> Ops.writes(op) && Ops.replaces(op, write))
                .reduce(write, (earlier, later) -> later);
    }

    /** Whether the write leaves its place otherwise than the part would have. */
    private static boolean counters(Op write, StagedPart part) {
        return part.getOpsList().stream()
                .filter(waiting -> Ops.replaces(write, waiting))
                .reduce((earlier, later) -> later)
                .filter(last ->
                        !last.getEntry().getTuple().equals(write.getEntry().getTuple()))
                .isPresent();
    }

    /** A decision has told what was superseded. No later stage runs by itself as if that had been applied. */
    void recorded(Stage stage, String bag, long wallUs) {
        List<StagedPart> parts = byBag.getOrDefault(bag, List.of());
        for (int index = 0; index < parts.size(); index++) {
            if (parts.get(index).getStage().equals(stage)) {
                if (state.factVersion >= 3) {
                    state.unapplied.superseded(stage.getTxn(), nameInCommit(parts.get(index)));
                }
                StagedPart.Builder told = parts.get(index).toBuilder();
                if (told.getWasCountered()) {
                    String text = "of its part of " + Protos.text(stage.getTxn()) + ", " + told.getSuperseded();
                    told.setAwaitsAlarm(UnappliedParts.stopWhatFollows(state, bag, text, wallUs));
                }
                replace(
                        parts,
                        index,
                        told.clearSuperseded().setWasCountered(told.getIsTied() && told.getWasCountered()));
            }
        }
        sweep(bag);
    }

    /** The device's part with this number has been given up. */
    void dropped(String bag, long number, long alarm) {
        List<StagedPart> parts = byBag.getOrDefault(bag, List.of());
        for (int index = 0; index < parts.size(); index++) {
            StagedPart part = parts.get(index);
            if (part.getNumber() == number) {
                state.unapplied.dropped(part.getStage().getTxn(), nameInCommit(part));
                replace(parts, index, part.toBuilder().setAwaitsAlarm(alarm));
            }
        }
    }

    void acknowledged(long alarm) {
        for (StagedPart part : all()) {
            if (alarm != 0 && part.getAwaitsAlarm() == alarm) {
                List<StagedPart> parts = requireNonNull(byBag.get(part.getBag()));
                replace(
                        parts,
                        parts.indexOf(part),
                        part.toBuilder()
                                .clearAwaitsAlarm()
                                .setWasCountered(part.getWasCountered()
                                        && !part.getSuperseded().isEmpty()));
                sweep(part.getBag());
            }
        }
    }

    void sweepAll() {
        List.copyOf(byBag.keySet()).forEach(this::sweep);
    }

    /** Forgets the bag's parts that are over. */
    void sweep(String bag) {
        List<StagedPart> parts = byBag.get(bag);
        if (parts == null) {
            return;
        }
        for (StagedPart part : parts.stream().filter(this::isOver).toList()) {
            TxnId txn = part.getStage().getTxn();
            parts.remove(part);
            changed.add(txn);
            Set<String> bags = bagsByTxn.get(txn);
            if (bags != null
                    && parts.stream().noneMatch(other -> isOf(other, txn))
                    && bags.remove(bag)
                    && bags.isEmpty()) {
                bagsByTxn.remove(txn);
            }
        }
        for (int index = 0; index < parts.size(); index++) {
            StagedPart part = parts.get(index);
            if ((part.getIfAble() || state.serviceMarks.leavesOut(bag))
                    && part.getOpsCount() == 0
                    && !part.getIsPassed()
                    && LeftOut.absence(state, bag) != null) {
                replace(parts, index, part.toBuilder().setIsPassed(true));
            }
        }
        if (leftOutDevices.contains(bag) && !Lists.any(parts, LeftOut::is)) {
            leftOutDevices.remove(bag);
        }
        if (parts.isEmpty()) {
            byBag.remove(bag);
        }
    }

    /** Another shard has said how far it is with the commit. */
    void heardOf(TxnId txn) {
        if (bagsByTxn.containsKey(txn)
                || state.deliveries.getOrDefault(txn, List.of()).stream()
                        .anyMatch(delivery -> firstUnfinished(delivery) > 0)) {
            changed.add(txn);
        }
    }

    void rename(Map<String, String> renames) {
        List<StagedPart> parts = all();
        forgetAll();
        for (StagedPart part : parts) {
            String bag = renames.getOrDefault(part.getBag(), part.getBag());
            StagedPart.Builder moved = part.toBuilder().setBag(bag);
            if (state.factVersion >= 3 && !bag.equals(part.getBag())) {
                moved.setCommittedAs(nameInCommit(part));
            }
            moved.getOpsBuilderList().forEach(op -> op.setBag(bag));
            add(moved.build());
        }
    }

    void renameSafetyRules(UnaryOperator<String> newName) {
        byBag.values()
                .forEach(parts -> parts.replaceAll(part -> part.toBuilder()
                        .setSafetyRule(newName.apply(part.getSafetyRule()))
                        .build()));
    }

    void forgetAll() {
        changed.addAll(bagsByTxn.keySet());
        byBag.clear();
        bagsByTxn.clear();
        leftOutDevices.clear();
    }

    void endFact(ShardState.Listener listener) {
        if (!changed.isEmpty()) {
            changed.forEach(listener::stagesChanged);
            changed.clear();
        }
        if (!justLeftOut.isEmpty()) {
            listener.leftOut(List.copyOf(justLeftOut));
            justLeftOut.clear();
        }
    }

    /** Gives the output's waiting ops the number of the part in which their commit has made a hold, by which their follow-up will know it. */
    private StagedPart after(Op hold, StagedPart part) {
        StagedPart.Builder numbered = part.toBuilder();
        numbered.getOpsBuilderList().stream()
                .filter(waiting -> waiting.getEntry()
                        .getTuple()
                        .getFields(0)
                        .equals(hold.getEntry().getTuple().getFields(0)))
                .forEach(waiting -> {
                    if (state.factVersion >= 6 && !waiting.getHeldInList().contains(hold.getNumber())) {
                        waiting.addHeldIn(hold.getNumber());
                    }
                    waiting.setNumber(hold.getNumber());
                });
        return numbered.build();
    }

    private boolean isOver(StagedPart part) {
        DeviceState device = state.plan.devices().containsKey(part.getBag()) ? state.device(part.getBag()) : null;
        return part.getOpsCount() == 0
                && part.getSuperseded().isEmpty()
                && part.getAwaitsAlarm() == 0
                && !part.getAwaitsProof()
                && (device == null
                        || LeftOut.is(part)
                        || ((part.getIfAble() || part.getIsPassed() || part.getIsGivenUp()) && part.getNumber() == 0)
                        || (device.loggedSample > 0
                                && !part.getAwaitsJoin()
                                && !device.pending.containsKey(part.getNumber())));
    }

    void change(StagedPart part, StagedPart.Builder into) {
        List<StagedPart> parts = requireNonNull(byBag.get(part.getBag()));
        replace(parts, parts.indexOf(part), into);
    }

    private void replace(List<StagedPart> parts, int index, StagedPart.Builder part) {
        parts.set(index, part.build());
        changed.add(part.getStage().getTxn());
    }

    static StagedPart.Builder without(StagedPart part, Predicate<Op> superseded, String by) {
        StagedPart.Builder rest = part.toBuilder().clearOps();
        for (Op op : part.getOpsList()) {
            if (superseded.test(op)) {
                String text = RuleText.print(List.of(Ops.line(op))).strip() + " was superseded by " + by;
                rest.setSuperseded(rest.getSuperseded().isEmpty() ? text : rest.getSuperseded() + "; " + text);
            } else {
                rest.addOps(op);
            }
        }
        return rest;
    }

    private static boolean isOf(StagedPart part, TxnId txn) {
        return part.getStage().getTxn().equals(txn) && !LeftOut.is(part);
    }
}
