package org.rouse.coordinator;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** What the holder of a secret may do. {@code safety} lets it give a transaction the highest priority. */
public record TokenGrant(String name, Role role, boolean safety) {
    /** The token that comes with a cluster's credentials. */
    public static final TokenGrant FIRST = new TokenGrant("admin", Role.ADMIN, true);

    /** Each role may do all that those before it may. */
    public enum Role {
        VIEWER,
        OPERATOR,
        ADMIN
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
