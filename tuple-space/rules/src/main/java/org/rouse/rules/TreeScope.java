package org.rouse.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;

/**
 * Some zones of the tree of names, with all that lies under them. The empty zone is the root. Letter case makes no difference, as in a
 * {@link Glob}, so that a glob which the scope covers matches only names which it covers.
 */
public record TreeScope(List<String> zones) {
    public static final String ROOT = "";
    private static final String HIDDEN = ":hidden-";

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

    /**
     * The name of a rule or an owner, for a reader with this scope. A zone outside it, as in {@code smoke:b1/ward}, gives way to a
     * digest. So names stay distinct, and a leader can tell which one is meant.
     */
    public String shown(String name) {
        int colon = name.indexOf(':');
        boolean namesAZone = colon >= 0 && (!Owners.isClient(name) || name.contains("/"));
        return !namesAZone || overlaps(name.substring(colon + 1)) || isAlias(name) ? name : alias(name);
    }

    /** Whether a reader may have been shown this rule's or owner's name as {@code given}. */
    public static boolean means(String given, String name) {
        return given.equals(name) || (isAlias(given) && name.contains(":") && given.equals(alias(name)));
    }

    public static boolean isAlias(String name) {
        return name.contains(HIDDEN) && name.matches("[^:]*" + HIDDEN + "\\p{XDigit}{12}");
    }

    private static String alias(String name) {
        String digest = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
        return name.substring(0, name.indexOf(':')) + HIDDEN + digest.substring(digest.lastIndexOf('-') + 1);
    }

    private static boolean isIn(String path, String zone) {
        return zone.equals(ROOT)
                || (path.startsWith(zone) && (path.length() == zone.length() || path.charAt(zone.length()) == '/'));
    }
}
