package org.rouse.proxy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;
import org.rouse.proxy.Actuator.Cause;
import org.rouse.proxy.Actuator.Changed;
import org.rouse.proxy.Actuator.Command;
import org.rouse.proxy.Actuator.Owed;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;

/**
 * All the {@link Actuator}s of one piece of equipment, and the order in which they are owed. What each may show is on disk before a line
 * is written, because after a restart nothing else tells a write that is in doubt from an override. It outlasts a new join.
 */
final class Outputs {
    private final Equipment equipment;
    private final Signals signals;
    private final OutputReports reports;
    private final OutputFile file;
    private final Map<Integer, Actuator> all = new TreeMap<>();
    /** Those of them that do not stand as wanted. */
    private final Map<Integer, Actuator> unsettled = new TreeMap<>();

    private final Map<Integer, Value> lastReadings = new HashMap<>();
    private final Map<Integer, SlotOwners> owners = new HashMap<>();

    private final LostOutputs lost = new LostOutputs();
    private final DoubtfulWrites doubts;
    private final OpenLines lines = new OpenLines();
    /** The points of parts from before a start. */
    private final Set<Integer> inherited = new HashSet<>();

    /** An override is known of at some point that has no record, so the snapshot is taken note of there, and not written. */
    private boolean adopting;

    /** Whether that override has been seen, and is not just presumed. */
    private boolean knowsOfAWriter;

    private final boolean foundNoFile;

    /** By point, why its write was being refused before a start. */
    private final Map<Integer, String> refusals = new HashMap<>();

    /** The file's records by name, and the points whose records are out of date. */
    private final Map<String, WrittenOutputs.Output> records = new TreeMap<>();

    private final Set<Integer> unstored = new HashSet<>();
    private boolean outrunsTheDisk;
    private boolean hasLostCommands;
    private IntConsumer onLoss = point -> {};
    private @Nullable List<KnownOutput> known;

    /** One line of a part. If it {@code replacesATimedHold}, that hold is not written on the way, since it may run out unseen. */
    record Line(int point, @Nullable Command command, boolean replacesATimedHold) {}

    /** What the shard has logged stands in for whatever the disk lacks. */
    Outputs(Equipment equipment, EquipmentStore store, List<KnownOutput> logged, Loop clocks, Runnable onSaved) {
        this.equipment = equipment;
        WrittenOutputs stored = store.readOutputs();
        signals = new Signals(equipment, stored, clocks);
        doubts = new DoubtfulWrites(equipment, this::store);
        reports = new OutputReports(equipment);
        file = new OutputFile(store, this::contents, onSaved);
        adopting = stored.getAdopting();
        foundNoFile = stored.equals(WrittenOutputs.getDefaultInstance());
        Map<String, WrittenOutputs.Output> found = new HashMap<>();
        logged.stream()
                .filter(KnownOutput::hasValue)
                .forEach(output -> found.put(output.getPoint(), OutputRecords.recalled(output)));
        Map<String, WrittenOutputs.Output> inTheLog = Map.copyOf(found);
        found.putAll(OutputRecords.migrated(stored));
        for (int point : equipment.where(Equipment.Point::isActuator)) {
            WrittenOutputs.Output record = found.get(equipment.nameOf(point));
            boolean applies = record != null
                    && (record.getPlace() == 0
                            || record.getPlace() == equipment.point(point).place());
            Actuator output = record != null && applies ? OutputRecords.restored(record) : Actuator.UNKNOWN;
            if (record != null && applies) {
                owners.put(point, OutputRecords.owners(record));
                doubts.restore(point, record);
                if (OutputRecords.lacksAStart(record, inTheLog.get(equipment.nameOf(point)))) {
                    doubts.noteUnverified(point);
                }
                if (!record.getRefusal().isEmpty()) {
                    refusals.put(point, record.getRefusal());
                }
            }
            adopting |= record != null && !applies && record.getOverridden();
            put(
                    point,
                    equipment.point(point).isReadable() || output.state() instanceof Actuator.Standing
                            ? output
                            : Actuator.UNKNOWN);
        }
    }

