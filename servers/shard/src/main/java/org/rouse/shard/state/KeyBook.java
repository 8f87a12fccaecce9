package org.rouse.shard.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.MachineImage;
import org.rouse.replication.store.SharedFile;
import org.rouse.shard.proto.Decided;

/**
 * The answers to clients' keys. They are appended to a {@link KeyPage}, which becomes a {@link SharedFile} once it is full or its minute
 * is over, and leaves the heap with the next snapshot. Only the {@link KeyIndex} stays, so a new key reads no disk.
 *
 * <p>The log's loop changes the book, and any thread may search it. Replicas end their pages at the same answers, so a member that
 * is sent a snapshot already has most of its files. Nothing else rests on that.
 */
public final class KeyBook {
    public static final long KEPT_US = Duration.ofMinutes(11).toNanos() / 1000;

    private static final long PAGE_US = 60_000_000;
    private static final long USUAL_ANSWER_BYTES = 256;

    private final int pageBytes;
    private final KeyIndex index = new KeyIndex();
    /** By the number of each one's first answer. */
    private final TreeMap<Long, KeyPage> pages = new TreeMap<>();

    private KeyPage.Draft draft = new KeyPage.Draft();
    private long sealedBytes;
    /** Older answers are forgotten, though their pages may stay. */
    private volatile long oldestUs = Long.MIN_VALUE;

    /** The answers that might have been one key's at one moment, newest first. Any thread may read them. */
    public final class Search {
        private final String key;
        private final long end = index.end();
        private final long sinceUs = oldestUs;
        private final List<Supplier<@Nullable KeyRecord>> candidates = new ArrayList<>(0);
        private boolean readsDisk;

        private Search(String key) {
            this.key = key;
        }

        public boolean readsDisk() {
            return readsDisk;
        }

        /** Where a later search may begin, if this one finds nothing. */
        public long end() {
            return end;
        }

        /** The key's newest answer, unless that is forgotten. It throws {@link UncheckedIOException} if it cannot tell. */
        public @Nullable Decided answer() {
            for (Supplier<@Nullable KeyRecord> candidate : candidates) {
                KeyRecord record = candidate.get();
                Decided answer = record == null || record.steadyUs() < sinceUs ? null : record.answer();
                if (answer != null && answer.getDecision().getKey().equals(key)) {
                    return answer;
                }
            }
            return null;
        }
    }

    private interface PageRead<T> {
        T read() throws IOException;
    }

    public KeyBook(int pageBytes) {
        this.pageBytes = pageBytes;
    }

    /** In the heap and on disk. */
    public synchronized long bytes() {
        return sealedBytes + draft.sizeBytes();
    }

    /** What the answers take beyond a usual size for each. */
    public synchronized long outsizeBytes() {
        return bytes() - index.size() * USUAL_ANSWER_BYTES;
    }

    public synchronized long heapBytes() {
        long bytes = index.size() * KeyIndex.BYTES_A_KEY + draft.sizeBytes();
        // Pages are written oldest first.
        for (KeyPage page : pages.descendingMap().values()) {
            if (!page.file().isInHeap()) {
                break;
            }
            bytes += page.file().sizeBytes();
        }
        return bytes;
    }

    /** The key's newest answer, unless that is forgotten. It blocks if the answer is on disk. */
    public @Nullable Decided find(String key) {
        return search(key, 0).answer();
    }

    /** Among the answers that were added since an earlier search's {@link Search#end}, or among all if that is zero. */
    public synchronized Search search(String key, long from) {
        Search search = new Search(key);
        for (long number : index.candidates(KeyIndex.shorten(Hashes.of(key)))) {
            if (number >= Math.max(from, draftsFirst())) {
                KeyRecord record = draft.read((int) (number - draftsFirst()));
                search.candidates.add(0, () -> record);
            } else if (number >= from) {
                KeyPage page = Objects.requireNonNull(pages.floorEntry(number)).getValue();
                search.readsDisk |= !page.file().isInHeap();
                search.candidates.add(0, () -> unlessForgotten(page, () -> page.read(number)));
            }
        }
        return search;
    }

    /** What {@link #find} gives for each key that it knows. It reads the whole book. */
    public List<Decided> answers() {
        Map<String, Decided> newest = new LinkedHashMap<>();
        answersSince(oldestUs)
                .forEachRemaining(answer -> newest.put(answer.getDecision().getKey(), answer));
        return List.copyOf(newest.values());
    }

