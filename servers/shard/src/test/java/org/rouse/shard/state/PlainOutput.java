package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;

/** One output as the manual tells of it, with none of the shard's code. */
final class PlainOutput {
    static final long BRIEF_MS = 5_000;
    static final long LONG_MS = 600_000;

    /** The lowest first. */
    static final List<Urgency> LEVELS = List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.MANUAL, Urgency.SAFETY);

    long base;

    /** The oldest first. */
    final List<Hold> holds = new ArrayList<>();

    /** The commit of each latch, by its rule. Clients have the empty name. */
    final Map<String, String> latches = new LinkedHashMap<>();

    /** {@code rule} is empty for a client. */
    record Command(Verb verb, long value, long lastsMs, String owner, Urgency urgency, String rule) {}

    record Hold(Command command, long part, long sinceUs) {}

    PlainOutput copy() {
        PlainOutput copy = new PlainOutput();
        copy.base = base;
        copy.holds.addAll(holds);
        copy.latches.putAll(latches);
        return copy;
    }

    void carryOut(Command command, String commit, long part, long nowUs) {
        boolean isSafety = command.urgency == Urgency.SAFETY;
        if (command.verb != Verb.PUT) {
            holds.removeIf(hold -> hold.command.urgency == command.urgency && hold.command.owner.equals(command.owner));
            if (command.verb == Verb.HOLD) {
                holds.add(new Hold(command, part, nowUs));
            }
            return;
        }
        if (command.value != base) {
            latches.clear();
        }
        base = command.value;
        if (isSafety) {
            holds.removeIf(hold -> hold.command.urgency != Urgency.SAFETY);
            latches.remove(command.rule);
            latches.put(command.rule, commit);
        }
    }

    /** The holds that show now or will as timed ones end, in that order. */
    List<Command> keepers() {
        List<Command> byRank = new ArrayList<>(holds.stream().map(Hold::command).toList());
        byRank.sort(Comparator.comparing(hold -> LEVELS.indexOf(hold.urgency)));
        Collections.reverse(byRank);
        int timed = (int) byRank.stream().takeWhile(hold -> hold.lastsMs > 0).count();
        return byRank.subList(0, Math.min(byRank.size(), timed + 1));
    }

    /** Any hold can stop a put, but only a higher one can stop a hold, and no lower one stops a {@code safety} command. */
    boolean masks(Command command) {
        int least = command.verb == Verb.HOLD
                ? LEVELS.indexOf(command.urgency) + 1
                : command.urgency == Urgency.SAFETY ? LEVELS.indexOf(Urgency.SAFETY) : 0;
        return command.verb != Verb.RELEASE
                && keepers().stream()
                        .anyMatch(hold -> LEVELS.indexOf(hold.urgency) >= least && hold.value != command.value);
    }

    boolean isLatchedAgainst(Command command, List<String> resets) {
        return command.verb != Verb.RELEASE
                && command.urgency != Urgency.SAFETY
                && command.value != base
                && !resets.containsAll(command.rule.isEmpty() ? latches.values() : latches.keySet());
    }
}
