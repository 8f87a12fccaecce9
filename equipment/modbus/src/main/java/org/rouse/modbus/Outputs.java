package org.rouse.modbus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.messages.proto.WrittenOutputs.Output;
import org.rouse.modbus.OwedWrites.Write;
import org.rouse.tuples.Value;

/**
 * What has been written to each actuator, what is owed to it, and whether someone else has changed it. It is on disk before each
 * write, because after a restart nothing else tells a write that is in doubt from an override. It outlasts a new join.
 */
final class Outputs {
    /** A controller may show a write only after its next scan. */
    private static final long READ_BACK_PATIENCE_US = 2_000_000;

    /** Equipment that answers every survey and no write is slow, not away, and each further try might undo a stop at its panel. */
    private static final int MOST_IGNORED_TRIES = 3;

    private final Equipment equipment;
    private final List<Integer> actuators;
    private final EquipmentStore store;
    private final Runnable onSaved;
    private final WrittenOutputs.Builder written;
    private final OwedWrites owed = new OwedWrites();

    /**
     * Points that changed unseen while a part was open, with what they showed then. That is what a drive that restarts looks like,
     * and it gets its commit.
     */
    private final Map<Integer, List<Integer>> forgotten = new HashMap<>();

    private Open open = Open.NOTHING;
    private int unsaved;

    /** The furthest that any part has come, of those that are not acknowledged yet. */
    enum Open {
        NOTHING,
        LOCKED,
        COMMITTED
    }

    /** What the shard has logged stands in for whatever the disk lacks. */
    Outputs(Equipment equipment, EquipmentStore store, List<KnownOutput> logged, Runnable onSaved) {
        this.equipment = equipment;
        this.store = store;
        this.onSaved = onSaved;
        actuators = equipment.actuators();
        WrittenOutputs stored = store.readOutputs();
        written = WrittenOutputs.newBuilder().setAdopting(stored.getAdopting());
        Map<String, Output> known = new HashMap<>();
        logged.forEach(output -> known.put(output.getPoint(), recalled(output)));
        known.putAll(stored.getByPointMap());
        for (int point : actuators) {
            Output output = known.get(nameOf(point));
            if (output != null && (output.getPlace() == 0 || output.getPlace() == equipment.place(point))) {
                put(point, output.toBuilder());
            } else if (output != null && output.getOverridden()) {
                written.setAdopting(true);
            }
        }
        for (WrittenOutputs.Owed each : stored.getOwedList()) {
            actuators.stream()
                    .filter(point -> nameOf(point).equals(each.getPoint()))
                    .forEach(point -> {
                        Write write = new Write(point, Protos.value(each.getValue()), 1);
                        write.begun = each.getBegun();
                        write.inDoubt = each.getBegun();
                        each.getEarlierList().forEach(value -> write.earlier.add(Protos.value(value)));
                        write.endsHold = each.getEndsHold();
                        owed.add(write);
                    });
        }
    }

    /** After a start, once all that is owed is known. Of several writes to one point only the last is made. */
    void resume() {
        actuators.forEach(point -> owed.lastAt(point).ifPresent(owed::supersedeWith));
        save();
    }

    /** Where the output stands as far as the commits go, which an override does not change. */
    Optional<Value> position(int point) {
        return owed.lastAt(point).map(write -> write.value).or(() -> at(point));
    }

    /** What it was last written, apart from what is still owed. */
    Optional<Value> at(int point) {
        return output(point).map(output -> Protos.value(output.getValue()));
    }

    /** For the shard's log. */
    List<KnownOutput> known() {
        List<KnownOutput> known = new ArrayList<>();
        for (int point : actuators) {
            output(point)
                    .ifPresent(output -> known.add(KnownOutput.newBuilder()
                            .setPoint(nameOf(point))
                            .setPlace(output.getPlace())
                            .setValue(output.getValue())
                            .setOverridden(output.getOverridden())
                            .addAllInstead(output.getInsteadList())
                            .build()));
        }
        return known;
    }

    void owe(int point, Value value, long afterRound) {
        if (written.getAdopting() && at(point).isEmpty()) {
            put(point, unconfirmed(value).setOverridden(true));
            save();
        } else {
            owed.add(new Write(point, value, afterRound));
        }
    }

    /** The last write that is owed to the point is the end of a timed hold, and belongs to no part. */
    void markEndOfHold(int point, Value value) {
        owed.lastAt(point).filter(write -> write.value.equals(value)).ifPresent(write -> {
            write.endsHold = true;
            save();
        });
    }

    boolean owes() {
        return !owed.isEmpty();
    }

    boolean owesOnlyEndsOfHolds() {
        return owed.all().stream().allMatch(write -> write.endsHold);
    }