    Set<Integer> points() {
        return Collections.unmodifiableSet(all.keySet());
    }

    Actuator at(int point) {
        return all.getOrDefault(point, Actuator.UNKNOWN);
    }

    Map<Integer, Actuator> unsettled() {
        return Collections.unmodifiableMap(unsettled);
    }

    /** After a start, a line that another writer holds up may hide an earlier part's line at its point, so the earlier parts wait too. */
    List<Integer> lines() {
        long heldUpPart = inherited.stream()
                .filter(this::isOutOfHand)
                .mapToLong(this::wantedPart)
                .max()
                .orElse(0);
        boolean earlierPartsWait =
                inherited.stream().anyMatch(point -> unsettled.containsKey(point) && wantedPart(point) < heldUpPart);
        return earlierPartsWait
                ? lines.points().stream()
                        .filter(point -> isOutOfHand(point) || overtakes(point))
                        .toList()
                : lines.points();
    }

    /** What is wanted of the point once all its lines are written. */
    @Nullable
    Command wantedAtLast(int point) {
        return lines.last(point).orElse(at(point).wanted());
    }

    LostOutputs lost() {
        return lost;
    }

    /** Takes the lost outputs that an interlock forbids, or that are left stopped, out of line, each with the later lines of its part, and puts the others back. */
    void withhold(Predicate<Integer> isForbidden) {
        Set<Integer> withheld = new TreeSet<>();
        for (int point : lost.points().stream()
                .filter(isForbidden.or(each -> at(each).isPresumed()))
                .toList()) {
            lost.points().stream()
                    .filter(other -> other == point
                            || (wantedPart(point) > 0
                                    && wantedPart(other) == wantedPart(point)
                                    && wantedTuple(other) > wantedTuple(point)))
                    .forEach(withheld::add);
        }
        for (int point : withheld) {
            lost.noteWithheld(point, wantedTuple(point));
            wantAtOnce(point, wantedAtLast(point));
            lines.remove(point);
        }
        List<Integer> freed = lost.withholdOnly(withheld);
        if (!freed.isEmpty()) {
            putInLine(freed);
        }
    }

    boolean owesOnlyWhatIsWithheld() {
        return lines.isEmpty() && unsettled.keySet().stream().allMatch(lost::isWithheld);
    }

    Signals signals() {
        return signals;
    }

    OutputReports reports() {
        return reports;
    }

    OutputFile file() {
        return file;
    }

    boolean isOutOfHand(int point) {
        return reports.isOutOfHand(point, rank(point, at(point).wanted()));
    }

    boolean standsAsWanted(int point) {
        return !unsettled.containsKey(point) && !isOutOfHand(point);
    }

    /** Whether there is an override, and a command of this rank gets past it. */
    boolean yieldsTo(int rank) {
        return reports.isAboveOtherWriters(rank) && !isTakenOver();
    }

    /** Whether the point has a write to come that need not wait for the lines that another writer holds up. */
    boolean overtakes(int point) {
        return unsettled.containsKey(point) && movesPastOthers(point, at(point).wanted()) && yieldsTo(partRank(point));
    }

    Set<Integer> foreignRanks(int point) {
        return ownersAt(point).foreignRanks(equipment.point(point).readbackCheck());
    }

    /** The listener hears of each point whose command has to be written again, before that is done. */
    void onLoss(IntConsumer listener) {
        onLoss = listener;
    }

