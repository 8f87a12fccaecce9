package org.rouse.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.commit.Start;
import org.rouse.device.commit.Voter;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Change.Holding;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.StoredTuple;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.platform.Loop;
import org.rouse.proxy.Actuator.Command;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;

/**
 * Takes committed parts to the outputs, one at a time, so that what is wanted of a point is always the top of its priority array.
 *
 * <pre>
 * waiting --the parts before it are acknowledged--> given to the voter --in the journal on disk--> its lines are wanted
 * wanted --all of them stand, and the disk knows it--> acknowledged
 * </pre>
 *
 * Parts that another writer holds up keep no later one from the voter. Its lines go behind theirs, or ahead if it outranks that writer.
 * A commit that waits is in RAM alone, since the shard repeats it until it is acknowledged.
 */
final class Commits {
    /** How long the disk may keep a timed hold in force. */
    private static final long DISK_PATIENCE_US = 1_000_000;

    private final Equipment equipment;
    private final Loop loop;
    private final Memory memory;
    private final Journal journal;
    private final Voter voter;
    private final HoldTimers holdTimers;
    private final Outputs outputs;
    private final Driver driver;
    private final Consumer<GatewayItem.Builder> acknowledge;
    private final Runnable turn;

    private final TreeMap<Long, Part> waiting = new TreeMap<>();
    private final Map<Long, Part> given = new TreeMap<>();
    private final Map<Long, Part> open = new TreeMap<>();
    /** Of the open parts that this process has seen from their beginning. */
    private final Map<Long, PartTimes> times = new TreeMap<>();
    /** The parts that this process has acknowledged, with their times, for as long as that may have to be repeated. */
    private final TreeMap<Long, Optional<Began>> told = new TreeMap<>();
    /** The open parts from before a start or a join, whose points have yet to be put in line. */
    private final List<Long> inherited = new ArrayList<>();

    /** The open parts and joins that are on their way to the disk. */
    private final List<Unwritten> unwritten = new ArrayList<>();
    /** After a start, any part from this number up may be behind the lines that are owed. */
    private long resumedFrom = Long.MAX_VALUE;

    /** The points that a timed hold drove when the last part was given to the voter. */
    private List<Integer> timed = List.of();

    /** A join has no ops. Its {@code action} tells the outputs of it. */
    private record Unwritten(List<Op> ops, Runnable action) {}

    private record Part(Commit commit, long cameUs, List<Op> ops) {}

    Commits(
            Equipment equipment,
            Loop loop,
            Memory memory,
            Journal journal,
            Voter voter,
            HoldTimers holdTimers,
            Outputs outputs,
            Driver driver,
            Consumer<GatewayItem.Builder> acknowledge,
            Runnable turn) {
        this.equipment = equipment;
        this.loop = loop;
        this.memory = memory;
        this.journal = journal;
        this.voter = voter;
        this.holdTimers = holdTimers;
        this.outputs = outputs;
        this.driver = driver;
        this.acknowledge = acknowledge;
        this.turn = turn;
    }

    /** False if the part was never locked here. */
    boolean take(Commit commit) {
        long number = commit.getNumber();
        Lock lock = memory.lock(number);
        if (lock != null) {
            if (!given.containsKey(number)) {
                waiting.putIfAbsent(number, new Part(commit, loop.nowUs(), lock.ops()));
            }
        } else if (!memory.isOver(number)) {
            return false;
        } else if (told.containsKey(number)) {
            acknowledge.accept(applied(commit));
        } else if (open.putIfAbsent(number, new Part(commit, loop.nowUs(), List.of())) == null) {
            inherited.add(number);
            countFromItsStart(commit);
        }
        return true;
    }

