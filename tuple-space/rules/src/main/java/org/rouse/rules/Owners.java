package org.rouse.rules;

import java.util.List;

/**
 * The owners of holds. A rule's hold belongs to the rule, or to the name after {@code as}. A client's belongs to
 * {@code client} or to {@code client:NAME}, so that the site alone says which other owners there are.
 */
public final class Owners {
    public static final String CLIENT = "client";

    /** Stands as the rule of the transaction by which a shard ends a timed hold. No rule can have this name. */
    public static final String TIME_IS_UP = "(end of hold)";

    /** Likewise, for the one by which it takes a superseded or discarded event off its device. */
    public static final String EVENT_GIVEN_UP = "(superseded event)";

    private Owners() {}

    /** Whether what stands as a transaction's rule is one of the shard's own chores. */
    public static boolean isChore(String rule) {
        return rule.equals(TIME_IS_UP) || rule.equals(EVENT_GIVEN_UP) || rule.equals(Derivation.AUTHOR);
    }

    public static boolean isClient(String owner) {
        return owner.equals(CLIENT) || owner.startsWith(CLIENT + ":");
    }

    /** The owner that is named after a token or a person. No owner may have an at sign, and no token a colon. */
    public static String ofToken(String name) {
        return CLIENT + ":" + name.replace('@', ':');
    }

    /** A client's lines, with an owner on each {@code hold} and {@code release}. It may release anybody's by name. */
    public static List<Line> ofClient(List<Line> lines, String client) {
        for (Line any : lines) {
            if (any instanceof Line.Put put && put.claims()) {
                return lines.stream().map(line -> ofClient(line, client)).toList();
            }
        }
        return lines;
    }

    /** The rule as it was written before holds had owners. */
    public static Rule removedFrom(Rule rule) {
        List<Line> otherwise = rule.otherwise();
        return rule.withLines(
                rule.when(), removedFrom(rule.actions()), otherwise == null ? null : removedFrom(otherwise));
    }

    private static List<Line> removedFrom(List<Line> lines) {
        return lines.stream()
                .map(line -> line instanceof Line.Put put ? put.as("") : line)
                .toList();
    }

    private static Line ofClient(Line line, String client) {
        if (!(line instanceof Line.Put put) || !put.claims()) {
            return line;
        }
        if (put.owner().isEmpty()) {
            return put.as(client);
        }
        if (put.write() == Line.Write.HOLD && !isClient(put.owner())) {
            throw new SyntaxException(1, "a client's hold has a name of its own; write: as client:" + put.owner());
        }
        return put;
    }
}