    /** After a start or a join. A tuple's id grows with its part and its line, which gives the order. */
    void resume(Map<Integer, Command> wanted, Predicate<Command> isUnacknowledged) {
        List<Integer> open = new ArrayList<>();
        wanted.forEach((point, command) -> {
            lost.noteRestart(point, command.tuple());
            Actuator before = at(point).vacantIfUnknown(equipment.point(point));
            Actuator.Stood stood = before.stood();
            boolean isReadable = equipment.point(point).isReadable();
            if (adopting && stood == null && isReadable) {
                put(
                        point,
                        OutputRecords.overridden(new Actuator.Stood(command, command.value()), !knowsOfAWriter)
                                .resume(command));
            } else if (!isReadable && isUnacknowledged.test(command)) {
                put(point, before.want(command));
            } else {
                put(point, before.resume(command));
            }
            Optional.ofNullable(refusals.remove(point))
                    .ifPresent(why -> put(point, at(point).refusedEarlier(why)));
            doubts.resumed(point, at(point), wantedPart(point) > 0);
            // A write-only point that is left alone shows that now.
            put(point, at(point));
            boolean differs = at(point).state() instanceof Owed
                    || (stood != null && !stood.command().value().equals(command.value()));
            if (differs || isUnacknowledged.test(command)) {
                open.add(point);
            }
            if (at(point).state() instanceof Owed
                    || (at(point).isPresumed() && (differs || isUnacknowledged.test(command)))) {
                lost.add(point);
            }
            if (isUnacknowledged.test(command)) {
                inherited.add(point);
            }
        });
        all.keySet().stream()
                .filter(point -> !wanted.containsKey(point))
                .forEach(point -> doubts.resumed(point, at(point), false));
        adopting = false;
        file.touch();
        putInLine(open);
    }

    /**
     * A part has been committed. A point with several lines is written each of them.
     *
     * @param followsOthers whether earlier parts are open, which another writer has held up
     */
    void command(List<Line> part, int rank, boolean followsOthers) {
        if (yieldsTo(rank) && !lines.isEmpty()) {
            commandAhead(part, rank);
            return;
        }
        Set<Integer> begun = new HashSet<>(followsOthers ? lines.points() : List.of());
        for (Line line : part) {
            if (begun.add(line.point)) {
                lines.addInstead(line.point, rank);
                wantAtOnce(line.point, line.command);
            } else if (line.command == null || (followsOthers && line.replacesATimedHold)) {
                wantAtOnce(line.point, line.command);
            } else if (!line.command.equals(wantedAtLast(line.point))) {
                lines.addAfterItsOthers(line.point, line.command);
                change(line.point, output -> output);
            }
        }
    }

    /** A part that outranks the other writers goes before the lines that they hold up, which keep their order. */
    private void commandAhead(List<Line> part, int rank) {
        List<Integer> ahead = new ArrayList<>();
        for (Line line : part) {
            if (!Objects.equals(wantedAtLast(line.point), line.command)) {
                if (movesPastOthers(line.point, line.command) || !lines.contains(line.point)) {
                    ahead.add(line.point);
                }
                wantAtOnce(line.point, line.command);
            }
        }
        lines.addAhead(ahead, rank);
        part.forEach(line -> lines.addIfAbsent(line.point));
    }

    private void wantAtOnce(int point, @Nullable Command command) {
        lines.dropLaterCommands(point);
        change(point, output -> Objects.equals(output.wanted(), command) ? output : output.want(command));
    }

    /** A lease has named the points that are in an interlock. */
    void noteInterlocked(List<Integer> points) {
        lost.noteInterlocked(points);
        lost.takeRaised().forEach((point, tuple) -> {
            if (unsettled.containsKey(point) && wantedTuple(point) == tuple && lost.isUnjudged(point, tuple)) {
                uncover(point, at(point).wanted(), true);
            }
        });
    }

