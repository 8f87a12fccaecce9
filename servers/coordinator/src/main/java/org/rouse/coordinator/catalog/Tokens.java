package org.rouse.coordinator.catalog;

import org.rouse.coordinator.proto.Directory;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;

/** How tokens are named to those who act on requests. */
public final class Tokens {
    private static final int HEX_DIGITS = 16;

    private Tokens() {}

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
