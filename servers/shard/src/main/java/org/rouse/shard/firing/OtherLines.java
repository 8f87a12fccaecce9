package org.rouse.shard.firing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/**
 * What the lines of a {@code when} that take no event have shown lately, as a row of <b>sights</b>.
 *
 * <p>If they need no value of an event, a sight is only whether they were met. Otherwise it has each line's tuples. A long list is not
 * copied: it is worked out from the list as it stands, by undoing the writes since.
 */
final class OtherLines {
    /** An event that is heard of after more changes than these is of unknown standing. */
    static final int MOST_SIGHTS = 1_024;

    /** So many are kept even though no event should still come for them, since an event's doubt reaches further back. */
    private static final int FEWEST_SIGHTS = 64;

    private static final int MOST_COPIED = 16;

    final List<Line.Seek> eventLines;
    final List<Line.Seek> others;

    private final List<Line> when;
    private final Bags logged;
    /** The other lines, unless they need a value of an event. */
    private final @Nullable List<Line> apart;

    private final ChangeDates changes;
    private final ArrayDeque<Sight> sights = new ArrayDeque<>(2);
    private boolean hasSeenALongList;
    private boolean hasOverflowed;

    /** How the lines have stood for an event, from its time until now. */
    enum Standing {
        MET,
        UNMET,
        UNKNOWN
    }

    /**
     * @param tuples for each of the other lines, or null for a long list
     * @param awaited the commits that the rule saw, and that had yet to reach its long lists
     */
    private record Shown(boolean isMet, List<@Nullable List<Entry>> tuples, List<Effect> awaited) {}

    /** @param writes those that were logged while it was the newest, fact by fact */
    private record Sight(long fromUs, Shown shown, List<List<Effect>> writes) {}

    /** @param logged the bags as the log has them */
    OtherLines(List<Line> when, List<Line.Seek> eventLines, Bags logged) {
        this.when = when;
        this.eventLines = eventLines;
        this.logged = logged;
        others = when.stream()
                .filter(line -> line instanceof Line.Seek && !eventLines.contains(line))
                .map(Line.Seek.class::cast)
                .toList();
        Set<String> ofEvents =
                eventLines.stream().flatMap(line -> line.variables().stream()).collect(Collectors.toSet());
        List<Line> rest = Lists.only(
                when,
                line -> !eventLines.contains(line)
                        && !(line instanceof Line.If
                                && !line.variables().isEmpty()
                                && ofEvents.containsAll(line.variables())));
        apart = Lists.any(rest, line -> !Collections.disjoint(line.variables(), ofEvents)) ? null : rest;
        changes = new ChangeDates(rest, ofEvents, eventLines.size() == 1);
    }

    boolean isBlank() {
        return sights.isEmpty();
    }

    /** Whether it has forgotten sights for which an event could still come. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    /** A fact has made these writes in one of the rule's bags. */
    void wrote(List<Effect> writes) {
        if (hasSeenALongList
                && !writes.isEmpty()
                && Lists.any(others, line -> line.bag().equals(writes.get(0).bag()))) {
            sights.getLast().writes.add(writes);
        }
    }

    /**
     * Notes what the bags show since a change of this one. They have not shown it since before any change that was heard earlier.
     *
     * @param isBeforeAllEvents whether the change comes before every event that has yet to be heard of, whatever their dates
     */
    void see(Bags bags, List<Effect> awaited, String changed, long atUs, long nowUs, boolean isBeforeAllEvents) {
        changes.note(bags, this::tuplesOf, changed, atUs, nowUs);
        if (changes.wasOvertaken(changed, atUs)) {
            sights.clear();
        }
        Shown shown = look(bags, awaited);
        Sight last = sights.peekLast();
        long fromUs = changes.latestBesideUs(changed);
        if (last != null && isBeforeAllEvents && fromUs <= last.fromUs) {
            sights.removeLast();
            sights.add(new Sight(last.fromUs, shown, last.writes));
        } else if (last == null || !last.writes.isEmpty() || !shown.equals(last.shown)) {
            fromUs = last != null && isBeforeAllEvents ? fromUs : Math.max(fromUs, atUs);
            sights.add(new Sight(last == null ? fromUs : Math.max(fromUs, last.fromUs), shown, new ArrayList<>(0)));
        }
    }

    /** No event from before this time can still come. */
    void forgetBefore(long heardUs) {
        while (sights.size() > FEWEST_SIGHTS) {
            Sight oldest = sights.remove();
            boolean isNeeded = sights.element().fromUs >= heardUs;
            if (isNeeded && sights.size() < MOST_SIGHTS) {
                sights.addFirst(oldest);
                return;
            }
            hasOverflowed = isNeeded;
        }
    }

    void forget() {
        sights.clear();
        changes.forget();
        hasSeenALongList = false;
        hasOverflowed = false;
    }

    /** The event's line does not mean it if an {@code if} on its own values is false. */
    static boolean isMeant(List<Line> when, Line.Seek line, Entry event, Bags bags) {
        List<Line> own = when.stream()
                .filter(each -> each.equals(line)
                        || (each instanceof Line.If && line.variables().containsAll(each.variables())))
                .toList();
        return isMet(own, line, event, bags);
    }

    boolean areMet(Line.Seek line, Entry event, Bags bags) {
        return isMet(besides(line), line, event, bags);
    }

