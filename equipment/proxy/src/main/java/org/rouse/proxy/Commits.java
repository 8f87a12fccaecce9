package org.rouse.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import org.rouse.device.memory.Stored;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.platform.Loop;
import org.rouse.proxy.Actuator.Command;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.wire.Op;

/**
 * Takes committed parts to the outputs, one at a time, so that what is wanted of a point is always the top of its priority array.
 *
 * <pre>
 * waiting --the parts before it are acknowledged--> given to the voter --in the journal on disk--> its lines are wanted
 * wanted --all of them stand, and the disk knows it--> acknowledged
 * </pre>
 *
 * A commit that waits is in RAM alone, since the shard repeats it until it is acknowledged.
 */
final class Commits {
    private final Equipment equipment;
    private final Loop loop;
    private final Memory memory;
    private final Journal journal;
    private final Voter voter;
    private final HoldTimers holdTimers;
    private final Outputs outputs;
    private final Driver driver;
    private final Consumer<GatewayItem.Builder> acknowledge;

    private final TreeMap<Long, Part> waiting = new TreeMap<>();
    private final Map<Long, Part> given = new TreeMap<>();
    private final Map<Long, Part> open = new TreeMap<>();
    /** Of the open parts that this process has seen from their beginning. */
    private final Map<Long, PartTimes> times = new TreeMap<>();
    /** What went with each acknowledgement, for as long as it may have to be repeated. */
    private final TreeMap<Long, Began> told = new TreeMap<>();

    /** The open parts and joins that are on their way to the disk. Nothing of them is written before that. */
    private final List<List<Op>> unwritten = new ArrayList<>();
    /** After a start or a join, any part from this number up may be behind the lines that are owed. */
    private long resumedFrom = Long.MAX_VALUE;

    /** Counts the joins, so that what waited for the disk in one does nothing in the next. */
    private int life;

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
            Consumer<GatewayItem.Builder> acknowledge) {
        this.equipment = equipment;
        this.loop = loop;
        this.memory = memory;
        this.journal = journal;
        this.voter = voter;
        this.holdTimers = holdTimers;
        this.outputs = outputs;
        this.driver = driver;
        this.acknowledge = acknowledge;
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
        } else if (number >= resumedFrom) {
            open.putIfAbsent(number, new Part(commit, loop.nowUs(), List.of()));
            countFromItsStart(commit);
        } else if (!open.containsKey(number)) {
            acknowledge.accept(applied(commit));
        }
        return true;
    }

    /** Acknowledges what stands, and begins the next part. True if the voter may have notices. */
    boolean advance() {
        if (!unwritten.isEmpty()) {
            return false;
        }
        times.values().forEach(each -> each.note(loop.nowUs()));
        if (!outputs.isSettled()) {
            return false;
        }
        told.headMap(memory.floor()).clear();
        open.forEach((number, part) -> {
            Optional.ofNullable(times.remove(number))
                    .flatMap(each -> each.began(part.commit, loop.nowUs()))
                    .ifPresent(began -> told.put(number, began));
            acknowledge.accept(applied(part.commit).setDeliveredAfterUs(loop.nowUs() - part.cameUs));
        });
        open.clear();
        resumedFrom = Long.MAX_VALUE;
        waiting.keySet().removeIf(number -> memory.lock(number) == null);
        given.keySet().removeIf(number -> memory.lock(number) == null);
        if (!isNextInTurn()) {
            return false;
        }
        Part part = waiting.pollFirstEntry().getValue();
        Commit commit = part.commit;
        given.put(commit.getNumber(), part);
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
            open.put(number, part);
            times.put(number, new PartTimes(number, part.ops, memory, outputs));
            onceOnDisk(part.ops, () -> outputs.command(linesOf(number, part.ops)));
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
                outputs.change(point, output -> output.doubting(hold.op().value()));
            }
        }
    }

    void joined() {
        resumedFrom = 0;
        onceOnDisk(List.of(), () -> outputs.resume(wanted(), command -> false));
    }

    /** The device has become blank. */
    void forget() {
        life++;
        waiting.clear();
        given.clear();
        open.clear();
        times.clear();
        told.clear();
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
        Map<Integer, Stored> before = new TreeMap<>();
        memory.holds().all().forEach(hold -> before.computeIfAbsent(hold.op().point(), memory::output));
        holdTimers.tick(this::isUnbegun);
        before.forEach((point, was) -> {
            Stored now = memory.output(point);
            boolean awaitsDisk = unwritten.stream()
                    .anyMatch(ops -> ops.isEmpty() || ops.stream().anyMatch(op -> op.point() == point));
            if (!was.equals(now) && !awaitsDisk) {
                outputs.uncover(point, now == null ? null : command(point, now, !isOpen(partOf(now.id()))));
                driver.lookAgain();
            }
        });
    }

    /** The time of a part's holds begins when the equipment has taken one of them, or a pump could run on after its valve has closed. */
    private boolean isUnbegun(Holding hold) {
        long number = partOf(hold.id());
        List<Holding> driving = memory.holds().all().stream()
                .filter(each -> partOf(each.id()) == number && each.op().lastsMs() > 0 && drives(each))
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
        Began began = told.get(commit.getNumber());
        Change.Began noted = memory.began(commit.getNumber());
        if (began != null) {
            item.setBegan(began);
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
        return open.containsKey(number) || (resumedFrom > 0 && number >= resumedFrom);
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
        int began = life;
        unwritten.add(ops);
        journal.afterWrites(() -> {
            if (life == began) {
                unwritten.remove(ops);
                action.run();
                driver.lookAgain();
            }
        });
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
            Stored top = memory.output(point);
            if (Objects.equals(lastAt.get(point), index)) {
                Command command = top == null ? null : command(point, top, false);
                if (!isWantedAlready(point, command)) {
                    lines.add(new Outputs.Line(point, command));
                }
            } else if (ops.get(index) instanceof Op.Put put && memory.holds().highest(point) == null) {
                Stored passing = new Stored(DeviceTupleIds.put(number, index), put.value(), 0);
                lines.add(new Outputs.Line(point, command(point, passing, false)));
            }
        }
        return lines;
    }

    /** As where a hold covers the line. */
    private boolean isWantedAlready(int point, @Nullable Command command) {
        Command wanted = outputs.at(point).wanted();
        return (wanted == null || command == null)
                ? Objects.equals(wanted, command)
                : wanted.tuple() == command.tuple();
    }

    private Map<Integer, Command> wanted() {
        Map<Integer, Command> wanted = new TreeMap<>();
        for (int point : outputs.points()) {
            Stored top = memory.output(point);
            if (top != null) {
                wanted.put(point, command(point, top, false));
            }
        }
        return wanted;
    }

    /** A tuple may be from before the point's range was narrowed, which the equipment would refuse for ever. It gets the nearest value. */
    private Command command(int point, Stored tuple, boolean endsHold) {
        return new Command(tuple.id(), equipment.point(point).gauge().clamp(tuple.value()), endsHold);
    }

    private static long partOf(long tuple) {
        return DeviceTupleIds.partNumber(tuple);
    }
}
