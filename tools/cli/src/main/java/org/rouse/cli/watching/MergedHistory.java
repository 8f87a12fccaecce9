package org.rouse.cli.watching;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.client.Answer;
import org.rouse.client.Page;

/**
 * The newest decisions of several buildings together. Each is first asked for a little over its fair share, and for more
 * only while it may hold some of the newest.
 */
final class MergedHistory {
    private final List<Walk> walks;
    private final Source source;
    private final int limit;
    private List<Dated> newest = List.of();

    interface Source {
        Page page(String building, int limit, long before);
    }

    private record Dated(Instant decided, Answer answer) {}

    MergedHistory(List<String> buildings, int limit, Source source) {
        this.walks = buildings.stream().map(Walk::new).toList();
        this.limit = limit;
        this.source = source;
        int share = Math.min(limit, 16 + limit / Math.max(1, buildings.size()) * 5 / 4);
        for (List<Walk> open = walks; !open.isEmpty(); share = Math.min(limit, 2 * share)) {
            fetch(open, share);
            open = open.stream().filter(this::mayHoldMore).toList();
        }
    }

    /** The newest last. */
    List<Answer> decisions() {
        return newest.stream().map(Dated::answer).toList();
    }

    /** Whether the limit may have left older ones out. */
    boolean isCut() {
        return walks.stream().anyMatch(walk -> walk.before != 0)
                || walks.stream().mapToInt(walk -> walk.found.size()).sum() > limit;
    }

    /** How many decisions each building lacks, of the stretch that it was asked for. */
    Map<String, Long> missed() {
        Map<String, Long> missed = new TreeMap<>();
        walks.stream().filter(walk -> walk.missed > 0).forEach(walk -> missed.put(walk.building, walk.missed));
        return missed;
    }

    private void fetch(List<Walk> open, int share) {
        ParallelRequests.map(open, walk -> walk.fetch(share));
        List<Dated> all = new ArrayList<>();
        for (Walk walk : walks) {
            for (int index = walk.found.size() - 1; index >= 0; index--) {
                all.add(walk.found.get(index));
            }
        }
        all.sort(Comparator.comparing(Dated::decided));
        newest = all.subList(Math.max(0, all.size() - limit), all.size());
    }

    private boolean mayHoldMore(Walk walk) {
        return walk.before != 0
                && walk.found.size() < limit
                && (newest.size() < limit
                        || !walk.found.get(walk.found.size() - 1).decided.isBefore(newest.get(0).decided));
    }

    /** Back through one building's history. */
    private final class Walk {
        final String building;
        final List<Dated> found = new ArrayList<>();
        long before;
        long missed;

        Walk(String building) {
            this.building = building;
        }

        Walk fetch(int more) {
            int wanted = Math.min(limit, found.size() + more);
            do {
                Page page = source.page(building, wanted - found.size(), before);
                page.decisions()
                        .forEach(one -> found.add(new Dated(Instant.parse(requireNonNull(one.decided())), one)));
                missed += page.missed();
                before = page.before();
            } while (before != 0 && found.size() < wanted);
            return this;
        }
    }
}
