package org.rouse.shard.interlock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The reference model of interlocks. It tries every order in which devices can act and holds can end, on outputs that are 0 or 1. */
record PlantModel(List<Output> outputs, List<Command> own, List<Command> others) {
    /** A put has level 0, and a release the value -1. */
    record Command(int output, int stage, int level, int owner, int value, boolean isTimed) {
        boolean isAtThePlaceOf(Command other) {
            return level == other.level && owner == other.owner;
        }
    }

    /** {@code stuckAt} is where it stands until it has applied a pending part, or -1. */
    record Output(List<Command> array, int stuckAt) {
        int value() {
            return stuckAt >= 0
                    ? stuckAt
                    : array.stream()
                            .reduce((top, next) -> next.level >= top.level ? next : top)
                            .orElseThrow()
                            .value;
        }

        Output after(Command command) {
            return new Output(
                    Stream.concat(
                                    array.stream().filter(old -> !command.isAtThePlaceOf(old)),
                                    Stream.of(command).filter(made -> made.value >= 0))
                            .toList(),
                    -1);
        }
    }

    /** Whether each of these groups can have an output at 1 at the same time. */
    boolean canBreak(List<List<Integer>> terms) {
        Set<PlantModel> seen = new HashSet<>();
        ArrayDeque<PlantModel> open = new ArrayDeque<>(List.of(this));
        while (!open.isEmpty()) {
            PlantModel state = open.pop();
            if (terms.stream().allMatch(term -> term.stream()
                    .anyMatch(index -> state.outputs.get(index).value() == 1))) {
                return true;
            }
            state.successors().stream().filter(seen::add).forEach(open::push);
        }
        return false;
    }

    private List<PlantModel> successors() {
        List<PlantModel> next = new ArrayList<>();
        Set<Integer> busy = new HashSet<>();
        for (Command command : own) {
            if (command.stage == own.get(0).stage && busy.add(command.output)) {
                next.add(new PlantModel(applied(command), without(own, command), others));
            }
        }
        others.forEach(command -> next.add(new PlantModel(applied(command), own, without(others, command))));
        for (int index = 0; index < outputs.size(); index++) {
            Output output = outputs.get(index);
            next.add(new PlantModel(with(index, new Output(output.array, -1)), own, others));
            for (Command hold : output.array.stream().filter(Command::isTimed).toList()) {
                next.add(new PlantModel(
                        with(index, new Output(without(output.array, hold), output.stuckAt)), own, others));
            }
        }
        return next;
    }

    private List<Output> applied(Command command) {
        return with(command.output, outputs.get(command.output).after(command));
    }

    private List<Output> with(int index, Output output) {
        List<Output> changed = new ArrayList<>(outputs);
        changed.set(index, output);
        return changed;
    }

    private static List<Command> without(List<Command> commands, Command one) {
        List<Command> rest = new ArrayList<>(commands);
        rest.remove(one);
        return rest;
    }
}
