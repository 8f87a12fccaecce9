package org.rouse.proxy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rouse.proxy.Actuator.Command;

/** The points that are to be written in order, and then seen together. A point stands here once for each of its commands. */
final class OpenLines {
    private final List<Integer> points = new ArrayList<>();
    /** Those of them that a commit has commanded, each with the commands that follow the one that is wanted now. */
    private final Map<Integer, Deque<Command>> later = new HashMap<>();
    /** The rank of the part that commanded each. */
    private final Map<Integer, Integer> partRanks = new HashMap<>();

    List<Integer> points() {
        return Collections.unmodifiableList(points);
    }

    boolean isEmpty() {
        return points.isEmpty();
    }

    boolean contains(int point) {
        return points.contains(point);
    }

    Optional<Integer> partRank(int point) {
        return Optional.ofNullable(partRanks.get(point));
    }

    Optional<Command> last(int point) {
        return Optional.ofNullable(later.get(point)).map(Deque::peekLast);
    }

    /** A part's line takes the place of the point's earlier ones, and goes last. */
    void addInstead(int point, int rank) {
        commandedAfresh(point, rank);
        points.add(point);
    }

    /** The same for lines that go first. */
    void addAhead(List<Integer> ahead, int rank) {
        ahead.forEach(point -> commandedAfresh(point, rank));
        points.addAll(0, ahead);
    }

    void addAfterItsOthers(int point, Command command) {
        later.computeIfAbsent(point, first -> new ArrayDeque<>()).add(command);
        points.add(point);
    }

    void addIfAbsent(int point) {
        if (!contains(point)) {
            points.add(point);
        }
    }

    /** For points that no open part has commanded, which go before those that one has. */
    void addEarlier(Collection<Integer> more, Predicate<Integer> isWanted, Comparator<Integer> order) {
        List<Integer> earlier = Stream.concat(points.stream(), more.stream())
                .filter(point -> !later.containsKey(point) && isWanted.test(point))
                .distinct()
                .sorted(order)
                .toList();
        points.removeIf(point -> !later.containsKey(point));
        points.addAll(0, earlier);
    }

    /** Ends the point's first line if it has another, and gives that one's command. */
    Optional<Command> advance(int point) {
        Optional<Command> next = Optional.ofNullable(later.get(point)).map(Deque::poll);
        next.ifPresent(command -> points.remove((Integer) point));
        return next;
    }

    /** Something newer is wanted of the point than any of them. */
    void dropLaterCommands(int point) {
        later.computeIfPresent(point, (same, commands) -> new ArrayDeque<>());
    }

    void remove(int point) {
        points.removeIf(each -> each == point);
        later.remove(point);
        partRanks.remove(point);
    }

    void clear() {
        points.clear();
        later.clear();
        partRanks.clear();
    }

    private void commandedAfresh(int point, int rank) {
        points.removeIf(each -> each == point);
        later.put(point, new ArrayDeque<>());
        partRanks.put(point, rank);
    }
}