    /** A timed hold has run out. If the output had lost it, there is nothing to end, and the command under it is a lost one too. */
    void uncover(int point, @Nullable Command under, boolean raises) {
        Actuator.Stood stood = at(point).stood();
        boolean mayBeStopped = lost.points().contains(point)
                && (stood == null || Command.of(stood.shown()).isStop());
        if (under != null && (raises || (mayBeStopped && !under.isStop()))) {
            if (lost.isUnjudged(point, under.tuple())) {
                lost.noteWithheld(point, under.tuple());
            } else {
                lost.noteRaised(point, under.tuple());
            }
        }
        boolean isUnwritten = at(point).inDoubt().isEmpty()
                && (stood == null || stood.command().tuple() == 0);
        boolean hasLostIt = lost.points().contains(point) && (isUnwritten || lost.isWithheld(point));
        Command command = (under != null && (hasLostIt || lost.wasWithheld(point, under.tuple())))
                ? new Command(under.tuple(), under.value(), false)
                : under;
        wantAtOnce(point, command);
        if (command != null && !command.endsHold()) {
            lines.addIfAbsent(point);
        }
    }

    /**
     * A slot that has another value just after its write may have been written by somebody else. From now on it counts so, if a command of
     * this rank can then get past it.
     */
    void concedeSlotsBelow(int rank) {
        for (int point : List.copyOf(unsettled.keySet())) {
            Command wanted = at(point).wanted();
            if (wanted != null
                    && rank < rank(point, wanted)
                    && at(point).state() instanceof Changed changed
                    && changed.cause() == Cause.NOT_KEPT
                    && rank(point, Command.of(changed.reading())) == rank(point, wanted)
                    && ownersAt(point).unsure().contains(changed.reading())) {
                owners.put(point, ownersAt(point).conceding(changed.reading()));
                reports.takeForeign(point, ownersAt(point).foreign());
                put(point, Actuator.standingAt(wanted));
            }
        }
    }

    /** Puts in line the points that want such a command, so that they are seen to show it. */
    void expect(Predicate<Command> which) {
        putInLine(all.keySet().stream()
                .filter(point ->
                        Optional.ofNullable(at(point).wanted()).filter(which).isPresent())
                .toList());
    }

    /** True if the write that is due is to be noted on disk first. */
    boolean announceStart(int point, long nowUs) {
        return doubts.announce(point, at(point), nowUs);
    }

    /** Since when the disk has kept that note waiting. It is long ago if the disk has it, or there is none. */
    long unnotedSinceUs(int point) {
        return file.isSaved() ? Long.MIN_VALUE : doubts.announcedUs(point);
    }

    /** Whether the equipment accepted a command of this part and did not move, so that it may have ignored it. */
    boolean isUnshown(long part) {
        return doubts.unshown().stream()
                .anyMatch(point -> at(point).hasTaken(wantedTuple(point)) && wantedPart(point) == part);
    }

    /** This write of the value has not reached the register. An earlier one may have, if the value {@code wasInDoubt}. */
    void neverArrived(int point, Value value, boolean wasInDoubt) {
        doubts.withdraw(point);
        change(point, output -> wasInDoubt ? output : output.cleared(value));
    }

    /** An output that was left stopped is Rouse's again once a stop that no hold gave stands there. */
    void adoptStops(BiPredicate<Integer, Command> isBase) {
        for (int point : doubts.leftStopped()) {
            Command wanted = at(point).wanted();
            if (wanted != null && standsAsWanted(point) && isBase.test(point, wanted)) {
                doubts.dispel(point);
            }
        }
    }

    /** For a successor in this process, as after an edit. It goes on as a running gateway does with a write that got no answer. */
    void handOver() {
        all.keySet().forEach(doubts::withdraw);
        file.writeLast();
    }

    /** The lines that are owed now need not wait for the disk. */
    void outrunTheDisk() {
        outrunsTheDisk = !lines.isEmpty();
    }

    boolean diskPermitsLines() {
        return outrunsTheDisk || file.isSaved();
    }

    void confirm() {
        outrunsTheDisk = false;
        lines.clear();
        inherited.clear();
    }

