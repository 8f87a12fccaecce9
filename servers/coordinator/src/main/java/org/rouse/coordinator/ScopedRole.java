package org.rouse.coordinator;

import org.rouse.coordinator.TokenGrant.Role;
import org.rouse.messages.Protos;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.rules.TreeScope;

/** A role in one zone of the tree, or at its root. {@code safety} allows the highest priority there. */
public record ScopedRole(Role role, String zone, boolean safety) {
    public ScopedRole {
        if (role == Role.ADMIN && !zone.equals(TreeScope.ROOT)) {
            throw new IllegalArgumentException(
                    "admin can have no zone, since the site and the tokens are one for all buildings; use operator@"
                            + zone);
        }
    }

    /**
     * Reads {@code viewer} or {@code operator@b03}. The word {@code safety} is an operator with that priority. Throws an {@link
     * IllegalArgumentException} that says what is wrong.
     */
    public static ScopedRole parse(String text) {
        String[] parts = text.split("@", 2);
        String zone = parts.length == 1 ? TreeScope.ROOT : zone(parts[1]);
        return switch (Spelling.folded(parts[0].strip())) {
            case "viewer" -> new ScopedRole(Role.VIEWER, zone, false);
            case "operator" -> new ScopedRole(Role.OPERATOR, zone, false);
            case "safety" -> new ScopedRole(Role.OPERATOR, zone, true);
            case "admin" -> new ScopedRole(Role.ADMIN, zone, false);
            default ->
                throw new IllegalArgumentException(Names.quoted(text)
                        + " is no role; write viewer, operator or admin, or one such as operator@b03");
        };
    }

    public ScopedRole withSafety() {
        return new ScopedRole(role, zone, true);
    }

    /** As {@link #parse} reads it, but for {@code safety}. */
    public String text() {
        return Protos.word(role) + (zone.equals(TreeScope.ROOT) ? "" : "@" + zone);
    }

    private static String zone(String typed) {
        String zone = Spelling.composed(typed.strip()).replaceFirst("/\\*?$", "");
        String flaw = Names.flaw(zone);
        if (flaw != null) {
            throw new IllegalArgumentException(
                    "the zone " + Names.quoted(typed) + " " + flaw + ". Name one such as b03 or b03/floor-2");
        }
        return zone;
    }
}