    /** Acknowledges what stands, and begins the next part. True if the voter may have notices. */
    boolean advance() {
        if (!unwritten.isEmpty()) {
            return false;
        }
        if (!inherited.isEmpty()) {
            outputs.expect(command -> inherited.contains(partOf(command.tuple())));
            inherited.clear();
        }
        times.values().forEach(each -> each.note(loop.nowUs()));
        boolean isSettled = outputs.isSettled();
        if (!isSettled && !driver.isStalled()) {
            return false;
        }
        told.headMap(memory.floor()).clear();
        List.copyOf(open.values()).stream()
                .filter(part -> (isSettled || hasOvertaken(part)) && !isWithheld(part))
                .forEach(this::finish);
        if (isSettled && !outputs.lost().hasWithheld()) {
            resumedFrom = Long.MAX_VALUE;
        }
        waiting.keySet().removeIf(number -> memory.lock(number) == null);
        given.keySet().removeIf(number -> memory.lock(number) == null);
        if (!isNextInTurn()) {
            return false;
        }
        Part part = waiting.pollFirstEntry().getValue();
        Commit commit = part.commit;
        given.put(commit.getNumber(), part);
        timed = timedHoldsInForce().stream().map(hold -> hold.op().point()).toList();
        Start start = commit.hasStart() ? new Start(commit.getStart().getShared(), () -> ageMs(commit)) : null;
        if (!voter.commit(commit.getNumber(), commit.hasValue() ? Protos.value(commit.getValue()) : null, start)) {
            given.remove(commit.getNumber());
        }
        return true;
    }

    /** The voter has put the part into the priority array. */
    void applied(long number) {
        Part part = given.remove(number);
        if (part != null) {
            part.ops.stream().filter(Op::writes).map(Op::point).distinct().forEach(this::dropWhatIsOvertaken);
            open.put(number, part);
            times.put(number, new PartTimes(number, part.ops, memory, outputs));
            onceOnDisk(
                    part.ops,
                    () -> outputs.command(linesOf(number, part.ops), equipment.rankOf(part.ops), open.size() > 1));
            if (part.ops.stream().anyMatch(op -> op.writes() && timed.contains(op.point()))) {
                outrunALateDisk();
            }
        }
    }

    /** After a start on a journal. The parts below the floor have been acknowledged. */
    void resume(long floor) {
        resumedFrom = floor;
        outputs.resume(wanted(), command -> partOf(command.tuple()) >= floor);
        boolean isOwed = outputs.lines().stream().anyMatch(outputs.unsettled()::containsKey);
        holdTimers.startAfresh(hold -> isOwed && partOf(hold.id()) >= floor && drives(hold));
        // A gateway whose disk hung may have ended a hold, and left the point at the hold under it.
        for (Holding hold : memory.holds().all()) {
            int point = hold.op().point();
            if (!drives(hold) && !outputs.unsettled().containsKey(point)) {
                outputs.change(
                        point,
                        output -> output.doubting(equipment
                                .point(point)
                                .readbackCheck()
                                .target(hold.op().value(), hold.op().level())));
            }
        }
    }

    /** The shard times the holds too. Its clock has run on if this machine was off, or both of its clocks stood still. */
    void endHoldsBy(Member member) {
        for (Holding hold : memory.holds().all()) {
            if (member.containsLongHoldsLeftMs(hold.id())) {
                holdTimers.endWithin(hold, member.getLongHoldsLeftMsOrThrow(hold.id()));
            } else if (HoldTerms.isBrief(hold.op().lastsMs()) && partOf(hold.id()) < member.getFloor()) {
                holdTimers.endWithin(hold, member.getBriefHoldsLeftMsOrDefault(hold.id(), 0));
            }
        }
    }

    void joined() {
        onceOnDisk(List.of(), () -> {
            outputs.resume(wanted(), command -> false);
            List.copyOf(outputs.unsettled().keySet()).forEach(this::clearIfAsCommanded);
        });
    }

    /** The disk hangs. Slots that a controller has lost get back what the disk has already, so they need not wait for it. */
    void refillWithoutTheDisk() {
        boolean onlyRefills = !outputs.unsettled().isEmpty()
                && outputs.unsettled().entrySet().stream()
                        .allMatch(each -> each.getValue().state() instanceof Actuator.Owed owed
                                && owed.past() instanceof Actuator.TakenBack
                                && equipment
                                        .point(each.getKey())
                                        .readbackCheck()
                                        .vacancy()
                                        .isPresent());
        if (onlyRefills && open.isEmpty() && unwritten.isEmpty()) {
            outputs.outrunTheDisk();
        }
    }

