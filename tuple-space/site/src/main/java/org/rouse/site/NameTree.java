package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;

/** Names arranged by their parts, so that a glob or a misspelling costs what it passes and not the whole site. */
final class NameTree {
    private static final long MOST_COMPARISONS = 5_000_000;

    private final Node root = new Node("");
    private final List<String> names = new ArrayList<>();
    private long visits;
    private long comparisons;

    private static final class Node {
        final String path;
        final NavigableMap<String, Node> children = new TreeMap<>();
        final NavigableMap<String, List<Node>> byFoldedPart = new TreeMap<>();
        boolean named;

        Node(String path) {
            this.path = path;
        }
    }

    /** Returns the name, or zone, that is already there in another letter case, if any. */
    @Nullable
    String add(String name) {
        String twin = null;
        Node node = root;
        int end = -1;
        for (String part : name.split("/", -1)) {
            end += part.length() + 1;
            Node child = node.children.get(part);
            if (child == null) {
                child = new Node(name.substring(0, end));
                node.children.put(part, child);
                List<Node> alike =
                        node.byFoldedPart.computeIfAbsent(Spelling.folded(part), absent -> new ArrayList<>(1));
                alike.add(child);
                twin = alike.size() > 1 ? alike.get(0).path : twin;
            }
            node = child;
        }
        node.named = true;
        names.add(name);
        return twin;
    }

    static String spellAlike(String name, String twin) {
        return name + " differs from " + twin + " in letter case; spell them alike, or give them different names";
    }

    /** The names that match, in order. */
    List<String> names(String glob) {
        return matching(glob, node -> node.named);
    }

    /** The proper prefixes of names that match, in order. */
    List<String> zones(String glob) {
        return matching(glob, node -> !node.children.isEmpty());
    }

    /** Whether some name below a zone passes the test. */
    boolean anyBelow(String zone, Predicate<String> test) {
        Node node = root;
        for (String part : zone.split("/", -1)) {
            node = requireNonNull(node.children.get(part));
        }
        return anyBelow(node, test);
    }

    private boolean anyBelow(Node node, Predicate<String> test) {
        visits++;
        return node.children.values().stream()
                .anyMatch(child -> (child.named && test.test(child.path)) || anyBelow(child, test));
    }

    /** How much work globs have caused so far. */
    long visits() {
        return visits;
    }

    /** "; did you mean NAME?", or nothing. Hints stop after a fixed amount of work, however many names are wrong. */
    String suggestion(String misspelt) {
        String mended = comparisons < MOST_COMPARISONS ? mendedByParts(misspelt) : null;
        if (mended != null) {
            return "; did you mean " + mended + "?";
        }
        comparisons += names.size();
        return comparisons < MOST_COMPARISONS ? Names.suggestion(misspelt, names) : "";
    }

    private @Nullable String mendedByParts(String misspelt) {
        Node node = root;
        for (String part : misspelt.split("/", -1)) {
            Node child = node.children.get(part);
            if (child == null) {
                comparisons += node.children.size();
                String nearest = Names.nearest(part, node.children.keySet());
                child = nearest == null ? null : node.children.get(nearest);
            }
            if (child == null) {
                return null;
            }
            node = child;
        }
        return node.named ? node.path : null;
    }

    private List<String> matching(String glob, Predicate<Node> wanted) {
        List<Node> level = List.of(root);
        for (String part : glob.split("/", -1)) {
            Glob pattern = new Glob(part);
            List<Node> next = new ArrayList<>();
            for (Node node : level) {
                Node exact = node.children.get(part);
                if (exact != null) {
                    visits++;
                    next.add(exact);
                } else {
                    next.addAll(children(node, pattern));
                }
            }
            level = next;
        }
        return level.stream().filter(wanted).map(node -> node.path).toList();
    }

    private List<Node> children(Node node, Glob pattern) {
        List<Node> found = new ArrayList<>();
        String first = pattern.prefix();
        String last = Glob.isGlob(pattern.text()) ? first + Character.MAX_VALUE : first;
        node.byFoldedPart.subMap(first, true, last, true).forEach((part, alike) -> {
            visits++;
            if (pattern.matches(part)) {
                found.addAll(alike);
            }
        });
        found.sort(Comparator.comparing(child -> child.path));
        return found;
    }
}
