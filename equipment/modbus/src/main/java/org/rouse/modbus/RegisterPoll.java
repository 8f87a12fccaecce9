package org.rouse.modbus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.messages.proto.RegisterSpec.Table;

/** Reads points of a piece of equipment, with one request for each run of neighbouring registers. */
final class RegisterPoll {
    private final List<Register> registers;
    private final List<Register> wanted;
    private final Runnable onAnswer;
    private final List<Run> runs = new ArrayList<>();

    /** Equipment may refuse a request that covers an address which it lacks, so a run has no gaps. */
    private record Run(Table table, int from, int to) {
        boolean reaches(Register register) {
            return table == register.spec().getTable() && from <= register.address() && register.address() <= to;
        }
    }

    /** The words of each point, which are none if it is not wanted, or the reply that ended the survey. */
    record Result(Bus.Reply last, List<List<Integer>> words) {}

    RegisterPoll(List<Register> registers, List<Register> wanted, Runnable onAnswer) {
        this.onAnswer = onAnswer;
        this.registers = registers;
        this.wanted = wanted;
        wanted.stream()
                .sorted(Comparator.comparing(
                                (Register register) -> register.spec().getTable())
                        .thenComparing(Register::address))
                .forEach(this::cover);
    }

    void take(Bus bus, Consumer<Result> then) {
        next(bus, new ArrayList<>(), then);
    }

    private void cover(Register register) {
        int end = register.address() + register.width();
        if (!runs.isEmpty() && runs.get(runs.size() - 1).reaches(register)) {
            Run run = runs.remove(runs.size() - 1);
            runs.add(new Run(run.table, run.from, Math.max(run.to, end)));
        } else {
            runs.add(new Run(register.spec().getTable(), register.address(), end));
        }
    }

    private void next(Bus bus, List<List<Integer>> read, Consumer<Result> then) {
        Run run = runs.get(read.size());
        bus.read(run.table, run.from, run.to - run.from, reply -> {
            if (!(reply instanceof Bus.Done done)) {
                then.accept(new Result(reply, List.of()));
                return;
            }
            onAnswer.run();
            read.add(done.words());
            if (read.size() < runs.size()) {
                next(bus, read, then);
            } else {
                then.accept(new Result(
                        reply,
                        registers.stream()
                                .map(register ->
                                        wanted.contains(register) ? wordsOf(register, read) : List.<Integer>of())
                                .toList()));
            }
        });
    }

    private List<Integer> wordsOf(Register register, List<List<Integer>> read) {
        int index = 0;
        while (!runs.get(index).reaches(register)) {
            index++;
        }
        int offset = register.address() - runs.get(index).from;
        return List.copyOf(read.get(index).subList(offset, offset + register.width()));
    }
}