    /** Nothing that is under way goes on. */
    void stop() {
        open.clear();
    }

    /** The device has become blank. */
    void forget() {
        waiting.clear();
        given.clear();
        open.clear();
        times.clear();
        told.clear();
        inherited.clear();
        resumedFrom = Long.MAX_VALUE;
        unwritten.clear();
        outputs.forgetWhatIsWanted();
    }

    /** Whether a commit has come that the outputs have yet to be told of. */
    boolean isBusy() {
        return !unwritten.isEmpty() || isNextInTurn();
    }

    boolean isForSafety() {
        return List.of(waiting, open).stream()
                .flatMap(parts -> parts.values().stream())
                .anyMatch(part -> part.commit.getEffort().getUrgency() == Effort.Lane.SAFETY);
    }

    /** Ends the holds whose time is up. That is wanted at once, and waits for no disk. */
    void timeHolds() {
        List<Holding> before = timedHoldsInForce();
        holdTimers.tick(this::isUnbegun);
        for (Holding hold : before) {
            if (!memory.holds().all().contains(hold)) {
                ranOut(hold);
            }
        }
    }

    /** An override that is only presumed raises no alarm if the last reading shows the command. */
    private void clearIfAsCommanded(int point) {
        Command wanted = outputs.at(point).wanted();
        Equipment.Point mapped = equipment.point(point);
        if (wanted != null && outputs.at(point).state() instanceof Actuator.Changed changed && changed.request() == 0) {
            driver.reading(point)
                    .filter(reading -> mapped.readbackCheck().shows(reading, wanted.value()))
                    .ifPresent(reading -> outputs.change(
                            point, output -> output.saw(mapped, new Actuator.Seen(reading, loop.nowUs(), 0))));
        }
    }

    private boolean isWithheld(Part part) {
        return outputs.lost().points().stream()
                .filter(outputs.lost()::isWithheld)
                .anyMatch(point -> waitsAt(part, point));
    }

    /**
     * A part from before a start is known only by the tuples that it has left. A release leaves none, and a later part may have put the
     * same value, so any such part may be the one whose start is in doubt.
     */
    private boolean waitsAt(Part part, int point) {
        Command wanted = outputs.at(point).wanted();
        return (wanted != null && partOf(wanted.tuple()) == part.commit.getNumber())
                || (part.ops.isEmpty() && outputs.at(point).isPresumed())
                || part.ops.stream().anyMatch(op -> op.writes() && op.point() == point);
    }

    private boolean hasOvertaken(Part part) {
        return !part.ops.isEmpty()
                && outputs.yieldsTo(equipment.rankOf(part.ops))
                && part.ops.stream()
                        .filter(Op::writes)
                        .allMatch(op -> outputs.standsAsWanted(op.point()) && driver.isReadBack(op.point()));
    }

    private void finish(Part part) {
        long number = part.commit.getNumber();
        open.remove(number);
        Optional<Began> began =
                Optional.ofNullable(times.remove(number)).flatMap(each -> each.began(part.commit, loop.nowUs()));
        if (outputs.isUnshown(number)) {
            began = Optional.of(began.map(Began::toBuilder)
                    .orElseGet(() -> Began.newBuilder().setInexact(true))
                    .setDropped(true)
                    .setUnshown(true)
                    .build());
        }
        told.put(number, began);
        acknowledge.accept(applied(part.commit).setDeliveredAfterUs(loop.nowUs() - part.cameUs));
    }

    /** A part that an interlock has kept from its output is never written once a later one commands something else there. */
    private void dropWhatIsOvertaken(int point) {
        Command waits = outputs.at(point).wanted();
        Command next = command(point, memory.output(point), false);
        if (waits == null
                || !outputs.lost().wasWithheld(point, waits.tuple())
                || (next != null && next.value().equals(waits.value()))) {
            return;
        }
        if (isOpen(partOf(waits.tuple()))) {
            noteDropped(partOf(waits.tuple()));
        }
        if (outputs.at(point).isPresumed()) {
            open.values().stream()
                    .filter(part -> waitsAt(part, point))
                    .forEach(part -> noteDropped(part.commit.getNumber()));
        }
    }

