package org.rouse.proxy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.Commit;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.wire.Op;

/** When the lines of one part reached the equipment, and whether a timed hold ran out first. The shard judges by that whether a stage's outputs stood together. */
final class PartTimes {
    private static final long NOT_YET = Long.MAX_VALUE;

    private final Memory memory;
    private final Outputs outputs;
    private final List<Integer> commanded;
    private final Map<Change.Holding, Long> heldUs = new HashMap<>();
    private long commandedUs = NOT_YET;

    /** Just after the part has gone into the priority array. */
    PartTimes(long number, List<Op> ops, Memory memory, Outputs outputs) {
        this.memory = memory;
        this.outputs = outputs;
        commanded = ops.stream()
                .filter(op -> op.writes() && !(op instanceof Op.Hold hold && hold.lastsMs() > 0))
                .map(Op::point)
                .toList();
        memory.holds().all().stream()
                .filter(hold -> DeviceTupleIds.partNumber(hold.id()) == number
                        && hold.op().lastsMs() > 0)
                .forEach(hold -> heldUs.put(hold, NOT_YET));
    }

    /** At each turn, once the outputs have been told of the part. */
    void note(long nowUs) {
        heldUs.replaceAll((hold, sinceUs) -> {
            boolean isCovered = memory.holds().all().contains(hold)
                    && !hold.tuple().equals(memory.output(hold.op().point()));
            return (isCovered || outputs.at(hold.op().point()).hasTaken(hold.id()))
                    ? Math.min(sinceUs, nowUs)
                    : sinceUs;
        });
        if (commanded.stream().noneMatch(outputs.unsettled()::containsKey)) {
            commandedUs = Math.min(commandedUs, nowUs);
        }
    }

    /** Once all of the part stands or has run out. Empty if there is nothing to tell. */
    Optional<Began> began(Commit commit, long nowUs) {
        Change.Began noted = memory.began(commit.getNumber());
        boolean dropped = noted != null && noted.dropped();
        if (!commit.hasStart() && !dropped) {
            return Optional.empty();
        }
        long startUs = commit.hasStart() ? commit.getStart().getAtUs() : nowUs;
        long commandsUs = Math.min(commandedUs, nowUs);
        long holdsUs = heldUs.values().stream()
                .mapToLong(sinceUs -> Math.min(sinceUs, nowUs))
                .max()
                .orElse(commandsUs);
        return Optional.of(Began.newBuilder()
                .setHoldsMs(Math.max(0, holdsUs - startUs) / 1_000)
                .setCommandsMs(Math.max(0, (commanded.isEmpty() ? holdsUs : commandsUs) - startUs) / 1_000)
                .setDropped(dropped)
                .build());
    }
}