    void change(int point, UnaryOperator<Actuator> transition) {
        put(point, transition.apply(at(point)));
        if (!unsettled.containsKey(point) && !isOutOfHand(point)) {
            lines.advance(point).ifPresent(next -> change(point, output -> output.want(next)));
        }
    }

    /** Takes in the readings of one request, and says whether they show no other writer. */
    boolean saw(Port.Readings read, long askedUs, long nowUs, long request) {
        Map<Integer, Value> readings = new TreeMap<>(read.byPoint());
        new TreeMap<>(read.reports()).forEach((point, report) -> {
            sawSlots(point, report);
            readings.computeIfPresent(point, (same, reading) -> ownersAt(point)
                    .ownReading(reading, at(point), equipment.point(point).readbackCheck()));
        });
        for (int point : signals.points()) {
            Optional.ofNullable(readings.get(point)).ifPresent(value -> sawSignal(point, value, request, askedUs));
        }
        boolean isExplained = true;
        for (Map.Entry<Integer, Value> reading : readings.entrySet()) {
            Equipment.Point point = equipment.point(reading.getKey());
            if (point.isActuator()) {
                Actuator.Seen seen = new Actuator.Seen(reading.getValue(), nowUs, request);
                if (!seen.value().equals(lastReadings.put(reading.getKey(), seen.value()))) {
                    known = null;
                    hasLostCommands |= at(reading.getKey()).stood() == null
                            && at(reading.getKey()).state() instanceof Owed;
                }
                isExplained &= at(reading.getKey()).explains(point, seen);
                sawOutput(reading.getKey(), seen);
            }
        }
        takeBackWhatIsVacant();
        return isExplained
                && !reports.showForeignValues()
                && !signals.isLocal()
                && overrides().allMatch(each -> at(each).isNotKept());
    }

    /** Whether, since the last call, commands have been taken back, or a register that awaits one has been found elsewhere. */
    boolean takeNewsOfLostCommands() {
        boolean news = hasLostCommands;
        hasLostCommands = false;
        return news;
    }

    /** Nobody knows what these points have shown for a while. */
    void unwatched(Collection<Integer> points) {
        for (int point : points.stream().filter(unsettled::containsKey).toList()) {
            change(point, output -> output.unwatched(equipment.point(point)));
        }
    }

    /** An operator's word that whatever the equipment shows may be written over. */
    void handBack() {
        doubts.forgetRestarts();
        takeBack(output -> true);
        // An output that shows its command is written all the same, which empties the slots under it.
        List.copyOf(all.keySet()).stream()
                .filter(point -> !ownersAt(point).foreign().isEmpty())
                .forEach(point -> put(point, at(point).want(at(point).wanted())));
        owners.replaceAll((point, slots) -> slots.handedBack());
    }

    /** For a new join, whose snapshot says what is wanted. What is known of the registers stays true. */
    void forgetWhatIsWanted() {
        confirm();
        List.copyOf(all.keySet()).forEach(point -> change(point, output -> output.want(null)));
    }

    /** Before a new join: the log knows better than this record, which another gateway may have outdated. */
    void prefer(List<KnownOutput> logged) {
        Map<String, KnownOutput> byName = new HashMap<>();
        logged.stream().filter(KnownOutput::hasValue).forEach(output -> byName.put(output.getPoint(), output));
        for (int point : List.copyOf(all.keySet())) {
            KnownOutput output = byName.get(equipment.nameOf(point));
            Actuator.Stood stood = at(point).stood();
            if (output != null && output.getPlace() == equipment.point(point).place()) {
                owners.put(point, OutputRecords.owners(OutputRecords.recalled(output)));
            }
            if (output != null
                    && output.getPlace() == equipment.point(point).place()
                    && (output.getOverridden()
                            || stood == null
                            || !stood.command().value().equals(Protos.value(output.getValue())))) {
                put(point, OutputRecords.restored(OutputRecords.recalled(output)));
            }
        }
        signals.forget();
    }