    /** The journal has this with its cause, since the part may be acknowledged only after a restart. */
    private void noteDropped(long number) {
        Change.Began noted = memory.began(number);
        journal.write(new Change.Began(
                number, noted == null ? 0 : noted.afterMs(), noted != null && noted.shared(), false, true));
    }

    private void ranOut(Holding hold) {
        int point = hold.op().point();
        long number = partOf(hold.id());
        if (isOpen(number) && (!outputs.at(point).hasShown(hold.id()) || outputs.isOutOfHand(point))) {
            noteDropped(number);
        }
        if (unwritten.stream()
                .noneMatch(each -> each.ops.isEmpty() || each.ops.stream().anyMatch(op -> op.point() == point))) {
            StoredTuple under = memory.output(point);
            boolean isALine = under != null && isOpen(partOf(under.id()));
            outputs.uncover(
                    point,
                    command(point, under, !isALine),
                    under != null && raises(hold.op().value(), under.value()));
            driver.lookAgain();
            if (isALine) {
                outrunALateDisk();
            }
        }
    }

    /** Whether the move is anything but a step toward zero or false. */
    private static boolean raises(Value from, Value to) {
        if (from instanceof Value.Decimal before && to instanceof Value.Decimal after) {
            return after.number().signum() * after.number().compareTo(before.number()) > 0;
        }
        return !to.equals(from) && !Command.of(to).isStop();
    }

    /**
     * Lets the open part be written without the disk if that is late, since a timed hold would stand until then. The part is committed.
     * If the gateway dies meanwhile its values look like an override, which ends when the shard repeats the commit.
     */
    private void outrunALateDisk() {
        Set<Long> parts = Set.copyOf(open.keySet());
        loop.after(DISK_PATIENCE_US, () -> {
            if (!parts.isEmpty()
                    && open.keySet().containsAll(parts)
                    && !(unwritten.isEmpty() && outputs.file().isSaved())) {
                List.copyOf(unwritten).forEach(this::tellTheOutputs);
                outputs.outrunTheDisk();
                turn.run();
            }
        });
    }

    private List<Holding> timedHoldsInForce() {
        return memory.holds().all().stream()
                .filter(hold -> hold.op().lastsMs() > 0 && drives(hold))
                .toList();
    }

    /** The time of a part's holds begins when the equipment has taken one of them, or a pump could run on after its valve has closed. */
    private boolean isUnbegun(Holding hold) {
        long number = partOf(hold.id());
        List<Holding> driving = timedHoldsInForce().stream()
                .filter(each -> partOf(each.id()) == number)
                .toList();
        return isOpen(number)
                && (!unwritten.isEmpty()
                        || (!driving.isEmpty()
                                && driving.stream()
                                        .noneMatch(each ->
                                                outputs.at(each.op().point()).hasTaken(each.id()))));
    }

    /** After a restart the journal has too much left of a hold with a shared start, by the time that the gateway was down. */
    private void countFromItsStart(Commit commit) {
        Map<Long, Integer> leftMs = new HashMap<>();
        for (Holding hold : memory.holds().all()) {
            if (commit.getStart().getShared() && partOf(hold.id()) == commit.getNumber()) {
                leftMs.put(hold.id(), (int) Math.max(0, hold.op().lastsMs() - ageMs(commit)));
            }
        }
        holdTimers.goOn(leftMs);
    }

    private GatewayItem.Builder applied(Commit commit) {
        GatewayItem.Builder item = GatewayItem.newBuilder().setApplied(commit.getNumber());
        Optional<Began> began = told.getOrDefault(commit.getNumber(), Optional.empty());
        Change.Began noted = memory.began(commit.getNumber());
        if (began.isPresent()) {
            item.setBegan(began.get());
        } else if (noted != null && noted.dropped()) {
            item.getBeganBuilder()
                    .setHoldsMs(noted.afterMs())
                    .setCommandsMs(noted.afterMs())
                    .setDropped(true)
                    .setInexact(true);
        }
        return item;
    }