    boolean isRefused() {
        return owed.isRefused();
    }

    /** Whether the point has its value, while the rest of what is owed may never follow. */
    boolean standsAheadOfAStuckWrite(int point) {
        return owed.isStuck() && owed.lastAt(point).filter(write -> write.seen).isPresent();
    }

    boolean owes(int point) {
        return owed.lastAt(point).isPresent();
    }

    /** While this is so, nothing is written. */
    boolean isOverridden() {
        return written.getByPointMap().values().stream().anyMatch(Output::getOverridden)
                || actuators.stream().anyMatch(this::didNotKeepItsWrite)
                || (!forgotten.isEmpty() && open != Open.COMMITTED);
    }

    /** Every write so far has been read back, and the disk knows it. */
    boolean isSettled() {
        return owed.isEmpty()
                && unsaved == 0
                && written.getByPointMap().values().stream().allMatch(Output::getConfirmed);
    }

    /** A point that changed unseen may have been set at the panel, and only a commit is written over that. */
    @Nullable
    Write next(Predicate<Write> isPermitted) {
        return isOverridden() ? null : owed.next(forgotten.isEmpty(), isPermitted);
    }

    /** Calls back once the disk says that the write may be sent. */
    void begin(Write write, Runnable then) {
        owed.supersedeWith(write);
        if (write.begun && unsaved == 0) {
            then.run();
        } else {
            write.begun = true;
            save(then);
        }
    }

    void sendAllAgain() {
        owed.sendAllAgain();
    }

    void fellSilent() {
        owed.all().forEach(write -> write.ignored = 0);
    }

    /** For a new join, whose snapshot says what is owed. What is known of the registers stays true. */
    void forgetWhatIsOwed() {
        for (int point : actuators) {
            if (owed.isInDoubt(point)
                    && !output(point).map(Output::getOverridden).orElse(false)) {
                written.removeByPoint(nameOf(point));
            }
        }
        owed.clear();
        save();
    }

    /** Before a new join: the log knows better than this record, which another gateway may have outdated. */
    void prefer(List<KnownOutput> logged) {
        for (int point : actuators) {
            for (KnownOutput output : logged) {
                if (output.getPoint().equals(nameOf(point))
                        && output.getPlace() == equipment.place(point)
                        && (output.getOverridden()
                                || !at(point).equals(Optional.of(Protos.value(output.getValue()))))) {
                    owed.removeAt(point);
                    put(point, recalled(output).toBuilder());
                }
            }
        }
    }

    /** The shard knows of an override. If nothing here does, it is at a point that a lost file or an edit has left unknown. */
    void adoptIfUnknown() {
        if (written.getByPointMap().values().stream().noneMatch(Output::getOverridden)) {
            written.setAdopting(true);
            save();
        }
    }

    void stopAdopting() {
        if (written.getAdopting()) {
            written.setAdopting(false);
            save();
        }
    }

    /**
     * Takes in a survey, and gives the points that do not show what they should.
     *
     * @param afterGap whether the equipment has been unwatched since the survey before
     */
    List<Integer> surveyed(List<List<Integer>> words, long nowUs, boolean afterGap, Open nowOpen) {
        open = nowOpen;
        WrittenOutputs before = written.build();
        int owedBefore = owed.all().size();
        readBack(words, nowUs, afterGap);
        if (open == Open.NOTHING) {
            forgotten.clear();
        }
        forgotten.keySet().removeIf(point -> !mayBeTakenForRestarted(point));
        List<Integer> changed = actuators.stream()
                .filter(point -> differs(
                        point, words.get(point), afterGap && open != Open.NOTHING && mayBeTakenForRestarted(point)))
                .toList();
        confirmTogether(words);
        if (owed.all().size() != owedBefore || !written.build().equals(before)) {
            save();
        }
        return changed;
    }

    /** Each try of an ignored write leaves a gap, for as long as that lasts. It must not hide every change at the panel. */
    private boolean mayBeTakenForRestarted(int point) {
        return !owed.isIgnored() || owed.hasPartAt(point);
    }

