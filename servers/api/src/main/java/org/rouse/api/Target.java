package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/** The path and query of a request, which arrive as one character for each byte. Left to themselves, the decoders guess. */
final class Target {
    private static final char LAST_ASCII = 0x7F;

    private Target() {}

    /** With every byte beyond ASCII percent-encoded. What is not UTF-8 is refused, since two texts could be read as one. */
    static String encoded(String raw) {
        StringBuilder encoded = new StringBuilder(raw.length());
        ByteBuffer bytes = ByteBuffer.allocate(raw.length());
        try {
            for (int index = 0; index < raw.length(); index++) {
                char next = raw.charAt(index);
                bytes.put((byte) (next == '%' ? HexFormat.fromHexDigits(raw, index + 1, index + 3) : next));
                if (next == '%') {
                    encoded.append(raw, index, index + 3);
                    index += 2;
                } else if (next > LAST_ASCII) {
                    encoded.append('%').append(HexFormat.of().toHexDigits((byte) next));
                } else {
                    encoded.append(next);
                }
            }
            UTF_8.newDecoder().decode(bytes.flip());
        } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException malformed) {
            throw notEncoded();
        }
        return encoded.toString();
    }

    static String decoded(String raw, String what) {
        try {
            return URLDecoder.decode(encoded(raw).replace("+", "%2B"), UTF_8);
        } catch (Rejection malformed) {
            throw Rejection.invalid(what + " is not percent-encoded UTF-8; write a percent sign as %25");
        }
    }

    /** For a path, which the router has decoded already. */
    static void requireEncoded(String raw) {
        if (!encoded(raw).equals(raw)) {
            throw notEncoded();
        }
    }

    private static Rejection notEncoded() {
        return Rejection.invalid("the address is not percent-encoded UTF-8, as it should be");
    }
}