    /** The shard knows of an override, or cannot rule one out. If nothing here does, it is at a point that a lost file or an edit has left unknown. */
    void adoptIfUnknown(boolean wasSeen) {
        knowsOfAWriter |= wasSeen;
        adopting |= overrides().findAny().isEmpty();
        file.touch();
    }

    /** The equipment has been written before. If the records here may lack some of that, any start that is owed may have been made. */
    void doubtStarts(boolean recordsAreOld) {
        if (recordsAreOld || foundNoFile) {
            all.keySet().forEach(doubts::suspect);
        }
    }

    /** Whether a vote would be about equipment that is not yet as its bag says. */
    boolean isBusy() {
        return !unsettled.isEmpty() || !lines.isEmpty();
    }

    /** Every line so far has been seen to stand, and the disk knows it. */
    boolean isSettled() {
        return lines.isEmpty() && file.isSaved();
    }

    /** Whether nothing may be written. An output that is only outranked holds up its own line, and no end of a hold. */
    boolean isTakenOver() {
        return signals.isLocal()
                || overrides().findAny().isPresent()
                || !doubts.leftStopped().isEmpty();
    }

    /** Whether there are overrides, and all of them are only presumed. */
    boolean isOnlyPresumedTakenOver() {
        return isTakenOver()
                && !signals.isLocal()
                && reports.otherWriter().isEmpty()
                && overrides().allMatch(point -> at(point).isPresumed());
    }

    /** Why no vote is given, if somebody else has some of the equipment. */
    Optional<String> override() {
        if (signals.isLocal()) {
            return Optional.of("it is under local control");
        }
        return reports.otherWriter()
                .or(() -> overrides().findFirst().map(point -> {
                    Command wanted = at(point).wanted();
                    if (!equipment.point(point).isReadable()) {
                        return equipment.nameOf(point) + " may have been written its command already";
                    }
                    return equipment.nameOf(point) + " is "
                            + ((Changed) at(point).state()).reading()
                            + (wanted == null ? "" : ", and is commanded to " + wanted.value());
                }))
                .or(() -> doubts.leftStopped().stream()
                        .findFirst()
                        .map(point -> equipment.nameOf(point) + " may have been stopped by somebody else"));
    }

    Optional<String> refusal() {
        for (Map.Entry<Integer, Actuator> each : unsettled.entrySet()) {
            Command wanted = each.getValue().wanted();
            Optional<String> why = each.getValue().refusal();
            if (wanted != null && why.isPresent()) {
                return Optional.of(
                        "it refuses " + wanted.value() + " for " + equipment.nameOf(each.getKey()) + ": " + why.get());
            }
        }
        return Optional.empty();
    }

    /** For the shard's log. */
    List<KnownOutput> known() {
        if (known == null) {
            known = all.keySet().stream()
                    .flatMap(point -> OutputRecords.logged(
                            equipment.point(point),
                            at(point),
                            covered(point),
                            hasOtherWriter(point),
                            lastReadings.get(point),
                            standing(point))
                            .stream())
                    .toList();
        }
        return known;
    }

    /** Under local control, a register that still has Rouse's command says nothing of where the output stands. */
    private @Nullable Value standing(int point) {
        return signals.isLocal() && !hasOtherWriter(point) ? Equipment.NOT_A_NUMBER : reports.standing(point);
    }

    private void sawOutput(int point, Actuator.Seen seen) {
        Command wanted = at(point).wanted();
        boolean isStop = Command.of(seen.value()).isStop();
        // A file does not say what a presumed override showed, unless it was left stopped.
        Actuator before = (!isStop && wanted != null && at(point).isPresumed() && doubts.isLeftStopped(point))
                ? Actuator.presumedStopped(wanted, Value.of(0), 0)
                : at(point);
        if (!isStop && !seen.value().equals(Equipment.NOT_A_NUMBER)) {
            doubts.dispel(point);
        }
        boolean isStrange = doubts.takeStrangeReading(point, seen.value());
        Actuator after = (isStrange && wanted != null)
                ? Actuator.presumedStopped(wanted, seen.value(), seen.request())
                : before.saw(equipment.point(point), seen);
        if (wanted != null && unsettled.containsKey(point) && after.state() instanceof Actuator.Standing) {
            doubts.noteSettled(point, before, wanted, seen.value());
        }
        change(point, same -> after);
        if (isStop) {
            leaveStoppedIfInDoubt(point, seen);
        }
    }

