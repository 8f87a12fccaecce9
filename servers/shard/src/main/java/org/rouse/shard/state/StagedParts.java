package org.rouse.shard.state;

import java.util.ArrayList;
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
import org.rouse.shard.state.PartIndex.Slot;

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

    /** From this cluster version on, a waiting stage is judged by what holds in its turn, and not by what held before. */
    public static final int JUDGED_IN_TURN_VERSION = 7;

    private final ShardState state;
    private final PartIndex index = new PartIndex();
    private final Set<TxnId> changed = new LinkedHashSet<>();
    private final List<StagedPart> justLeftOut = new ArrayList<>();

    StagedParts(ShardState state) {
        this.state = state;
    }

    /** Those that have {@link LeftOut} parts, which count for no transaction here. */
    public Set<String> leftOutDevices() {
        return index.leftOutDevices();
    }

    public long heapBytes() {
        return index.heapBytes();
    }

    /** What one more owed op may take. */
    public static int heapBytesBesideATuple() {
        return PartIndex.PART_BYTES + PartIndex.OP_BYTES;
    }

    public Set<TxnId> transactions() {
        return index.transactions();
    }

    public List<StagedPart> all() {
        return index.bags().stream().flatMap(bag -> on(bag).stream()).toList();
    }

    /** In the order of their commits. */
    public List<StagedPart> on(String bag) {
        return index.partsOn(bag);
    }

    public List<StagedPart> of(TxnId txn) {
        List<Slot> slots = index.of(txn);
        return slots.isEmpty() ? List.of() : slots.stream().map(Slot::part).toList();
    }

    public @Nullable StagedPart find(Stage stage, String bag) {
        Slot slot = index.find(stage, bag);
        return slot == null ? null : slot.part();
    }

    /** The ops that this stage has yet to send to the bag. */
    public List<Op> owedBy(Stage stage, String bag) {
        StagedPart part = find(stage, bag);
        return part == null ? List.of() : part.getOpsList();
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
                                && Ops.isOnADevice(other)
                                && !(other.getBag().equals(op.getBag()) && Ops.replaces(other, op)));
    }

    /** Adds a part that is left out, in the place of that of this stage if the device has one. */
    void addLeftOut(StagedPart part, @Nullable Stage former) {
        index.add(part, former == null ? null : index.find(former, part.getBag()));
        justLeftOut.add(part);
        sweep(part.getBag());
    }

    /** Supersedes some ops of the device's parts: those before that of this stage, or else all. */
    void supersede(String device, @Nullable Stage before, BiPredicate<Op, StagedPart> ended, TxnId by) {
        for (Slot slot : slotsBefore(before, device)) {
            StagedPart part = slot.part();
            if (Lists.any(part.getOpsList(), op -> ended.test(op, part))) {
                index.set(
                        slot,
                        without(part, op -> ended.test(op, part), Protos.text(by))
                                .build());
            }
        }
    }

    private List<Slot> slotsBefore(@Nullable Stage stage, String bag) {
        List<Slot> slots = index.on(bag);
        Slot end = stage == null ? null : index.find(stage, bag);
        return end == null ? slots : slots.subList(0, slots.indexOf(end));
    }

    void add(StagedPart part) {
        index.add(part, null);
        if (!LeftOut.is(part)) {
            changed.add(part.getStage().getTxn());
        }
    }

    void date(StagesDated dated) {
        for (Slot slot : index.of(dated.getTxn())) {
            if (!slot.part().hasCommittedSteadyUs()) {
                index.set(
                        slot,
                        slot.part().toBuilder()
                                .setCommittedSteadyUs(dated.getSteadyUs())
                                .build());
            }
        }
    }

    /** Gives each of the commit's parts a timing, where the function has one. */
    void retime(TxnId txn, Function<StagedPart, @Nullable Timing> timings) {
        for (Slot slot : index.of(txn)) {
            changed.add(txn);
            Timing timing = timings.apply(slot.part());
            if (timing != null) {
                replace(slot, slot.part().toBuilder().setTiming(timing));
            }
        }
    }

    /** A write has committed, as one of these ops. {@code follows} is set if a follow-up made it. */
    void written(Op op, List<Op> ops, TxnId by, @Nullable Stage follows) {
        if (on(op.getBag()).isEmpty()) {
            return;
        }
        boolean commands =
                state.plan.role(op.getBag(), Protos.tuple(op.getEntry().getTuple())) == PointSpec.Role.ACTUATOR;
        for (Slot slot : commands ? slotsBefore(follows, op.getBag()) : List.<Slot>of()) {
            StagedPart part = slot.part();
            Predicate<Op> ended =
                    waiting -> LeftOut.supersedes(op, waiting, part) && !isRepeated(waiting, part, op, ops);
            if (Lists.any(part.getOpsList(), ended)) {
                replace(
                        slot,
                        without(part, ended, Protos.text(by))
                                .setWasCountered(part.getWasCountered()
                                        || ((part.getHasLater() || part.getIsTied())
                                                && counters(lastWord(op, ops), part)))
                                .setNumber(op.getNumber()));
            }
        }
        Slot own = follows == null ? null : index.find(follows, op.getBag());
        if (own != null) {
            replace(own, LeftOut.afterItsFollowUp(state, own.part(), op).setNumber(op.getNumber()));
            if (state.factVersion >= 5 && op.getVerb() == Verb.HOLD) {
                index.of(own.part().getStage().getTxn()).stream()
                        .filter(later -> later.part().getBag().equals(op.getBag()))
                        .forEach(later -> index.set(later, after(op, later.part())));
            }
        }
    }

    /** Whether the write's commit ends with the very command that waits. That stays, since a hold may yet have to stop its stage. */
    private boolean isRepeated(Op waiting, StagedPart part, Op write, List<Op> ops) {
        return state.factVersion >= JUDGED_IN_TURN_VERSION
                && !LeftOut.is(part)
                && isSame(lastWord(write, ops), waiting);
    }

    private boolean isSame(Op one, Op other) {
        return one.getEntry().getTuple().equals(other.getEntry().getTuple())
                && (state.factVersion < JUDGED_IN_TURN_VERSION || one.getLastsMs() == other.getLastsMs());
    }

    /** The last of a commit's writes to this one's place, leaving its later stages aside. */
    private static Op lastWord(Op write, List<Op> ops) {
        return ops.stream()
                .filter(op -> op.getStage() == 0 && op.getBag().equals(write.getBag()))
                .filter(op -> Ops.writes(op) && Ops.replaces(op, write))
                .reduce(write, (earlier, later) -> later);
    }

    /** Whether the write leaves its place otherwise than the part would have. */
    private boolean counters(Op write, StagedPart part) {
        return part.getOpsList().stream()
                .filter(waiting -> Ops.replaces(write, waiting))
                .reduce((earlier, later) -> later)
                .filter(last -> !isSame(last, write))
                .isPresent();
    }

    /** A decision has told what was superseded. No later stage runs by itself as if that had been applied. */
    void recorded(Stage stage, String bag, long wallUs) {
        Slot slot = index.find(stage, bag);
        if (slot != null) {
            if (state.factVersion >= 3) {
                state.unapplied.superseded(stage.getTxn(), nameInCommit(slot.part()));
            }
            StagedPart.Builder told = slot.part().toBuilder();
            if (told.getWasCountered()) {
                String text = "of its part of " + Protos.text(stage.getTxn()) + ", " + told.getSuperseded();
                told.setAwaitsAlarm(UnappliedParts.stopWhatFollows(state, bag, text, wallUs));
            }
            replace(slot, told.clearSuperseded().setWasCountered(told.getIsTied() && told.getWasCountered()));
        }
        sweep(bag);
    }

    /** The device's part with this number has been given up. */
    void dropped(String bag, long number, long alarm) {
        for (Slot slot : index.on(bag)) {
            StagedPart part = slot.part();
            if (part.getNumber() == number) {
                state.unapplied.dropped(part.getStage().getTxn(), nameInCommit(part));
                replace(slot, part.toBuilder().setAwaitsAlarm(alarm));
            }
        }
    }

    void acknowledged(long alarm) {
        for (String bag : alarm == 0 ? List.<String>of() : List.copyOf(index.bags())) {
            List<Slot> freed = Lists.only(index.on(bag), slot -> slot.part().getAwaitsAlarm() == alarm);
            for (Slot slot : freed) {
                StagedPart part = slot.part();
                replace(
                        slot,
                        part.toBuilder()
                                .clearAwaitsAlarm()
                                .setWasCountered(part.getWasCountered()
                                        && !part.getSuperseded().isEmpty()));
            }
            if (!freed.isEmpty()) {
                sweep(bag);
            }
        }
    }

    void sweepAll() {
        List.copyOf(index.bags()).forEach(this::sweep);
    }

    /** Forgets the bag's parts that are over. */
    void sweep(String bag) {
        for (Slot slot : index.withoutOps(bag)) {
            StagedPart part = slot.part();
            if (isOver(part)) {
                index.remove(slot);
                changed.add(part.getStage().getTxn());
            } else if (isPassed(part) != part.getIsPassed()) {
                replace(slot, part.toBuilder().setIsPassed(!part.getIsPassed()));
            }
        }
    }

    /** Whether later stages go on without a part that has nothing more to send. An operator's word counts only while it stands. */
    private boolean isPassed(StagedPart part) {
        boolean isJudgedAnew = state.factVersion >= JUDGED_IN_TURN_VERSION;
        if (isJudgedAnew && part.getAwaitsProof()) {
            return false;
        }
        return (part.getIsPassed() && (part.getIfAble() || !isJudgedAnew))
                || ((part.getIfAble() || state.serviceMarks.leavesOut(part.getBag()))
                        && LeftOut.absence(state, part.getBag()) != null);
    }

    /** Another shard has said how far it is with the commit. */
    void heardOf(TxnId txn) {
        if (transactions().contains(txn)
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
        for (String bag : index.bags()) {
            index.on(bag)
                    .forEach(slot -> index.set(
                            slot,
                            slot.part().toBuilder()
                                    .setSafetyRule(newName.apply(slot.part().getSafetyRule()))
                                    .build()));
        }
    }

    void forgetAll() {
        changed.addAll(transactions());
        index.clear();
    }

    /** Whether the commit has a part here, even one that is left out. */
    boolean hasAnyOf(TxnId txn) {
        return index.hasAnyOf(txn);
    }

    void endFact(ShardState.Listener listener) {
        if (!changed.isEmpty()) {
            for (TxnId txn : changed) {
                if (!hasAnyOf(txn)) {
                    state.earlierStages.forget(txn);
                }
            }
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
        if (part.getAwaitsProof()) {
            return false;
        }
        DeviceState device = state.plan.devices().containsKey(part.getBag()) ? state.device(part.getBag()) : null;
        return part.getSuperseded().isEmpty()
                && part.getAwaitsAlarm() == 0
                && (device == null
                        || LeftOut.is(part)
                        || ((part.getIfAble() || part.getIsPassed() || part.getIsGivenUp()) && part.getNumber() == 0)
                        || (device.loggedSample > 0
                                && !part.getAwaitsJoin()
                                && !device.pending.containsKey(part.getNumber())));
    }

    void change(StagedPart part, StagedPart.Builder into) {
        replace(index.slotOf(part), into);
    }

    private void replace(Slot slot, StagedPart.Builder part) {
        index.set(slot, part.build());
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
}
