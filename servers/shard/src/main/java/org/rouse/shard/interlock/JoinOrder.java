package org.rouse.shard.interlock;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Alarm;
import org.rouse.rules.Interlock;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Fact;

/**
 * Orders the joins after a restore, in which each device moves straight to its snapshot. One that would make an interlock's output unsafe
 * waits for those that make another of its terms safe.
 */
public final class JoinOrder {
    private final Tenure tenure;
    private final InterlockStatus status;

    public JoinOrder(Tenure tenure) {
        this.tenure = tenure;
        status = new InterlockStatus(tenure);
    }

    /** Whether the device's request to join is to go unanswered. It will ask again. Of some that wait for each other, the first to ask goes. */
    public boolean putsOff(String device) {
        ArrayDeque<String> open = new ArrayDeque<>(awaitedBy(device));
        if (open.isEmpty()) {
            return false;
        }

        Set<String> reached = new HashSet<>(open);
        while (!open.isEmpty()) {
            Set<String> further = awaitedBy(open.remove());
            if (further.isEmpty()) {
                return true;
            }
            further.stream().filter(reached::add).forEach(open::add);
        }
        if (reached.contains(device)) {
            tenure.log()
                    .record(
                            Fact.newBuilder()
                                    .setRaised(
                                            Alarm.newBuilder()
                                                    .setKind("unguarded")
                                                    .setSubject(device)
                                                    .setSinceUs(tenure.loop().wallUs())
                                                    .setText(
                                                            "its interlocks allow no safe order of joins, so it was given its commands first; check the plant")));
        }
        return !reached.contains(device);
    }

    /** The text of an alarm for each device that has to wait. */
    public Map<String, String> alarms() {
        Map<String, String> texts = new TreeMap<>();
        for (String device : tenure.plan().interlocks().devices()) {
            Set<String> awaited = awaitedBy(device);
            if (!awaited.isEmpty()) {
                texts.put(
                        device,
                        "an interlock keeps it from joining, and so from all but safe commands, until "
                                + awaited.iterator().next()
                                + " has joined; mend that device, or give this one a safe value");
            }
        }
        return texts;
    }

    public boolean waits(String device) {
        return !awaitedBy(device).isEmpty();
    }

    /** Whether the device would wait for nobody, if its snapshot had these commands of its own. */
    public boolean wouldAdmit(String device, List<Op> commands) {
        return awaitedBy(device, commands).isEmpty();
    }

    private Set<String> awaitedBy(String device) {
        return awaitedBy(device, List.of());
    }

    private PlayedOutput after(List<Op> commands, String device, Interlock.Term term) {
        PlayedOutput output = status.output(device, term);
        commands.stream()
                .filter(op -> InterlockJudge.place(op).equals(List.of(device, term.point())))
                .forEach(output::play);
        return output;
    }

    private Set<String> awaitedBy(String device, List<Op> commands) {
        if (!tenure.state().device(device).mayJumpAtItsJoin()) {
            return Set.of();
        }
        Set<String> awaited = new TreeSet<>();
        for (Interlock interlock : tenure.plan().interlocks().on(device)) {
            List<List<PlayedOutput>> terms = interlock.terms().stream()
                    .map(term -> term.devices().stream()
                            .map(name -> after(commands, name, term))
                            .toList())
                    .toList();
            if (terms.stream()
                            .flatMap(List::stream)
                            .anyMatch(output -> output.device.equals(device) && output.isCommandedUnsafe())
                    && terms.stream().allMatch(term -> term.stream().anyMatch(output -> output.risk() != null))) {
                terms.stream()
                        .filter(term -> term.stream().noneMatch(PlayedOutput::isCommandedUnsafe))
                        .flatMap(List::stream)
                        .map(output -> output.device)
                        .filter(other -> !other.equals(device)
                                && !tenure.state().device(other).hasTakenItsSnapshot())
                        .forEach(awaited::add);
            }
        }
        return awaited;
    }
}
