package org.rouse.shard.interlock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Interlock;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.Value;

/**
 * Orders the writes that a gateway makes with no commit, as when wired equipment has restarted or left local control. The commands were
 * safe when they were given, but whatever cleared one register may have cleared the one that protected it. So equipment that would
 * move to an unsafe value waits until another term of the interlock is seen to be safe.
 */
public final class RewriteOrder {
    private final LeaderContext context;
    private final InterlockStatus status;

    public RewriteOrder(LeaderContext context) {
        this.context = context;
        status = new InterlockStatus(context);
    }

    /**
     * The devices for which this one waits. Of some that wait for each other, the first to ask goes.
     *
     * @param isFresh whether a piece of wired equipment has been read since this one was
     */
    public Set<String> awaitedBy(String device, Predicate<String> isFresh) {
        Set<String> awaited = awaitedAtOnceBy(device, isFresh);
        Set<String> reached = new HashSet<>(awaited);
        for (ArrayDeque<String> open = new ArrayDeque<>(awaited); !open.isEmpty(); ) {
            awaitedAtOnceBy(open.remove(), any -> true).stream()
                    .filter(reached::add)
                    .forEach(open::add);
        }
        return reached.contains(device) ? Set.of() : awaited;
    }

    /** A pending part has just been judged, and has a time limit. A command that may be an exempt rule's must not wait. */
    private Set<String> awaitedAtOnceBy(String device, Predicate<String> isFresh) {
        Set<String> awaited = new TreeSet<>();
        for (Interlock interlock : context.plan().interlocks().on(device)) {
            if (!interlock.exempt().isEmpty() || !wouldMove(device, interlock)) {
                continue;
            }
            List<List<PlayedOutput>> terms = status.outputs(interlock, List.of());
            List<List<String>> doubts = terms.stream()
                    .filter(term -> term.stream().noneMatch(PlayedOutput::isCommandedUnsafe))
                    .map(term -> term.stream()
                            .filter(output -> !output.device.equals(device) && !isSeenSafe(output, isFresh))
                            .map(output -> output.device)
                            .toList())
                    .toList();
            if (doubts.stream().noneMatch(List::isEmpty)) {
                doubts.forEach(awaited::addAll);
            }
        }
        return awaited;
    }

    /** Whether one of the device's outputs was last read at a safe value, and has an unsafe command that is not pending. */
    private boolean wouldMove(String device, Interlock interlock) {
        DeviceState state = context.state().device(device);
        return state.pending().isEmpty()
                && interlock.terms().stream()
                        .filter(term -> term.devices().contains(device))
                        .anyMatch(term -> {
                            Value seen = OutputOutlook.seen(state, term.point());
                            return seen != null
                                    && !term.condition().accepts(seen)
                                    && term.condition()
                                            .accepts(status.output(device, term).commanded());
                        });
    }

    private boolean isSeenSafe(PlayedOutput output, Predicate<String> isFresh) {
        DeviceSpec spec = requireNonNull(context.plan().devices().get(output.device));
        return output.risk() == null
                && (!WiredSpecs.isWired(spec)
                        || (ActuatorPositions.areCurrent(context.state(), spec) && isFresh.test(output.device)));
    }
}
