package org.rouse.device.flash;

import static org.rouse.device.BoardFlash.BLANK;
import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.device.BoardFlash.WORD_BYTES;
import static org.rouse.device.flash.RecordBytes.POSITION_BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;

/**
 * Where things are in NOR flash. Every page takes its turn at holding {@link RecordBytes records} and checkpoints.
 *
 * <pre>
 * page:        mark (16)  seal (4)  body
 * mark:        FFFF  turn (4)  0001  7F  checksum (4)  FFFFFF
 * checkpoint:  a record, at position FFFFFFFFFFFF, of  position (6)  turn (4)  offset (2)  changes;  then a seal
 * </pre>
 *
 * A mark is written after an erase, so it shows that the erase was whole. A seal is written after what it follows, so any trace
 * of it shows that that write was whole. A mark or a checkpoint counts only with its seal.
 *
 * <p>A record starts at the word after the one before, at a multiple of 32, or at the start of a body. Only from there can it run
 * on into the next turn's body. A checkpoint begins a body too, and has a flag before its bytes in each of its pages. Its turn
 * and offset say where the records after it begin.
 *
 * <p>To firmware up to 0.4.1, a mark is a newest checkpoint with a kind of change that it does not know. So that firmware stops,
 * where it would else go on from what is left of its ring, and use frame counts again.
 */
final class PageLayout {
    static final int MARK_BYTES = 16;
    static final int BODY_START = MARK_BYTES + WORD_BYTES;
    static final int BODY_BYTES = PAGE_BYTES - BODY_START;
    /** The most pages that a record or a checkpoint takes. */
    static final int MOST_PAGES = 2;

    static final long MARK_POSITION = 0xFFFFL << 32;
    static final int NO_TURN = -1;

    private static final long CHECKPOINT_POSITION = (1L << 48) - 1;
    private static final byte[] UNKNOWN_CHANGE = {0x7F};
    /** No record starts with a zero, even a torn one. */
    private static final byte[] FLAG = {0, 'C', 'P', 0};

    private static final int OFFSET_BYTES = 2;
    private static final int HEAD_BYTES = POSITION_BYTES + Integer.BYTES + OFFSET_BYTES;

    /** A checkpoint that has been read. It takes {@code bytes} of its pages' bodies. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
    record Checkpoint(long position, int fromTurn, int fromOffset, byte[] changes, int bytes) {}

    private PageLayout() {}

    static byte[] mark(int turn) {
        return padded(new RingLayout(1).checkpoint(MARK_POSITION + turn, UNKNOWN_CHANGE));
    }

    static byte[] seal() {
        return new byte[WORD_BYTES];
    }

    static int turnOf(byte[] page) {
        int turn = (int) new ByteReader(page).fixed(POSITION_BYTES);
        return turn >= 0 && isSealed(page, MARK_BYTES) && Arrays.equals(Arrays.copyOf(page, MARK_BYTES), mark(turn))
                ? turn
                : NO_TURN;
    }

    static boolean isFlagged(byte[] page) {
        return Arrays.equals(Arrays.copyOfRange(page, BODY_START, BODY_START + WORD_BYTES), FLAG);
    }

    /** What goes in the bodies of a checkpoint's pages. The last word is its seal. */
    static byte[] checkpoint(long position, int fromTurn, int fromOffset, byte[] changes) {
        byte[] record = RecordBytes.of(
                CHECKPOINT_POSITION,
                new ByteWriter()
                        .fixed(position, POSITION_BYTES)
                        .fixed(fromTurn, Integer.BYTES)
                        .fixed(fromOffset, OFFSET_BYTES)
                        .bytes(changes)
                        .toArray());
        byte[] bodies = new byte[checkpointBytes(record.length)];
        int share = BODY_BYTES - WORD_BYTES;
        for (int page = 0; page < pages(bodies.length); page++) {
            System.arraycopy(FLAG, 0, bodies, page * BODY_BYTES, WORD_BYTES);
            int from = Math.min(record.length, page * share);
            int length = Math.min(share, record.length - from);
            System.arraycopy(record, from, bodies, page * BODY_BYTES + WORD_BYTES, length);
        }
        return bodies;
    }

    /** The whole checkpoint that begins in this page, if there is one. */
    static @Nullable Checkpoint readCheckpoint(byte[] page, byte[] nextPage) {
        byte[] both = joined(page, nextPage, BODY_START + WORD_BYTES);
        byte[] body = RecordBytes.changes(CHECKPOINT_POSITION, both, BODY_START + WORD_BYTES);
        if (body == null) {
            return null;
        }
        int recordBytes = RecordBytes.size(body.length);
        if (!isSealed(both, BODY_START + WORD_BYTES + roundUp(recordBytes, WORD_BYTES))) {
            return null;
        }
        ByteReader in = new ByteReader(body);
        return new Checkpoint(
                in.fixed(POSITION_BYTES),
                (int) in.fixed(Integer.BYTES),
                (int) in.fixed(OFFSET_BYTES),
                in.bytes(body.length - HEAD_BYTES),
                checkpointBytes(recordBytes));
    }

    /** A page, and the next from an offset on. */
    static byte[] joined(byte[] page, byte[] nextPage, int from) {
        if (nextPage.length == 0) {
            return page;
        }
        byte[] both = Arrays.copyOf(page, 2 * PAGE_BYTES - from);
        System.arraycopy(nextPage, from, both, PAGE_BYTES, PAGE_BYTES - from);
        return both;
    }

    static byte[] padded(byte[] bytes) {
        int length = roundUp(bytes.length, WORD_BYTES);
        if (length == bytes.length) {
            return bytes;
        }
        byte[] words = Arrays.copyOf(bytes, length);
        Arrays.fill(words, bytes.length, length, BLANK);
        return words;
    }

    /** How many bodies so many bytes take. */
    static int pages(int bytes) {
        return (bytes + BODY_BYTES - 1) / BODY_BYTES;
    }

    /** Where so many bytes end in their last page, if they begin a body. */
    static int endOffset(int bytes) {
        return BODY_START + (bytes - 1) % BODY_BYTES + 1;
    }

    /** The first offset from this one on at which a reader looks for a record, wherever it has lost the thread. */
    static int landing(int offset) {
        return Math.min(PAGE_BYTES, roundUp(offset, CHUNK_BYTES));
    }

    static int roundUp(int bytes, int unit) {
        return (bytes + unit - 1) / unit * unit;
    }

    private static int checkpointBytes(int recordBytes) {
        int sealed = roundUp(recordBytes, WORD_BYTES) + WORD_BYTES;
        int share = BODY_BYTES - WORD_BYTES;
        return sealed + (sealed + share - 1) / share * WORD_BYTES;
    }

    private static boolean isSealed(byte[] bytes, int at) {
        return at + WORD_BYTES <= bytes.length && (bytes[at] & bytes[at + 1] & bytes[at + 2] & bytes[at + 3]) != BLANK;
    }
}
