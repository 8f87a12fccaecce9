package org.rouse.rules;

import java.util.List;

/**
 * Some zones of the tree of names, with all that lies under them. The empty zone is the root. Letter case makes no difference, as in a
 * {@link Glob}, so that a glob which the scope covers matches only names which it covers.
 */
public record TreeScope(List<String> zones) {
    public static final String ROOT = "";

    public TreeScope {
        zones = zones.stream().map(Spelling::folded).distinct().toList();
    }

    public boolean isEverywhere() {
        return zones.contains(ROOT);
    }

    public boolean covers(String name) {
        String path = Spelling.folded(name);
        return zones.stream().anyMatch(zone -> isIn(path, zone));
    }

    /** Whether it covers the zone, or anything under it. */
    public boolean overlaps(String zone) {
        String path = Spelling.folded(zone);
        return zones.stream().anyMatch(own -> isIn(path, own) || isIn(own, path));
    }

    private static boolean isIn(String path, String zone) {
        return zone.equals(ROOT)
                || (path.startsWith(zone) && (path.length() == zone.length() || path.charAt(zone.length()) == '/'));
    }
}