    private void leaveStoppedIfInDoubt(int point, Actuator.Seen seen) {
        Command wanted = at(point).wanted();
        if (wanted == null) {
            return;
        }
        if (doubts.takeUnverified(point) && at(point).owesAStart(equipment.point(point))) {
            put(point, Actuator.presumedStopped(wanted, seen.value(), seen.request()));
        }
        if (at(point).isPresumed() && isOverridden(point)) {
            doubts.leaveStopped(point);
        }
    }

    private void sawSlots(int point, Port.OutputReport report) {
        int wantedRank = rank(point, at(point).wanted());
        boolean wasTaken = foreignRanks(point).contains(wantedRank);
        List<Value> covered = covered(point);
        owners.put(
                point,
                ownersAt(point)
                        .saw(report.slots(), at(point), equipment.point(point).readbackCheck()));
        if (reports.take(point, report, ownersAt(point).foreign())) {
            known = null;
        }
        if (!covered.equals(covered(point))) {
            store(point);
        }
        if (wasTaken && !foreignRanks(point).contains(wantedRank)) {
            takeBack(List.of(point));
        }
    }

    private SlotOwners ownersAt(int point) {
        return owners.getOrDefault(point, SlotOwners.NONE);
    }

    private List<Value> covered(int point) {
        return ownersAt(point).covered(at(point), equipment.point(point).readbackCheck());
    }

    /** Whether the command, or the one that it ends, outranks the other writers. */
    private boolean movesPastOthers(int point, @Nullable Command command) {
        Actuator.Stood stood = at(point).stood();
        return yieldsTo(Math.min(rank(point, command), rank(point, stood == null ? null : stood.command())));
    }

    /** After a start, a part is known only by the tuples that it has left. */
    private int partRank(int point) {
        return lines.partRank(point).orElseGet(() -> lines.points().stream()
                .filter(other -> wantedPart(other) == wantedPart(point))
                .mapToInt(other -> rank(other, at(other).wanted()))
                .max()
                .orElse(ReadbackCheck.UNRANKED));
    }

    private long wantedTuple(int point) {
        Command wanted = at(point).wanted();
        return wanted == null ? 0 : wanted.tuple();
    }

    private long wantedPart(int point) {
        Command wanted = at(point).wanted();
        return wanted == null ? 0 : DeviceTupleIds.partNumber(wanted.tuple());
    }

    private int rank(int point, @Nullable Command command) {
        return command == null
                ? ReadbackCheck.UNRANKED
                : equipment.point(point).readbackCheck().rank(command.value());
    }

    private void sawSignal(int point, Value value, long request, long askedUs) {
        Map<Integer, Signals.Dated> stored = signals.stored();
        long overridden = overrides().count();
        Signals.News news = signals.saw(point, value, request, askedUs);
        if (news instanceof Signals.Restarted restarted) {
            // An override from before the restart stays: a fan that was stopped for its belt does not start with the
            // power.
            List<Integer> reset = all.keySet().stream()
                    .filter(each -> !(at(each).state() instanceof Changed changed)
                            || changed.cause() == Cause.NOT_KEPT
                            || changed.request() > restarted.sinceRequest())
                    .toList();
            reset.forEach(each -> doubts.noteRestart(each, at(each)));
            takeBack(reset);
        } else if (news != null) {
            handBack();
        }
        if (!signals.stored().equals(stored) || overrides().count() != overridden) {
            unstored.addAll(unsettled.keySet());
            touch();
        }
    }

