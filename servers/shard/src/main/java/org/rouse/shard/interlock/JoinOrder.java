package org.rouse.shard.interlock;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.Op;
import org.rouse.shard.leading.LeaderContext;

/**
 * Orders the joins of a new epoch, in which each device moves straight to its snapshot. One that would make an interlock's output unsafe
 * waits for those that make another of its terms safe. If the store itself breaks the interlock, or devices wait for each other,
 * no order is known to be safe, and they wait for a command that makes one so.
 */
public final class JoinOrder {
    private final LeaderContext context;
    private final InterlockStatus status;

    public JoinOrder(LeaderContext context) {
        this.context = context;
        status = new InterlockStatus(context);
    }

    /** The text of an alarm for each device that has to wait. */
    public Map<String, String> alarms() {
        Map<String, String> texts = new TreeMap<>();
        for (String device : context.plan().interlocks().devices()) {
            Set<String> awaited = awaitedBy(device);
            if (wouldBreak(device, List.of())) {
                texts.put(
                        device,
                        "the stored commands break an interlock, so it has not been given them; give one of that interlock's outputs a safe value");
            } else if (waitsForItself(device)) {
                texts.put(
                        device,
                        "its interlocks allow no safe order of joins with "
                                + awaited.iterator().next()
                                + ", so it has not been given its commands; give it a value that is safe in all of them, or disarm one");
            } else if (!awaited.isEmpty()) {
                texts.put(
                        device,
                        "an interlock keeps it from joining, and so from all but safe commands, until "
                                + awaited.iterator().next()
                                + " has joined; mend that device, or give this one a safe value");
            }
        }
        return texts;
    }

    /** Whether the device's request to join is to go unanswered. It will ask again. */
    public boolean waits(String device) {
        return !wouldAdmit(device, List.of());
    }

    /** Whether the device would wait for nobody, if its snapshot had these commands of its own. */
    public boolean wouldAdmit(String device, List<Op> commands) {
        return awaitedBy(device, commands).isEmpty() && !wouldBreak(device, commands);
    }

    /** Whether it waits for a device that waits for it, however indirectly. */
    public boolean waitsForItself(String device) {
        ArrayDeque<String> open = new ArrayDeque<>(awaitedBy(device));
        Set<String> reached = new HashSet<>(open);
        while (!open.isEmpty()) {
            awaitedBy(open.remove()).stream().filter(reached::add).forEach(open::add);
        }
        return reached.contains(device);
    }

    private Set<String> awaitedBy(String device) {
        return awaitedBy(device, List.of());
    }

    private boolean wouldBreak(String device, List<Op> commands) {
        return context.state().device(device).mayDiffer()
                && endangeredBy(device, commands)
                        .anyMatch(terms -> terms.stream().noneMatch(JoinOrder::isCommandedSafe));
    }

    private Set<String> awaitedBy(String device, List<Op> commands) {
        return endangeredBy(device, commands)
                .flatMap(List::stream)
                .filter(JoinOrder::isCommandedSafe)
                .flatMap(List::stream)
                .map(output -> output.device)
                .filter(other ->
                        !other.equals(device) && !context.state().device(other).hasTakenItsSnapshot())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** For each interlock that the device's join could break, the outputs of each of its terms. */
    private Stream<List<List<PlayedOutput>>> endangeredBy(String device, List<Op> commands) {
        if (!context.state().device(device).mayJumpAtItsJoin()) {
            return Stream.empty();
        }
        return context.plan().interlocks().on(device).stream()
                .map(interlock -> status.outputs(interlock, commands))
                .filter(terms -> InterlockStatus.isEndangeredBy(device, terms));
    }

    private static boolean isCommandedSafe(List<PlayedOutput> term) {
        return term.stream().noneMatch(PlayedOutput::isCommandedUnsafe);
    }
}
