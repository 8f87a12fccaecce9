package org.rouse.cli.asking;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;

/** All the holds that fit a search. The buildings that are {@code missing} did not answer. */
public record ActiveHolds(List<Hold> holds, NavigableSet<String> missing) {
    private static final int DEVICES_A_PAGE = 1_000;

    public static ActiveHolds of(RouseClient client, String search) {
        return of(after -> client.holds(search, after, DEVICES_A_PAGE));
    }

    /** With those that commits have yet to make after {@code then}. */
    public static ActiveHolds madeOrOwed(RouseClient client) {
        return madeOrOwed(client, "");
    }

    public static ActiveHolds madeOrOwed(RouseClient client, String search) {
        return of(after -> client.holdsMadeOrOwed(search, after, DEVICES_A_PAGE));
    }

    private static ActiveHolds of(Function<String, Rows<Hold>> pageAfter) {
        List<Hold> holds = new ArrayList<>();
        NavigableSet<String> missing = new TreeSet<>();
        Rows<Hold> page;
        do {
            page = pageAfter.apply(
                    holds.isEmpty() ? "" : holds.get(holds.size() - 1).device());
            holds.addAll(page.rows());
            missing.addAll(page.missing());
        } while (page.more());
        return new ActiveHolds(holds, missing);
    }
}