    /** Of the times before the present, since the event. */
    Standing since(long eventUs, Line.Seek line, Entry event) {
        Iterator<Sight> backward = sights.descendingIterator();
        List<Effect> undoing = new ArrayList<>(0);
        Sight sight = backward.next();
        undo(sight, undoing);
        while (sight.fromUs > eventUs && backward.hasNext()) {
            sight = backward.next();
            undo(sight, undoing);
            if (!wasMet(sight, undoing, line, event)) {
                return Standing.UNMET;
            }
        }
        return sight.fromUs > eventUs ? Standing.UNKNOWN : Standing.MET;
    }

    /** Whether the lines stayed met for so long after the event, though they have failed since. */
    boolean wereMetAfter(long eventUs, long forUs, Line.Seek line, Entry event) {
        List<Effect> undoing = new ArrayList<>(0);
        long untilUs = Long.MIN_VALUE;
        for (Iterator<Sight> backward = sights.descendingIterator(); backward.hasNext(); ) {
            Sight sight = backward.next();
            undo(sight, undoing);
            if (sight.fromUs <= eventUs) {
                return untilUs >= eventUs + forUs && wasMet(sight, undoing, line, event);
            }
            untilUs = sight.fromUs;
        }
        return false;
    }

    private boolean wasMet(Sight sight, List<Effect> undoing, Line.Seek line, Entry event) {
        return apart != null ? sight.shown.isMet : isMet(besides(line), line, event, bagsOf(sight.shown, undoing));
    }

    /** Adds what takes the bags back to before the sight's writes. */
    private static void undo(Sight sight, List<Effect> undoing) {
        for (int fact = sight.writes.size() - 1; fact >= 0; fact--) {
            List<Effect> writes = sight.writes.get(fact);
            for (int index = writes.size() - 1; index >= 0; index--) {
                if (writes.get(index) instanceof Effect.Put put) {
                    undoing.add(new Effect.Take(put.bag(), put.entry()));
                } else if (writes.get(index) instanceof Effect.Take take) {
                    undoing.add(new Effect.Put(take.bag(), take.entry(), false));
                }
            }
        }
    }

    /** The lines without those that take other events or need their values. Events may wait for each other. */
    private List<Line> besides(Line.Seek own) {
        List<Line> lines = new ArrayList<>();
        Set<String> unbound = new HashSet<>();
        for (Line line : when) {
            if (eventLines.contains(line) && (!line.equals(own) || lines.contains(own))) {
                unbound.addAll(line.variables());
            } else if (Collections.disjoint(line.variables(), unbound)
                    || (line instanceof Line.Seek && !line.is(Line.Verb.NONE))) {
                lines.add(line);
            }
        }
        return lines;
    }

    /** Whether the lines can be met if one of them takes this event. */
    static boolean isMet(List<Line> lines, Line.Seek own, Entry event, Bags bags) {
        Bags withOnlyIt = new Bags() {
            @Override
            public Iterator<Entry> find(String bag, Pattern pattern) {
                return bags.find(bag, pattern);
            }

            @Override
            public Iterator<Entry> seek(Line.Seek line, Pattern pattern) {
                return line.equals(own)
                        ? Overlay.only(List.of(event).iterator(), only -> pattern.fits(only.tuple()))
                        : bags.seek(line, pattern);
            }
        };
        return Matcher.solve(lines, Map.of(), withOnlyIt) instanceof Matcher.Solution;
    }

    private Shown look(Bags bags, List<Effect> awaited) {
        if (apart != null) {
            return new Shown(Matcher.solve(apart, Map.of(), bags) instanceof Matcher.Solution, List.of(), List.of());
        }
        List<@Nullable List<Entry>> all = new ArrayList<>(others.size());
        for (Line.Seek line : others) {
            all.add(tuplesOf(line, bags));
        }
        hasSeenALongList |= all.contains(null);
        return new Shown(false, all, all.contains(null) ? List.copyOf(awaited) : List.of());
    }

    /** Readings and events are no writes, so they are always copied. A device holds only a few. */
    private @Nullable List<Entry> tuplesOf(Line.Seek line, Bags bags) {
        Iterator<Entry> found = bags.seek(line, LineHistory.patternOf(line));
        List<Entry> tuples = new ArrayList<>(1);
        boolean isSampled = false;
        while (found.hasNext()
                && (tuples.size() < others.size() || !line.variables().isEmpty())) {
            Entry entry = found.next();
            isSampled |= DeviceTupleIds.isSampled(entry.id());
            if (tuples.size() >= Math.max(MOST_COPIED, others.size()) && !isSampled) {
                return null;
            }
            tuples.add(entry);
        }
        return tuples;
    }

    private Bags bagsOf(Shown shown, List<Effect> undoing) {
        return (bag, pattern) -> {
            List<Entry> found = new ArrayList<>();
            for (int index = 0; index < others.size(); index++) {
                List<Entry> tuples = others.get(index).bag().equals(bag) ? shown.tuples.get(index) : List.of();
                if (tuples == null) {
                    Iterator<Entry> then = Overlay.find(logged.find(bag, pattern), bag, pattern, undoing);
                    return Overlay.find(then, bag, pattern, shown.awaited);
                }
                found.addAll(tuples);
            }
            return found.stream()
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .distinct()
                    .iterator();
        };
    }
}
