package org.rouse.device.flash;

import static org.rouse.device.BoardFlash.BLANK;
import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.device.BoardFlash.WORD_BYTES;
import static org.rouse.device.flash.PageLayout.BODY_START;
import static org.rouse.device.flash.PageLayout.NO_TURN;
import static org.rouse.device.flash.Pages.NONE;

import org.jspecify.annotations.Nullable;
import org.rouse.device.flash.PageLayout.Checkpoint;
import org.rouse.device.flash.Pages.State;

/**
 * Reads a {@link PageLayout}, or the {@link RingLayout} of earlier firmware until a checkpoint has replaced it. Its fields say
 * how the last {@link #read} found the pages, and where writing may go on.
 *
 * <p>Of two records with one position the later counts. The earlier was the last before a power cut, and the boot after that
 * either did not find it whole, or wrote it again.
 */
final class PageReader implements StoreReader {
    private static final byte[] NO_PAGE = {};

    private final FlashImage.Source flash;
    private final int count;

    Pages pages;
    /** The live pages are those of a ring. */
    boolean isRing;
    /** The first turn whose page has never been written. */
    int nextTurn;
    /** The newest live page, and the first offset in it that no write can have reached. That may be its end. */
    int turn;

    int offset;

    private final int[] usedBytes;
    private long position;
    private byte @Nullable [] lastChanges;
    private long lastPosition;

    PageReader(FlashImage.Source flash, int count) {
        this.flash = flash;
        this.count = count;
        pages = new Pages(count);
        usedBytes = new int[count];
    }

    @Override
    public void read(Visitor visitor) {
        survey();
        if (!readFromCheckpoint(visitor) && !readRing(visitor)) {
            position = 0;
            readRecords(visitor, 0, BODY_START, NO_TURN, 0);
        }
        findEnd();
    }

    private void survey() {
        pages = new Pages(count);
        boolean isNew = true;
        int lastUsed = 0;
        for (int page = 0; page < count; page++) {
            byte[] bytes = bytesOf(page);
            int used = PAGE_BYTES;
            while (used > 0 && bytes[used - 1] == BLANK) {
                used--;
            }
            usedBytes[page] = used;
            isNew &= used == 0;
            pages.setTurn(page, PageLayout.turnOf(bytes));
            lastUsed = used > BODY_START ? Math.max(lastUsed, pages.turn(page)) : lastUsed;
        }
        for (int page = 0; page < count; page++) {
            if (isNew) {
                pages.set(page, State.ERASED);
            } else if (pages.turn(page) > lastUsed) {
                pages.set(page, State.READY);
            }
        }
        int firstReady = pages.after(lastUsed);
        nextTurn = firstReady == NONE ? pages.lastTurn() + 1 : pages.turn(firstReady);
    }

    private boolean readFromCheckpoint(Visitor visitor) {
        for (int before = nextTurn, page = newestBefore(before); page != NONE; page = newestBefore(before)) {
            before = pages.turn(page);
            byte[] bytes = bytesOf(page);
            Checkpoint found = PageLayout.isFlagged(bytes)
                    ? PageLayout.readCheckpoint(bytes, bytesOf(pages.of(before + 1)))
                    : null;
            if (found != null) {
                int lastTurn = before + PageLayout.pages(found.bytes()) - 1;
                pages.set(page, State.LIVE);
                pages.set(pages.of(lastTurn), State.LIVE);
                position = found.position();
                visitor.visit(position, found.changes(), false);
                int tail = PageLayout.landing(PageLayout.endOffset(found.bytes()));
                readRecords(visitor, found.fromTurn(), found.fromOffset(), lastTurn, tail);
                return true;
            }
        }
        return false;
    }

    /** The slot that is not in use has just the room for a checkpoint. */
    private boolean readRing(Visitor visitor) {
        RingReader ring = new RingReader(new RingLayout(1), flash);
        ring.read(visitor);
        isRing = ring.endPosition > 0;
        for (int page = 0; isRing && page * PAGE_BYTES < ring.layout.bytes(); page++) {
            if (page * PAGE_BYTES / ring.layout.slotBytes() != 1 - ring.slot) {
                pages.set(page, State.LIVE);
            }
        }
        return isRing;
    }

    private void readRecords(Visitor visitor, int fromTurn, int fromOffset, int tailTurn, int tailOffset) {
        lastChanges = null;
        int ranOnTo = 0;
        for (int page = pages.after(fromTurn - 1); page != NONE; page = pages.after(pages.turn(page))) {
            byte[] bytes = bytesOf(page);
            int start = BODY_START;
            if (ranOnTo > 0) {
                start = ranOnTo;
                pages.set(page, State.LIVE);
            } else if (pages.turn(page) == tailTurn) {
                start = tailOffset;
            } else if (pages.turn(page) == fromTurn) {
                start = fromOffset;
            } else if (PageLayout.isFlagged(bytes)) {
                start = PAGE_BYTES;
            }
            ranOnTo = readPage(visitor, page, bytes, start);
        }
        visitLast(visitor);
    }

    /** Returns where its last record ends in the next page, or zero. */
    private int readPage(Visitor visitor, int page, byte[] bytes, int start) {
        if (start < usedBytes[page] && pages.state(page) == State.SPENT) {
            pages.set(page, State.DOUBTFUL);
        }
        int at = start;
        while (at < usedBytes[page]) {
            int size = RecordBytes.size(RecordBytes.claimedLength(bytes, at));
            byte[] span = at == BODY_START && size > PageLayout.BODY_BYTES
                    ? PageLayout.joined(bytes, bytesOf(pages.of(pages.turn(page) + 1)), BODY_START)
                    : bytes;
            if (take(visitor, span, at)) {
                pages.set(page, State.LIVE);
                at += PageLayout.roundUp(size, WORD_BYTES);
            } else {
                at = PageLayout.landing(at + 1);
            }
        }
        return at > PAGE_BYTES ? at - PageLayout.BODY_BYTES : 0;
    }

    /** A record is visited only when it is known that no other replaces it. */
    private boolean take(Visitor visitor, byte[] bytes, int at) {
        byte[] changes = RecordBytes.changes(position, bytes, at);
        if (changes != null) {
            visitLast(visitor);
            lastPosition = position;
        } else if (lastChanges != null) {
            changes = RecordBytes.changes(lastPosition, bytes, at);
        }
        if (changes == null) {
            return false;
        }
        lastChanges = changes;
        position = lastPosition + RecordBytes.size(changes.length);
        return true;
    }

    private void visitLast(Visitor visitor) {
        if (lastChanges != null) {
            visitor.visit(lastPosition, lastChanges, true);
        }
    }

    /** A later record must never lie before a torn one, which would replace it by reading as whole. */
    private void findEnd() {
        turn = nextTurn - 1;
        offset = PAGE_BYTES;
        int page = newestBefore(nextTurn);
        while (page != NONE && pages.state(page) == State.SPENT) {
            page = newestBefore(pages.turn(page));
        }
        if (page != NONE && pages.state(page) == State.LIVE) {
            turn = pages.turn(page);
            offset = PageLayout.landing(usedBytes[page] + CHUNK_BYTES);
        }
    }

    private int newestBefore(int limit) {
        int newest = NONE;
        for (int page = 0; page < count; page++) {
            int its = pages.turn(page);
            if (its != NO_TURN && its < limit && (newest == NONE || its > pages.turn(newest))) {
                newest = page;
            }
        }
        return newest;
    }

    private byte[] bytesOf(int page) {
        return page == NONE ? NO_PAGE : flash.read(page * PAGE_BYTES, PAGE_BYTES);
    }
}
