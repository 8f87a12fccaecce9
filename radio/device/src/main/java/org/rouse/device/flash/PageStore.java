package org.rouse.device.flash;

import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.device.BoardFlash.WORD_BYTES;
import static org.rouse.device.flash.PageLayout.BODY_BYTES;
import static org.rouse.device.flash.PageLayout.BODY_START;
import static org.rouse.device.flash.PageLayout.MOST_PAGES;
import static org.rouse.device.flash.PageLayout.NO_TURN;
import static org.rouse.device.flash.Pages.NONE;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.rouse.device.BoardFlash;
import org.rouse.device.flash.Pages.State;

/**
 * Writes a {@link PageLayout}.
 *
 * <p>Records fill the pages in turn. A checkpoint takes the next turns, while records go on in the page before it. Once it is
 * whole, the pages before that one are spent, and records can have the rest of its last page.
 *
 * <p>No run of power cuts can fill the flash. Records leave two pages for a checkpoint, and the pages of an unfinished one hold
 * nothing else, so each boot has them again. A checkpoint is taken as soon as five pages are spoken for, so the records before
 * it take at most six, and a record that finds no page always has a checkpoint before it to wait for.
 */
final class PageStore implements RecordStore {
    private static final int CHECKPOINT_AT_PAGES = 5;
    /** The shortest frame takes the channel for longer than this many milliseconds. */
    private static final int SLICES_A_FRAME = 2;

    private enum Write {
        NOTHING,
        RECORD,
        CHECKPOINT,
        PAGE
    }

    /** A record or a checkpoint, and the place of its first unwritten byte. */
    private static final class Placed {
        final byte[] bytes;
        final int firstTurn;
        int turn;
        int offset;
        int written;
        /** Of a checkpoint: the first turn that is read with it, and how many records come first. */
        int fromTurn;

        long afterRecords;

        Placed(byte[] bytes, int turn, int offset) {
            this.bytes = bytes;
            this.firstTurn = turn;
            this.turn = turn;
            this.offset = offset;
        }
    }

    private final BoardFlash flash;
    private final Pages pages;
    private final ArrayDeque<Placed> records = new ArrayDeque<>(2);
    private final ArrayDeque<Placed> checkpoints = new ArrayDeque<>(1);

    /** Where the next record goes if it fits. */
    private int turn;

    private int offset;
    /** Where the newest whole checkpoint ends. */
    private int tailTurn = NO_TURN;

    private int tailOffset;
    private int nextTurn;
    /** How many pages will be live when all that has been placed is written. */
    private int pagesSpokenFor;
    /** What the boot has read is no base for more records, until a checkpoint has replaced it. */
    private boolean awaitsCheckpoint;
    /** That checkpoint is also the second copy of the last record. */
    private boolean checkpointRepeatsRecord;

    private long recordsWritten;
    private int freeSlices;
    private Write underWay = Write.NOTHING;

    PageStore(BoardFlash flash, PageReader found) {
        this.flash = flash;
        pages = found.pages;
        if (pages.count() * PAGE_BYTES < BoardFlash.FLASH_BYTES) {
            throw new IllegalArgumentException("the journal needs 32 KiB of flash, not " + pages.count() + " pages");
        }
        turn = found.turn;
        offset = found.offset;
        nextTurn = found.nextTurn;
        pagesSpokenFor = pages.countOf(State.LIVE);
        awaitsCheckpoint = found.isRing;
    }

    @Override
    public void append(byte[] record) {
        byte[] words = PageLayout.padded(record);
        if (offset + words.length > PAGE_BYTES && turn < tailTurn) {
            turn = tailTurn;
            offset = tailOffset;
        }
        if (offset + words.length <= PAGE_BYTES) {
            records.add(new Placed(words, turn, offset));
            offset += words.length;
        } else {
            records.add(inNewPages(words));
            turn = nextTurn - 1;
            offset = PageLayout.endOffset(words.length);
        }
    }

    /** The record may be torn, and read as whole only this once. With no room for a copy, a checkpoint stands in for one. */
    @Override
    public boolean resume(byte[] lastRecord) {
        int bytes = PageLayout.roundUp(lastRecord.length, WORD_BYTES);
        int newPages = offset + bytes <= PAGE_BYTES ? 0 : PageLayout.pages(bytes);
        if (awaitsCheckpoint || pagesSpokenFor + newPages > pages.count() - MOST_PAGES) {
            awaitsCheckpoint = true;
            checkpointRepeatsRecord = true;
            offset = PAGE_BYTES;
        } else {
            append(lastRecord);
            offset = PageLayout.landing(offset);
        }
        return true;
    }