    /**
     * The answers that it has now and that were added from this time on, oldest first. A page is read only when it is reached, and may
     * be left out if it has been forgotten by then.
     */
    public synchronized Iterator<Decided> answersSince(long steadyUs) {
        List<Supplier<ByteString>> runs = new ArrayList<>();
        for (KeyPage page : pages.values()) {
            runs.add(() -> records(page));
        }
        ByteString drafted = draft.records();
        runs.add(() -> drafted);
        return runs.stream()
                .flatMap(run -> KeyRecord.allOf(run.get()).stream())
                .filter(record -> record.steadyUs() >= steadyUs)
                .map(KeyRecord::answer)
                .iterator();
    }

    public void add(Decided decided, long steadyUs) {
        add(decided, decided.getDecision().toByteArray(), steadyUs);
    }

    /** The same, for one who has the decision's bytes. */
    public synchronized void add(Decided decided, byte[] decision, long steadyUs) {
        append(KeyRecord.of(steadyUs, Hashes.of(decided.getDecision().getKey()), decision, decided.getLinesHash()));
    }

    public synchronized void forgetOld(long steadyUs) {
        oldestUs = steadyUs - KEPT_US;
        long before = bytes();
        while (!pages.isEmpty() && pages.firstEntry().getValue().newestUs() < oldestUs) {
            sealedBytes -= pages.pollFirstEntry().getValue().file().sizeBytes();
        }
        if (pages.isEmpty() && draft.count() > 0 && draft.newestUs() < oldestUs) {
            draft = new KeyPage.Draft();
        }
        if (bytes() < before) {
            index.keepOnly(pages.isEmpty() ? draftsFirst() : pages.firstKey(), index.end());
        }
    }

    /** Each chunk is a run of records. */
    public synchronized MachineImage image() {
        return new MachineImage(
                draft.count() == 0 ? List.of() : List.of(draft.records()),
                pages.values().stream().map(KeyPage::file).toList());
    }

    /**
     * Puts either kind of image in place of all that it has. Pages that it has already are not read again, or a member that catches up
     * with a busy shard would fall behind its log with each snapshot.
     */
    public synchronized void restore(MachineImage image) {
        List<SharedFile> files = image.files();
        List<KeyPage> kept = new ArrayList<>();
        for (KeyPage page : pages.values()) {
            if (kept.size() < files.size() && page.file().equals(files.get(kept.size()))) {
                kept.add(page);
            } else if (!kept.isEmpty()) {
                break;
            }
        }
        pages.clear();
        sealedBytes = 0;
        draft = new KeyPage.Draft();
        kept.forEach(this::keep);
        long end = kept.isEmpty() ? index.end() : kept.get(kept.size() - 1).end();
        index.keepOnly(kept.isEmpty() ? end : pages.firstKey(), end);
        try {
            for (SharedFile file : files.subList(kept.size(), files.size())) {
                keep(KeyPage.load(file, index.end(), index::add));
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        image.chunks().forEach(run -> KeyRecord.allOf(run).forEach(this::append));
    }

    private void append(KeyRecord record) {
        if (draft.count() > 0
                && (draft.sizeBytes() + record.sizeBytes() > pageBytes
                        || record.steadyUs() / PAGE_US > draft.newestUs() / PAGE_US)) {
            keep(draft.seal(draftsFirst()));
            draft = new KeyPage.Draft();
        }
        draft.add(record);
        index.add(KeyIndex.shorten(record.hash()));
    }

    private void keep(KeyPage page) {
        pages.put(page.first(), page);
        sealedBytes += page.file().sizeBytes();
    }

    private long draftsFirst() {
        return index.end() - draft.count();
    }

    private ByteString records(KeyPage page) {
        return Objects.requireNonNullElse(unlessForgotten(page, page::records), ByteString.EMPTY);
    }

    /** A forgotten page's file is soon deleted. No other failure may pass for a key that is unknown. */
    private <T> @Nullable T unlessForgotten(KeyPage page, PageRead<T> read) {
        try {
            return read.read();
        } catch (IOException failure) {
            if (page.newestUs() < oldestUs) {
                return null;
            }
            throw new UncheckedIOException(failure);
        }
    }
}
