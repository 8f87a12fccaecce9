package org.rouse.shard.interlock;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.LostCommand;
import org.rouse.rules.Fitness;
import org.rouse.rules.Interlock;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.tuples.Value;

/**
 * Orders the writes that a gateway makes with no commit, as when wired equipment has restarted or left local control. The commands were
 * safe when they were given, but whatever cleared one register may have cleared the one that protected it. So equipment that would
 * move to an unsafe value waits until another term of the interlock is seen to be safe.
 */
public final class RewriteOrder {
    private final LeaderContext context;
    private final InterlockStatus status;

    /** By device and point, as the last requests for leases had them. A new leader is told again. */
    private final Map<String, Map<String, LostCommand>> lost = new TreeMap<>();

    public RewriteOrder(LeaderContext context) {
        this.context = context;
        status = new InterlockStatus(context);
    }

    /** Takes what the device's gateway has to write again now. */
    public void told(String device, List<LostCommand> commands) {
        Map<String, LostCommand> byPoint = new TreeMap<>();
        commands.stream()
                .filter(command -> context.plan().interlocks().names(device, command.getPoint()))
                .forEach(command -> byPoint.put(command.getPoint(), command));
        lost.compute(device, (same, before) -> byPoint.isEmpty() ? null : byPoint);
    }

    /**
     * For each of the device's points that has to wait, the devices that it waits for.
     *
     * @param isFresh whether a piece of wired equipment has been read since this one was
     */
    public Map<String, Set<String>> awaitedBy(String device, Predicate<String> isFresh) {
        Map<String, Set<String>> awaited = new TreeMap<>();
        lost.getOrDefault(device, Map.of()).forEach((point, command) -> {
            for (Interlock interlock : context.plan().interlocks().on(device)) {
                if (endangers(device, command, interlock) && !isExempt(device, command, interlock)) {
                    doubted(device, interlock, isFresh)
                            .forEach(other -> awaited.computeIfAbsent(point, first -> new TreeSet<>())
                                    .add(other));
                }
            }
        });
        return awaited;
    }

    /** The text of an alarm for each device that has waited for long. */
    public Map<String, String> alarms() {
        Map<String, String> texts = new TreeMap<>();
        for (String device : lost.keySet()) {
            awaitedBy(device, any -> true).values().stream()
                    .flatMap(Set::stream)
                    .findFirst()
                    .filter(other -> context.state().device(device).condition() == Fitness.FAULT)
                    .ifPresent(other -> texts.put(
                            device,
                            "an interlock keeps it from being written its commands again until " + other
                                    + " is seen to be safe; mend that device"));
        }
        return texts;
    }

    /** Empty if some term is seen to be safe, or if the commands themselves break the interlock, so that no wait would help. */
    private List<String> doubted(String device, Interlock interlock, Predicate<String> isFresh) {
        List<List<String>> doubts = status.outputs(interlock, List.of()).stream()
                .filter(term -> term.stream().noneMatch(PlayedOutput::isCommandedUnsafe))
                .map(term -> term.stream()
                        .filter(output -> isLost(output)
                                || !(output.device.equals(device) ? showsSafe(output) : isSeenSafe(output, isFresh)))
                        .map(output -> output.device)
                        .toList())
                .toList();
        return doubts.stream().anyMatch(List::isEmpty)
                ? List.of()
                : doubts.stream().flatMap(List::stream).toList();
    }

    private boolean endangers(String device, LostCommand command, Interlock interlock) {
        return interlock.terms().stream()
                .filter(term -> term.devices().contains(device) && term.point().equals(command.getPoint()))
                .anyMatch(term -> !command.hasValue()
                        || status.output(device, term).isUnsafeAt(Protos.value(command.getValue())));
    }

    private boolean isExempt(String device, LostCommand command, Interlock interlock) {
        return context.outputs()
                .get(device, command.getPoint())
                .givenBy(command.getValue())
                .anyMatch(interlock::exempts);
    }

    private boolean isLost(PlayedOutput output) {
        return lost.getOrDefault(output.device, Map.of()).containsKey(output.term.point());
    }

    /** For an output of the device that asks, whose pending parts may wait for this very answer. */
    private boolean showsSafe(PlayedOutput output) {
        Value seen = context.outputs().get(output.device, output.term.point()).seen();
        return seen == null || !output.term.condition().accepts(seen);
    }

    private boolean isSeenSafe(PlayedOutput output, Predicate<String> isFresh) {
        DeviceSpec spec = requireNonNull(context.plan().devices().get(output.device));
        return output.risk() == null
                && (!WiredSpecs.isWired(spec)
                        || (ActuatorPositions.areCurrent(context.state(), spec) && isFresh.test(output.device)));
    }
}
