package org.rouse.coordinator;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Owners;
import org.rouse.rules.TreeScope;

/** What the holder of a secret may do, where and until when. That of a {@code person} is one session, from one sign-in, and has their {@code identity}. */
public record TokenGrant(
        String name, List<ScopedRole> roles, @Nullable Instant expires, boolean person, String identity) {
    public static final int MOST_ROLES = 64;

    /** The token that comes with a cluster's credentials. */
    public static final TokenGrant FIRST = new TokenGrant("admin", Role.ADMIN, true);

    /** Each role may do all that those before it may. */
    public enum Role {
        VIEWER,
        OPERATOR,
        ADMIN
    }

    public TokenGrant {
        roles = List.copyOf(roles);
        if (roles.isEmpty() || roles.size() > MOST_ROLES) {
            throw new IllegalArgumentException("a token has 1 to " + MOST_ROLES + " roles, not " + roles.size());
        }
    }

    public TokenGrant(String name, List<ScopedRole> roles, @Nullable Instant expires, boolean person) {
        this(name, roles, expires, person, "");
    }

    /** A plain token, which has one role everywhere and for ever. */
    public TokenGrant(String name, Role role, boolean safety) {
        this(name, List.of(new ScopedRole(role, TreeScope.ROOT, safety)), null, false);
    }

    /** The highest role that it has anywhere. */
    public Role role() {
        return Collections.max(roles, Comparator.comparing(ScopedRole::role)).role();
    }

    /** Whether it may give a transaction the highest priority anywhere. */
    public boolean safety() {
        return any(ScopedRole::safety);
    }

    public boolean isScoped() {
        return any(held -> !held.zone().equals(TreeScope.ROOT)) && role() != Role.ADMIN;
    }

    public boolean isPlain() {
        return roles.size() == 1 && !isScoped() && expires == null && !person;
    }

    /** Where it has this role or a higher one. */
    public TreeScope scope(Role least) {
        return zones(held -> held.role().compareTo(least) >= 0);
    }

    public TreeScope safetyScope() {
        return zones(ScopedRole::safety);
    }

    /** The owner of its holds. Plain tokens share one, so that a program's holds outlast a change of its token. */
    public String owner() {
        return isPlain() ? Owners.CLIENT : Owners.ofToken(name);
    }

    public List<String> roleTexts() {
        return roles.stream().map(ScopedRole::text).distinct().toList();
    }

    private TreeScope zones(Predicate<ScopedRole> counts) {
        return new TreeScope(roles.stream().filter(counts).map(ScopedRole::zone).toList());
    }

    private boolean any(Predicate<ScopedRole> test) {
        for (ScopedRole held : roles) {
            if (test.test(held)) {
                return true;
            }
        }
        return false;
    }

    /** SHA-256 of the secret's UTF-8, in lower-case hex. A secret is long and random, so it needs no salt. */
    public static String hash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
