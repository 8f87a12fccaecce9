package org.rouse.cli.asking;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.rouse.client.Latch;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;

/** All the latches that fit a search. The buildings that are {@code missing} did not answer. */
public record ActiveLatches(List<Latch> latches, NavigableSet<String> missing) {
    private static final int DEVICES_A_PAGE = 1_000;

    public static ActiveLatches of(RouseClient client, String search) {
        List<Latch> latches = new ArrayList<>();
        NavigableSet<String> missing = new TreeSet<>();
        Rows<Latch> page;
        do {
            page = client.latches(
                    search,
                    latches.isEmpty() ? "" : latches.get(latches.size() - 1).device(),
                    DEVICES_A_PAGE);
            latches.addAll(page.rows());
            missing.addAll(page.missing());
        } while (page.more());
        return new ActiveLatches(latches, missing);
    }
}