    @Override
    public boolean wantsCheckpoint() {
        return pagesSpokenFor >= CHECKPOINT_AT_PAGES;
    }

    @Override
    public void checkpoint(long position, byte[] changes) {
        int fromTurn = offset < PAGE_BYTES ? turn : nextTurn;
        pagesSpokenFor = nextTurn == fromTurn ? 0 : 1;
        Placed checkpoint = inNewPages(PageLayout.checkpoint(position, fromTurn, offset, changes));
        checkpoint.fromTurn = fromTurn;
        checkpoint.afterRecords = recordsWritten + records.size();
        checkpoints.add(checkpoint);
    }

    @Override
    public int unfinishedCheckpoints() {
        return checkpoints.size();
    }

    @Override
    public void proceed() {
        if (underWay != Write.NOTHING) {
            return;
        }
        Placed record = records.peek();
        Placed checkpoint = checkpoints.peek();
        if (record != null && !awaitsCheckpoint && takePage(record.turn)) {
            freeSlices = 0;
            write(Write.RECORD, record, record.bytes.length);
        } else if (checkpoint != null
                && checkpoint.afterRecords <= recordsWritten
                && pages.of(checkpoint.turn) != NONE) {
            int beforeSeal = checkpoint.bytes.length - WORD_BYTES - checkpoint.written;
            write(Write.CHECKPOINT, checkpoint, beforeSeal == 0 ? WORD_BYTES : Math.min(CHUNK_BYTES, beforeSeal));
        } else if (pages.beginStep(flash, freeSlices > 0 || record != null || pages.lastTurn() < nextTurn)) {
            underWay = Write.PAGE;
        } else if (record != null) {
            throw new IllegalStateException("the flash is full, and no checkpoint can free it");
        }
        freeSlices = Math.max(0, freeSlices - 1);
    }

    @Override
    public boolean written() {
        Write ended = underWay;
        underWay = Write.NOTHING;
        if (ended == Write.PAGE) {
            pages.endStep();
        } else if (ended == Write.CHECKPOINT && isWhole(checkpoints.element())) {
            adopt(checkpoints.remove());
            boolean repeated = checkpointRepeatsRecord;
            checkpointRepeatsRecord = false;
            return repeated;
        } else if (ended == Write.RECORD && isWhole(records.element())) {
            records.remove();
            recordsWritten++;
            return true;
        }
        return false;
    }

    @Override
    public void radioSends() {
        freeSlices = SLICES_A_FRAME;
    }

    private Placed inNewPages(byte[] bytes) {
        int needed = PageLayout.pages(bytes.length);
        if (needed > MOST_PAGES) {
            throw new IllegalStateException(bytes.length + " bytes for flash are past the limits in RamBudget");
        }
        Placed placed = new Placed(bytes, nextTurn, BODY_START);
        nextTurn += needed;
        pagesSpokenFor += needed;
        return placed;
    }

    /** Whether a record may be written in this turn's page. If so, that is live from now on. */
    private boolean takePage(int itsTurn) {
        int page = pages.of(itsTurn);
        if (page != NONE
                && pages.state(page) == State.READY
                && pages.countOf(State.LIVE) + pages.countOf(State.DOUBTFUL) < pages.count() - MOST_PAGES) {
            pages.set(page, State.LIVE);
        }
        return page != NONE && pages.state(page) == State.LIVE;
    }

    private void write(Write kind, Placed placed, int mostBytes) {
        int length = Math.min(mostBytes, Math.min(placed.bytes.length - placed.written, PAGE_BYTES - placed.offset));
        flash.writeFlash(
                pages.of(placed.turn) * PAGE_BYTES + placed.offset,
                length == placed.bytes.length
                        ? placed.bytes
                        : Arrays.copyOfRange(placed.bytes, placed.written, placed.written + length));
        underWay = kind;
        placed.written += length;
        placed.offset += length;
        if (placed.offset == PAGE_BYTES && !isWhole(placed)) {
            placed.turn++;
            placed.offset -= BODY_BYTES;
        }
    }

    private static boolean isWhole(Placed placed) {
        return placed.written == placed.bytes.length;
    }

    private void adopt(Placed checkpoint) {
        pages.spendBefore(checkpoint.fromTurn);
        pages.set(pages.of(checkpoint.firstTurn), State.LIVE);
        pages.set(pages.of(checkpoint.turn), State.LIVE);
        tailTurn = checkpoint.turn;
        tailOffset = PageLayout.landing(checkpoint.offset);
        awaitsCheckpoint = false;
    }
}