    /** Equipment that keeps each writer's command apart has lost Rouse's, as in a restart. Writing it again undoes nobody else's. */
    private void takeBackWhatIsVacant() {
        List<Integer> vacant = unsettled.keySet().stream()
                .filter(point -> at(point).state() instanceof Changed changed
                        && changed.cause() != Cause.NOT_KEPT
                        && showsAnEmptiedSlot(point, changed.reading()))
                .toList();
        if (!vacant.isEmpty()) {
            takeBack(vacant);
        }
    }

    /** Under an emptied slot there is nothing, or a lower one of Rouse's own. */
    private boolean showsAnEmptiedSlot(int point, Value reading) {
        return equipment.point(point).isVacant(reading)
                || (ownersAt(point).own().contains(reading)
                        && rank(point, Command.of(reading))
                                > rank(point, at(point).wanted()));
    }

    private void takeBack(Predicate<Actuator> which) {
        takeBack(all.keySet().stream().filter(point -> which.test(at(point))).toList());
    }

    private void takeBack(List<Integer> points) {
        hasLostCommands |= !points.isEmpty();
        points.forEach(onLoss::accept);
        points.forEach(doubts::dispel);
        points.forEach(point -> lost.noteRestart(point, wantedTuple(point)));
        points.forEach(point -> put(point, at(point).takeBack(equipment.point(point))));
        points.stream().filter(unsettled::containsKey).forEach(lost::add);
        putInLine(points);
    }

    /** In the order of their commits, and so ahead of an open part's lines. */
    private void putInLine(List<Integer> points) {
        lines.addEarlier(points, point -> at(point).wanted() != null, Comparator.comparingLong(point -> requireNonNull(
                        at(point).wanted())
                .tuple()));
    }

    private Stream<Integer> overrides() {
        return unsettled.keySet().stream().filter(this::isOverridden);
    }

    /** A change counts once the signals have been read after it, and show no restart. */
    private boolean isOverridden(int point) {
        return at(point).state() instanceof Changed changed && changed.request() <= signals.readIn();
    }

    private boolean hasOtherWriter(int point) {
        return isOverridden(point) && !at(point).isNotKept();
    }

    private void put(int point, Actuator output) {
        Command wanted = output.wanted();
        if (doubts.isLeftStopped(point) && output.state() instanceof Owed && wanted != null && !wanted.isStop()) {
            put(point, Actuator.presumedStopped(wanted, lastReadings.getOrDefault(point, Equipment.NOT_A_NUMBER), 0));
            lost.add(point);
        } else if (!output.equals(all.put(point, output))) {
            unsettled.compute(point, (same, before) -> output.state() instanceof Actuator.Standing ? null : output);
            if (!(output.state() instanceof Owed)) {
                doubts.withdraw(point);
            }
            if (output.wanted() == null
                    || output.state() instanceof Actuator.Standing
                    || output.state() instanceof Actuator.Taken) {
                lost.remove(point, wantedTuple(point));
                Optional.ofNullable(output.wanted())
                        .filter(command -> !command.isStop())
                        .ifPresent(command -> lost.noteRunning(point, command.tuple()));
            } else if (lost.wasWithheld(point, wantedTuple(point))) {
                lost.add(point);
            }
            store(point);
        }
    }

    private void store(int point) {
        unstored.add(point);
        touch();
    }

    private void touch() {
        known = null;
        file.touch();
    }

    private WrittenOutputs contents() {
        for (int point : unstored) {
            records.compute(equipment.nameOf(point), (same, before) -> OutputRecords.stored(
                            equipment.point(point), at(point), covered(point), hasOtherWriter(point))
                    .map(record -> doubts.addedTo(point, record))
                    .orElse(null));
        }
        unstored.clear();
        return OutputRecords.file(equipment, records, signals.stored(), adopting);
    }
}