    private void readBack(List<List<Integer>> words, long nowUs, boolean afterGap) {
        boolean isInTurn = true;
        boolean isStuck = owed.isStuck();
        for (Write write : List.copyOf(owed.all())) {
            boolean stands = shows(write.point, words.get(write.point), write.value);
            boolean wasUndone = write.stood && !stands && !afterGap;
            write.stood = stands && write.inDoubt;
            if (write.ignored == 0 || write.before.isEmpty()) {
                write.before = words.get(write.point);
            }
            // While the register stays as it was, the tries have been lost, and there is nothing that another could
            // undo.
            boolean isNotKept = write.ignored >= MOST_IGNORED_TRIES
                    && !words.get(write.point).equals(write.before);
            boolean mayCount = isInTurn || (write.endsHold && isStuck);
            if (write.sentUs == OwedWrites.UNSENT && mayCount && ((write.unanswered > 0 && stands) || isNotKept)) {
                write.sentUs = nowUs;
                write.refused = false;
            }
            isInTurn &= stands && write.sentUs != OwedWrites.UNSENT;
            if (write.sentUs == OwedWrites.UNSENT) {
                if (wasUndone) {
                    owed.remove(write);
                    put(write.point, unconfirmed(write.value));
                }
            } else if (stands) {
                write.seen = true;
                if (write.endsHold && owed.isStuck()) {
                    owed.remove(write);
                    put(write.point, unconfirmed(write.value));
                }
            } else if (write.seen || nowUs - write.sentUs >= READ_BACK_PATIENCE_US) {
                owed.remove(write);
                put(
                        write.point,
                        unconfirmed(write.value)
                                .setOverridden(write.seen)
                                .addAllInstead(write.seen ? List.of() : words.get(write.point)));
            }
        }
        if (owed.all().stream().allMatch(write -> write.seen)) {
            for (Write write : owed.all()) {
                put(write.point, unconfirmed(write.value));
            }
            owed.clear();
        }
    }

    /** An override ends when the register shows what it was last written, or what it is owed. */
    private boolean differs(int point, List<Integer> words, boolean mayHaveRestarted) {
        Output output = output(point).orElse(null);
        if (output == null || (!output.getOverridden() && owed.explains(point, value -> shows(point, words, value)))) {
            return false;
        }
        if (shows(point, words, Protos.value(output.getValue()))) {
            forgotten.remove(point);
            put(point, output.toBuilder().clearOverridden().clearInstead());
            return false;
        }
        Value wanted = position(point).orElseThrow();
        if (output.getOverridden() && shows(point, words, wanted)) {
            owed.removeAt(point);
            put(point, unconfirmed(wanted));
            return false;
        }
        if (mayHaveRestarted) {
            forgotten.put(point, words);
        }
        if (!output.getOverridden() && (words.equals(forgotten.get(point)) || words.equals(output.getInsteadList()))) {
            return !owes(point) || isOverridden();
        }
        put(point, output.toBuilder().setOverridden(true));
        return true;
    }

    /** The equipment took the write and showed something else. Another value for that very point is still worth a try. */
    private boolean didNotKeepItsWrite(int point) {
        return !owes(point)
                && output(point).filter(output -> output.getInsteadCount() > 0).isPresent();
    }

    /** A part counts as applied only when all of it stands at once. */
    private void confirmTogether(List<List<Integer>> words) {
        List<Integer> doubtful = actuators.stream()
                .filter(point ->
                        output(point).filter(output -> !output.getConfirmed()).isPresent())
                .toList();
        if (owed.isEmpty()
                && doubtful.stream()
                        .allMatch(point ->
                                shows(point, words.get(point), at(point).orElseThrow()))) {
            doubtful.forEach(
                    point -> put(point, output(point).orElseThrow().toBuilder().setConfirmed(true)));
        }
    }

    private boolean shows(int point, List<Integer> words, Value value) {
        return equipment.registers().get(point).shows(words, value);
    }

    private static Output recalled(KnownOutput logged) {
        return Output.newBuilder()
                .setPlace(logged.getPlace())
                .setValue(logged.getValue())
                .setOverridden(logged.getOverridden())
                .addAllInstead(logged.getInsteadList())
                .setConfirmed(logged.getInsteadCount() == 0)
                .build();
    }

    private static Output.Builder unconfirmed(Value value) {
        return Output.newBuilder().setValue(Protos.data(value));
    }

    private Optional<Output> output(int point) {
        return Optional.ofNullable(written.getByPointMap().get(nameOf(point)));
    }

    private void put(int point, Output.Builder output) {
        written.putByPoint(
                nameOf(point), output.setPlace(equipment.place(point)).build());
    }

    private void save() {
        save(() -> {});
    }

    private void save(Runnable then) {
        WrittenOutputs.Builder all = written.build().toBuilder();
        owed.all().forEach(write -> all.addOwedBuilder()
                .setPoint(nameOf(write.point))
                .setValue(Protos.data(write.value))
                .setBegun(write.begun)
                .addAllEarlier(write.earlier.stream().map(Protos::data).toList())
                .setEndsHold(write.endsHold));
        unsaved++;
        store.writeOutputs(all.build(), () -> {
            unsaved--;
            then.run();
            onSaved.run();
        });
    }

    private String nameOf(int point) {
        return equipment.registers().get(point).spec().getPoint();
    }
}
