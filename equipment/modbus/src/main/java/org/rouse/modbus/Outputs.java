package org.rouse.modbus;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.tuples.Value;

/**
 * What has been written to each actuator. It is on disk, because after a restart nothing else tells a write that is still
 * owed from a register that someone else has changed.
 */
final class Outputs {
    private final List<Register> registers;
    private final EquipmentStore store;
    private final Runnable onSaved;
    private final WrittenOutputs.Builder written;
    private int unsaved;

    Outputs(List<Register> registers, EquipmentStore store, Runnable onSaved) {
        this.registers = registers;
        this.store = store;
        this.onSaved = onSaved;
        this.written = store.readOutputs().toBuilder();
    }

    Optional<Value> at(int point) {
        return Optional.ofNullable(written.getByPointMap().get(nameOf(point)))
                .map(output -> Protos.value(output.getValue()));
    }

    void set(int point, Value value, boolean confirmed) {
        written.putByPoint(
                nameOf(point),
                WrittenOutputs.Output.newBuilder()
                        .setValue(Protos.data(value))
                        .setConfirmed(confirmed)
                        .build());
        save();
    }

    void clear() {
        written.clearByPoint();
        save();
    }

    /** Confirms what the survey shows, and gives the points at which it shows something else. */
    List<Integer> compare(List<List<Integer>> words) {
        return IntStream.range(0, registers.size())
                .filter(point -> at(point).isPresent() && !confirm(point, words.get(point)))
                .boxed()
                .toList();
    }

    boolean areConfirmed() {
        return unsaved == 0 && written.getByPointMap().values().stream().allMatch(WrittenOutputs.Output::getConfirmed);
    }

    private boolean confirm(int point, List<Integer> words) {
        Value value = at(point).orElseThrow();
        boolean shown = registers.get(point).shows(words, value);
        if (shown && !written.getByPointOrThrow(nameOf(point)).getConfirmed()) {
            set(point, value, true);
        }
        return shown;
    }

    private void save() {
        unsaved++;
        store.writeOutputs(written.build(), () -> {
            unsaved--;
            onSaved.run();
        });
    }

    private String nameOf(int point) {
        return registers.get(point).spec().getPoint();
    }
}
