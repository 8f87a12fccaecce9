package org.rouse.shard.state;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.proto.Decided;

/**
 * The answers to clients' keys. They are appended to pages that never change once full, so a snapshot shares the pages
 * instead of copying them and the garbage collector sees a few large arrays instead of millions of objects.
 *
 * <p>A page is a run of (time: 8 bytes, key's hash: 8, length: 4, a {@link Decided}).
 */
public final class KeyBook {
    public static final long KEPT_US = Duration.ofMinutes(11).toNanos() / 1000;
    private static final int PAGE_BYTES = 256 * 1024;
    private static final long MOST_BYTES = 256L << 20;
    private static final int HEADER_BYTES = 20;

    private final List<Page> pages = new ArrayList<>();
    private long firstPage = 1;
    /** Open addressing. A place is a page's number and an offset; zero is free, and one in a dropped page is dead. */
    private long[] places = new long[16];

    private int[] hashes = new int[16];
    private int used;
    private long keptBytes;

    /** Older answers are forgotten, though their pages may stay. Replicas cut their pages at different places. */
    private long oldestUs = Long.MIN_VALUE;

    private static final class Page {
        byte[] array;
        ByteBuffer bytes;
        long newestUs;

        Page(byte[] array) {
            this.array = array;
            this.bytes = ByteBuffer.wrap(array);
        }

        byte[] filled() {
            return bytes.hasRemaining() ? Arrays.copyOf(array, bytes.position()) : array;
        }

        void seal() {
            array = filled();
            bytes = ByteBuffer.wrap(array).position(array.length);
        }
    }

    /** A full book takes no new keys until old ones have been kept long enough. */
    public synchronized boolean isFull() {
        return keptBytes >= MOST_BYTES;
    }

    public synchronized long bytes() {
        return keptBytes;
    }

    /** The key's newest answer, unless that is forgotten. */
    public synchronized @Nullable Decided find(String key) {
        int hash = (int) Hashes.of(key);
        Decided newest = null;
        long newestPlace = 0;
        for (int slot = hash & (places.length - 1); places[slot] != 0; slot = (slot + 1) & (places.length - 1)) {
            long place = places[slot];
            if (hashes[slot] == hash
                    && place > newestPlace
                    && isLive(place)
                    && page(place).bytes.getLong((int) place) >= oldestUs) {
                Decided decided = read(place);
                if (decided.getDecision().getKey().equals(key)) {
                    newest = decided;
                    newestPlace = place;
                }
            }
        }
        return newest;
    }

    /** What {@link #find} gives for each key that it knows. It reads the whole book. */
    public synchronized List<Decided> answers() {
        return Arrays.stream(places)
                .filter(this::isLive)
                .mapToObj(place -> read(place).getDecision().getKey())
                .distinct()
                .flatMap(key -> Stream.ofNullable(find(key)))
                .toList();
    }

    public synchronized void add(Decided decided, long steadyUs) {
        byte[] answer = Decided.newBuilder()
                .setDecision(decided.getDecision())
                .setLinesHash(decided.getLinesHash())
                .build()
                .toByteArray();
        Page page = pageWithRoom(HEADER_BYTES + answer.length);
        long hash = Hashes.of(decided.getDecision().getKey());
        index((int) hash, page.bytes.position());
        page.bytes.putLong(steadyUs).putLong(hash).putInt(answer.length).put(answer);
        page.newestUs = steadyUs;
        keptBytes += HEADER_BYTES + answer.length;
    }

    public synchronized void forgetOld(long steadyUs) {
        oldestUs = steadyUs - KEPT_US;
        while (!pages.isEmpty() && pages.get(0).newestUs < oldestUs) {
            keptBytes -= pages.remove(0).bytes.position();
            firstPage++;
        }
    }

    public synchronized List<byte[]> pages() {
        return pages.stream().map(Page::filled).toList();
    }

    /** The answers that it has now and that were added from this time on, oldest first. Each is read only when it is reached. */
    public Iterator<Decided> answersSince(long steadyUs) {
        return pages().stream()
                .flatMap(page -> answersSince(ByteBuffer.wrap(page), steadyUs).stream())
                .iterator();
    }

    private static List<Decided> answersSince(ByteBuffer page, long steadyUs) {
        List<Decided> answers = new ArrayList<>();
        for (int offset = 0; offset < page.limit(); offset += HEADER_BYTES + page.getInt(offset + HEADER_BYTES - 4)) {
            if (page.getLong(offset) >= steadyUs) {
                answers.add(read(page, offset));
            }
        }
        return answers;
    }

    public static KeyBook restore(List<byte[]> pages) {
        KeyBook book = new KeyBook();
        for (byte[] bytes : pages) {
            Page page = new Page(bytes);
            book.pages.add(page);
            book.keptBytes += bytes.length;
            while (page.bytes.hasRemaining()) {
                int offset = page.bytes.position();
                page.newestUs = page.bytes.getLong();
                book.index((int) page.bytes.getLong(), offset);
                page.bytes.position(offset + HEADER_BYTES + page.bytes.getInt());
            }
        }
        return book;
    }

    private Page pageWithRoom(int bytes) {
        Page last = pages.isEmpty() ? null : pages.get(pages.size() - 1);
        if (last != null && last.bytes.remaining() >= bytes) {
            return last;
        }
        if (last != null) {
            last.seal();
        }
        Page page = new Page(new byte[Math.max(PAGE_BYTES, bytes)]);
        pages.add(page);
        return page;
    }

    /** Indexes an answer of the last page. */
    private void index(int hash, int offset) {
        if (used * 4L > places.length * 3L) {
            rebuild();
        }
        insert(hash, ((firstPage + pages.size() - 1) << 32) | offset);
    }

    private void rebuild() {
        long[] oldPlaces = places;
        int[] oldHashes = hashes;
        int live = (int) Arrays.stream(oldPlaces).filter(this::isLive).count();
        places = new long[Integer.highestOneBit(live + 4) * 4];
        hashes = new int[places.length];
        used = 0;
        for (int slot = 0; slot < oldPlaces.length; slot++) {
            if (isLive(oldPlaces[slot])) {
                insert(oldHashes[slot], oldPlaces[slot]);
            }
        }
    }

    private void insert(int hash, long place) {
        int slot = hash & (places.length - 1);
        while (places[slot] != 0) {
            slot = (slot + 1) & (places.length - 1);
        }
        places[slot] = place;
        hashes[slot] = hash;
        used++;
    }

    private boolean isLive(long place) {
        return place >>> 32 >= firstPage;
    }

    private Page page(long place) {
        return pages.get((int) ((place >>> 32) - firstPage));
    }

    private Decided read(long place) {
        return read(page(place).bytes, (int) place);
    }

    private static Decided read(ByteBuffer page, int offset) {
        try {
            return Decided.parser()
                    .parseFrom(
                            page.array(),
                            page.arrayOffset() + offset + HEADER_BYTES,
                            page.getInt(offset + HEADER_BYTES - 4));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the key book is corrupt", e);
        }
    }
}
