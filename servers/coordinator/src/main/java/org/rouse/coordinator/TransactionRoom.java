package org.rouse.coordinator;

import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;

/**
 * The heap that clients' transactions may take at all of a node's leaders, from their arrival until their answer. A lower priority
 * is turned away sooner. Any thread may call.
 */
final class TransactionRoom {
    private static final int PARTS_OF_THE_HEAP = 4;
    private static final int BYTES_OF_ANY = 1 << 10;
    /** Two characters such as "+1" become four objects. */
    private static final int BYTES_A_CHAR = 48;

    private static final int BYTES_A_QUOTED_CHAR = 4;
    private static final int BYTES_OF_GLOBS = 300 * Limits.LINES;

    private final long mostBytes;
    private long usedBytes;

    TransactionRoom(long heapBytes) {
        mostBytes = heapBytes / PARTS_OF_THE_HEAP;
    }

    /** An estimate of what the lines take once they are parsed, and their globs expanded as far as any may be. */
    static long bytesOf(String lines) {
        long bytes = BYTES_OF_ANY;
        boolean quoted = false;
        boolean escaped = false;
        boolean inAPath = false;
        boolean hasAGlob = false;
        for (int at = 0; at < lines.length(); at++) {
            char next = lines.charAt(at);
            quoted = next != '\n' && quoted != (next == '"' && !escaped);
            escaped = next == '\\' && !escaped;
            inAPath = !quoted && next > ' ' && (inAPath || next == '/');
            hasAGlob |= inAPath && next == '*';
            bytes += quoted ? BYTES_A_QUOTED_CHAR : BYTES_A_CHAR;
        }
        return hasAGlob ? bytes + BYTES_OF_GLOBS : bytes;
    }

    /** False if there is no room. One that is larger than the room has it to itself. */
    synchronized boolean enter(long bytes, Urgency urgency) {
        int sixths =
                switch (urgency) {
                    case SAFETY -> 6;
                    case MANUAL -> 5;
                    case COMFORT -> 2;
                    default -> 4;
                };
        if (usedBytes > 0 && usedBytes + bytes > mostBytes / 6 * sixths) {
            return false;
        }
        usedBytes += bytes;
        return true;
    }

    synchronized void leave(long bytes) {
        usedBytes -= bytes;
    }
}