    private long ageMs(Commit commit) {
        return Math.max(0, loop.nowUs() - commit.getStart().getAtUs()) / 1_000;
    }

    private boolean isOpen(long number) {
        return open.containsKey(number) || number >= resumedFrom;
    }

    private boolean isNextInTurn() {
        return !waiting.isEmpty()
                && memory.locks().stream()
                        .noneMatch(lock -> lock.writes()
                                && lock.number() < waiting.firstKey()
                                && !given.containsKey(lock.number()));
    }

    private boolean drives(Holding hold) {
        return hold.tuple().equals(memory.output(hold.op().point()));
    }

    private void onceOnDisk(List<Op> ops, Runnable action) {
        Unwritten change = new Unwritten(ops, action);
        unwritten.add(change);
        journal.afterWrites(() -> tellTheOutputs(change));
    }

    private void tellTheOutputs(Unwritten change) {
        if (unwritten.remove(change)) {
            change.action.run();
            driver.lookAgain();
        }
    }

    /** The last line at a point stands for the top of its priority array. An earlier {@code put} there is written on the way. */
    private List<Outputs.Line> linesOf(long number, List<Op> ops) {
        Map<Integer, Integer> lastAt = new HashMap<>();
        for (int index = 0; index < ops.size(); index++) {
            if (ops.get(index).writes()) {
                lastAt.put(ops.get(index).point(), index);
            }
        }
        List<Outputs.Line> lines = new ArrayList<>();
        for (int index = 0; index < ops.size(); index++) {
            int point = ops.get(index).point();
            StoredTuple top = memory.output(point);
            if (Objects.equals(lastAt.get(point), index)) {
                Command command = command(point, top, false);
                if (!isWantedAlready(point, command)) {
                    lines.add(new Outputs.Line(point, command, timed.contains(point)));
                } else if (outputs.unsettled().containsKey(point)) {
                    // A release may come just after its hold has run out, and is applied only once that end stands.
                    lines.add(new Outputs.Line(point, outputs.wantedAtLast(point), false));
                }
            } else if (ops.get(index) instanceof Op.Put put && memory.holds().highest(point) == null) {
                StoredTuple passing = new StoredTuple(DeviceTupleIds.put(number, index), put.value(), 0);
                lines.add(new Outputs.Line(point, command(point, passing, false), timed.contains(point)));
            }
        }
        return lines;
    }

    /** As where a hold covers the line. */
    private boolean isWantedAlready(int point, @Nullable Command command) {
        Command wanted = outputs.wantedAtLast(point);
        return (wanted == null || command == null)
                ? Objects.equals(wanted, command)
                : wanted.tuple() == command.tuple();
    }

    private Map<Integer, Command> wanted() {
        Map<Integer, Command> wanted = new TreeMap<>();
        for (int point : outputs.points()) {
            Command top = command(point, memory.output(point), false);
            if (top != null) {
                wanted.put(point, top);
            }
        }
        return wanted;
    }

    /** A tuple may be from before the point's range was narrowed, which the equipment would refuse for ever. It gets the nearest value. */
    private @Nullable Command command(int point, @Nullable StoredTuple tuple, boolean endsHold) {
        ReadbackCheck readbackCheck = equipment.point(point).readbackCheck();
        if (tuple == null) {
            return readbackCheck
                    .vacancy()
                    .map(vacant -> new Command(0, vacant, endsHold))
                    .orElse(null);
        }
        int level = memory.holds().all().stream()
                .filter(hold -> hold.id() == tuple.id() && hold.op().point() == point)
                .mapToInt(hold -> hold.op().level())
                .findFirst()
                .orElse(0);
        return new Command(tuple.id(), readbackCheck.target(tuple.value(), level), endsHold);
    }

    private static long partOf(long tuple) {
        return DeviceTupleIds.partNumber(tuple);
    }
}
