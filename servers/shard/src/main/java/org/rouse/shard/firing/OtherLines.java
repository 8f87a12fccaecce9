package org.rouse.shard.firing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/** What the lines of a {@code when} that take no event have shown lately, by when this leader heard of it. */
final class OtherLines {
    /** An event that is heard of after more changes than these is of unknown standing. */
    private static final int MOST_SIGHTS = 64;

    private static final int MOST_TUPLES = 512;

    final List<Line.Seek> eventLines;
    final List<Line.Seek> others;

    private final List<Line> when;
    private final ArrayDeque<Sight> sights = new ArrayDeque<>(2);

    /** How the lines have stood for an event, from its time until now. */
    enum Standing {
        MET,
        UNMET,
        UNKNOWN
    }

    /** @param tuples for each of the other lines, or null if there were too many to keep */
    private record Sight(long fromUs, @Nullable List<List<Entry>> tuples) {}

    OtherLines(List<Line> when, List<Line.Seek> eventLines) {
        this.when = when;
        this.eventLines = eventLines;
        others = when.stream()
                .filter(line -> line instanceof Line.Seek && !eventLines.contains(line))
                .map(Line.Seek.class::cast)
                .toList();
    }

    boolean isBlank() {
        return sights.isEmpty();
    }

    /** Notes what the bags show from this time on. */
    void see(Bags bags, long fromUs) {
        List<List<Entry>> tuples = look(bags);
        if (sights.isEmpty() || tuples == null || !tuples.equals(sights.getLast().tuples)) {
            sights.add(new Sight(fromUs, tuples));
        }
        if (sights.size() > MOST_SIGHTS) {
            sights.remove();
        }
    }

    /** Notes a change that comes before every event that has yet to be heard of. */
    void amend(Bags bags) {
        sights.add(new Sight(sights.removeLast().fromUs, look(bags)));
    }

    void forget() {
        sights.clear();
    }

    /** The event's line does not mean it if an {@code if} on its own values is false. */
    boolean isMeant(Line.Seek line, Entry event, Bags bags) {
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
        List<Line> lines = besides(line);
        Iterator<Sight> backward = sights.descendingIterator();
        boolean isMet = true;
        long fromUs = backward.next().fromUs;
        while (isMet && fromUs > eventUs && backward.hasNext()) {
            Sight earlier = backward.next();
            List<List<Entry>> tuples = earlier.tuples;
            if (tuples == null) {
                return Standing.UNKNOWN;
            }
            isMet = isMet(lines, line, event, bagsOf(tuples));
            fromUs = earlier.fromUs;
        }
        return !isMet ? Standing.UNMET : fromUs > eventUs ? Standing.UNKNOWN : Standing.MET;
    }

    /** Whether the lines stayed met for so long after the event, though they have failed since. */
    boolean wereMetAfter(long eventUs, long forUs, Line.Seek line, Entry event) {
        Sight earlier = null;
        for (Sight sight : sights) {
            if (earlier != null && earlier.fromUs <= eventUs && sight.fromUs >= eventUs + forUs) {
                return earlier.tuples == null || isMet(besides(line), line, event, bagsOf(earlier.tuples));
            }
            earlier = sight;
        }
        return false;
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

    private @Nullable List<List<Entry>> look(Bags bags) {
        List<List<Entry>> all = new ArrayList<>(others.size());
        for (Line.Seek line : others) {
            Iterator<Entry> found = bags.seek(line, LineHistory.patternOf(line));
            int most = line.variables().isEmpty() ? others.size() : MOST_TUPLES;
            List<Entry> tuples = new ArrayList<>(1);
            while (tuples.size() < most && found.hasNext()) {
                tuples.add(found.next());
            }
            if (found.hasNext() && !line.variables().isEmpty()) {
                return null;
            }
            all.add(tuples);
        }
        return all;
    }

    private Bags bagsOf(List<List<Entry>> tuples) {
        return (bag, pattern) -> {
            List<Entry> found = new ArrayList<>();
            for (int index = 0; index < others.size(); index++) {
                found.addAll(others.get(index).bag().equals(bag) ? tuples.get(index) : List.of());
            }
            return found.stream()
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .distinct()
                    .iterator();
        };
    }
}
