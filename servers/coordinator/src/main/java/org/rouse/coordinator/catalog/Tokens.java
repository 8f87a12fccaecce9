package org.rouse.coordinator.catalog;

import java.time.Instant;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.StoredRole;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;

/** How tokens are stored, and named to those who act on requests. */
public final class Tokens {

    private static final String LIMITED = "LIMITED";
    private static final int HEX_DIGITS = 16;

    private Tokens() {}

    public static StoredToken stored(TokenGrant token, String hash) {
        StoredToken.Builder stored =
                StoredToken.newBuilder().setName(token.name()).setHash(hash);
        if (token.isPlain()) {
            return stored.setRole(token.role().name()).setSafety(token.safety()).build();
        }
        token.roles()
                .forEach(held -> stored.addRoles(StoredRole.newBuilder()
                        .setRole(held.role().name())
                        .setZone(held.zone())
                        .setSafety(held.safety())));
        Instant expires = token.expires();
        return stored.setRole(LIMITED)
                .setExpiresMs(expires == null ? 0 : Math.max(1, expires.toEpochMilli()))
                .setPerson(token.person())
                .setIdentity(token.identity())
                .build();
    }

    public static TokenGrant grant(StoredToken stored) {
        if (!isLimited(stored)) {
            return new TokenGrant(stored.getName(), TokenGrant.Role.valueOf(stored.getRole()), stored.getSafety());
        }
        return new TokenGrant(
                stored.getName(),
                stored.getRolesList().stream()
                        .map(held -> new ScopedRole(
                                TokenGrant.Role.valueOf(held.getRole()), held.getZone(), held.getSafety()))
                        .toList(),
                stored.getExpiresMs() == 0 ? null : Instant.ofEpochMilli(stored.getExpiresMs()),
                stored.getPerson(),
                stored.getIdentity());
    }

    public static boolean isLimited(StoredToken token) {
        return token.getRole().equals(LIMITED);
    }

    /** A cluster always keeps one such token, since any other could expire and lock everybody out. */
    public static boolean isLastingAdmin(StoredToken token) {
        return token.getExpiresMs() == 0 && grant(token).role() == TokenGrant.Role.ADMIN;
    }

    public static Warrant warrant(String hash, long directoryVersion) {
        return Warrant.newBuilder()
                .setToken(shortened(hash))
                .setDirectoryVersion(directoryVersion)
                .build();
    }

    public static TokenRoll roll(Directory directory) {
        TokenRoll.Builder roll = TokenRoll.newBuilder().setDirectoryVersion(directory.getVersion());
        directory.getTokensList().forEach(token -> roll.addTokens(shortened(token.getHash())));
        return roll.build();
    }

    /** Never zero, which stands for no token. */
    public static long shortened(String hash) {
        return Long.parseUnsignedLong(hash, 0, HEX_DIGITS, 16) | 1;
    }
}
