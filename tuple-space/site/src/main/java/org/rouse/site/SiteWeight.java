package org.rouse.site;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;

/**
 * Adds up what a site expands to, and what it would take of a coordinator's heap to read, compile, log and install it. A short
 * template can stand for gigabytes, so the sum is kept as the site is read.
 */
final class SiteWeight {
    static final long ANY_HEAP = Long.MAX_VALUE;

    private static final long MOST_ITEMS = 5_000_000;
    private static final long MOST_BYTES = SiteFiles.MOST_BYTES;

    // Bytes of heap, with room for the site in force and for the collector.
    private static final int FOR_A_CHAR_OF_A_TABLE = 40;
    private static final int FOR_A_CHAR_OF_RULES = 100;
    private static final int FOR_AN_EXPANDED_BYTE = 16;
    private static final int FOR_AN_ITEM = 400;
    private static final int FOR_A_DEVICE_OR_CELL = 7_000;
    private static final int FOR_A_POINT = 500;
    private static final int FOR_A_LIMIT = 1_600;
    private static final int FOR_A_CHAR_OF_A_LIMIT = 4;
    private static final int FOR_A_POLICY = 1_600;

    private final long heapBytes;
    private final long mostBytes;
    private final int discount;
    private long forFiles;
    private long items;
    private long bytes;

    /** A site that has been in force may be past today's limit on text, and needs less room to spare. */
    SiteWeight(SiteFiles files, long heapBytes, boolean stored) {
        this.heapBytes = heapBytes;
        discount = stored ? 2 : 1;
        mostBytes = stored ? Long.MAX_VALUE : MOST_BYTES;
        long forTables = 0;
        for (Map.Entry<String, String> file : files.files().entrySet()) {
            if (SiteFiles.isRules(file.getKey())) {
                forFiles += (long) file.getValue().length() * FOR_A_CHAR_OF_RULES;
            } else {
                forTables += (long) file.getValue().length() * FOR_A_CHAR_OF_A_TABLE;
            }
        }
        // A device with a short name has as much state as any.
        long forRows = (rows(files, SiteFiles.DEVICES) + rows(files, SiteFiles.GATEWAYS)) * FOR_A_DEVICE_OR_CELL
                + rows(files, SiteFiles.POINTS) * FOR_A_POINT;
        forFiles += Math.max(forTables, forRows);
    }

    private static long rows(SiteFiles files, String table) {
        return files.files()
                .getOrDefault(table, "")
                .lines()
                .filter(line -> line.chars().anyMatch(Character::isLetterOrDigit))
                .count();
    }

    void addLimit(AlarmLimit limit) {
        forFiles += FOR_A_LIMIT
                + (long) FOR_A_CHAR_OF_A_LIMIT
                        * (limit.name().length() + limit.text().length());
    }

    /** A policy whose place begins with a glob may be in every building's plan. */
    void addPolicies(List<AlarmPolicy> policies, long buildings) {
        policies.forEach(policy ->
                forFiles += FOR_A_POLICY * (Names.building(policy.place()).contains("*") ? buildings : 1));
    }

    /** Counts bags, rules, lines or tuples, and the bytes of their text. */
    void add(long moreItems, long moreBytes) {
        items += moreItems;
        bytes += moreBytes;
    }

    /** Why the site is too large, or null if it is not so far. */
    @Nullable
    String excess() {
        if (items > MOST_ITEMS) {
            return tooManyItems();
        }
        if (bytes > mostBytes) {
            return "the site expands to over " + (MOST_BYTES >> 20)
                    + " MiB of bags and lines; narrow its globs, or shorten its strings";
        }
        return (forFiles + items * FOR_AN_ITEM + bytes * FOR_AN_EXPANDED_BYTE) / discount > heapBytes
                ? "the site is too large for a coordinator's heap of " + (heapBytes >> 20)
                        + " MiB; make it smaller, or give the coordinators more heap"
                : null;
    }

    static String tooManyItems() {
        return "the site expands to over " + MOST_ITEMS + " bags and lines; narrow its globs";
    }
}
