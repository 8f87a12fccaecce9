package org.rouse.coordinator.history;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.coordinator.proto.HistoryQuery;
import org.rouse.coordinator.proto.Stretch;
import org.rouse.coordinator.volumes.UnwrittenRecords;
import org.rouse.messages.proto.Decisions;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.rouse.shard.clients.DecisionRun;
import org.rouse.shard.clients.EncodedDecision;
import org.rouse.shard.state.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's copy of a building's decisions, in files that only grow, the oldest of which are deleted. A file is named after the number
 * of its first decision. The log is what keeps a decision safe; a replay of it fills in what a crash cut from here.
 */
public final class DecisionHistory {
    private static final Logger LOG = LoggerFactory.getLogger(DecisionHistory.class);
    static final int FORMAT = 1;
    private static final int BLOCK_DECISIONS = 512;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final long WRITE_WITHIN_US = 5_000_000;
    static final int FILE_BYTES = 1 << 20;
    /** What any file takes of a disk, which also bounds their number. */
    private static final int LEAST_FILE_BYTES = 4 << 10;

    private static final int FILES_A_PAGE = 4;
    private static final int MOST_PACKING = 16;
    private static final double WARNING_SHARE = 0.8;
    private static final long CRAMPED_FOR_US = 600_000_000;

    private final String prefix;
    private final Loop loop;
    private final Disk disk;
    private final UnwrittenRecords backlog;
    private final Executor background;
    /** A history up to this size is kept whatever its age. */
    private final long agelessBytes;

    private final Consumer<Throwable> onError;
    /** With their sizes, since each restart, gap and failed sync ends a file early. */
    private final TreeMap<Long, Long> files = new TreeMap<>();
    /** The blocks that the disk has yet to confirm. */
    private final ArrayDeque<DecisionRun> writing = new ArrayDeque<>();

    /** The newest of those, which have yet to be given to the disk. */
    private final ArrayDeque<CompressedBlock> packing = new ArrayDeque<>();

    /** Of the files that have been read, so that a search for recent decisions need not read the old ones again. */
    private Map<Long, HistoryBlock> outlines = new ConcurrentHashMap<>();

    /** The files in which a read has met damage. */
    private final Set<Long> damaged = ConcurrentHashMap.newKeySet();

    private final List<EncodedDecision> unwritten = new ArrayList<>();
    private long cursor;
    private long unwrittenBytes;
    private Loop.Timer timer = () -> {};
    private Runnable onGap = () -> {};
    private LongSupplier steadyUs = () -> 0;
    private long mostBytes;
    private long keepUs;
    private long crampedUntilUs = Long.MIN_VALUE;
    private boolean isDatingOldest;
    private volatile boolean fallsShort;
    private int filling;
    private long lastAppended;
    private long file;
    private int fileBytes = FILE_BYTES;

    /** {@code onError} is told, on the background's thread, of an internal error in searching a file. */
    public DecisionHistory(
            String building,
            Loop loop,
            Disk disk,
            Executor background,
            int mostMib,
            UnwrittenRecords backlog,
            Consumer<Throwable> onError) {
        this.backlog = backlog;
        this.onError = onError;
        this.prefix = "history-" + HexFormat.of().toHexDigits(Hashes.of(building)) + "-";
        this.loop = loop;
        this.disk = disk;
        this.background = background;
        agelessBytes = (long) mostMib << 20;
        mostBytes = agelessBytes;
        try {
            for (String name : disk.list()) {
                if (name.startsWith(prefix)) {
                    files.put(Long.parseLong(name.substring(prefix.length())), sizeBytes(name));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the history of " + building + " cannot be listed", e);
        }
        if (!files.isEmpty()) {
            secure(files.lastKey());
        }
    }

    /** The number of the newest decision that it has been given. */
    long cursor() {
        return cursor;
    }

    /** Gives it the building's steady clock. A file expires only once that agrees with the date, which may be wrong. */
    void ageBy(LongSupplier clock) {
        steadyUs = clock;
    }

    /** Lets the history grow to this size, for the sake of decisions up to this age. Zero is for an age that is not known yet. */
    void keep(Duration time, int mostMib) {
        keepUs = time.toSeconds() * 1_000_000;
        mostBytes = (long) mostMib << 20;
        dropOldest();
    }

    /** Whether it is near its size, or at it, with nothing older than it is meant to keep. Any thread may ask. */
    boolean fallsShort() {
        return fallsShort;
    }

    /** Deletes the oldest tenth. False if it had nothing to give up. */
    boolean giveUpSpace() {
        crampedUntilUs = loop.nowUs() + CRAMPED_FOR_US;
        List<Long> oldest =
                files.keySet().stream().limit((files.size() + 8) / 10).toList();
        oldest.forEach(this::delete);
        return !oldest.isEmpty();
    }

    void add(DecisionRun decisions) {
        if (decisions.missed() > 0) {
            endBlock();
            onGap.run();
        }
        if (unwritten.isEmpty() && !decisions.decisions().isEmpty()) {
            timer = loop.after(WRITE_WITHIN_US, this::endBlock);
        }
        unwritten.addAll(decisions.decisions());
        cursor = decisions.cursor();
        for (EncodedDecision decision : decisions.decisions()) {
            unwrittenBytes += decision.sizeBytes();
        }
        if (unwritten.size() >= BLOCK_DECISIONS || unwrittenBytes >= BLOCK_BYTES) {
            endBlock();
        }
    }

    /** Call it before a snapshot, which shares the disk's lane, so that no replay starts past what is here. */
    void write() {
        endBlock();
        while (!packing.isEmpty()) {
            append(packing.remove());
        }
    }

    /** Deflating a block takes over a millisecond, so another thread does it unless that is far behind. */
    private void endBlock() {
        if (unwritten.isEmpty()) {
            return;
        }
        timer.cancel();
        CompressedBlock packed =
                new CompressedBlock(new DecisionRun(List.copyOf(unwritten), cursor, 0), steadyUs.getAsLong());
        unwritten.clear();
        unwrittenBytes = 0;
        writing.add(packed.block);
        backlog.add(heapBytes(packed.block), loop.nowUs());
        packing.add(packed);
        if (packing.size() > MOST_PACKING) {
            append(packing.remove());
        }
        background.execute(() -> {
            packed.bytes();
            loop.execute(() -> {
                while (packing.contains(packed)) {
                    append(packing.remove());
                }
            });
        });
    }

    private void append(CompressedBlock packed) {
        DecisionRun block = packed.block;
        // A file has no gap in it, so that whatever fills one sorts between two files.
        if (fileBytes >= FILE_BYTES || packed.first() != lastAppended + 1) {
            startFile(packed.first());
        }
        lastAppended = block.cursor();
        fileBytes += packed.bytes().length;
        long first = file;
        files.computeIfPresent(first, (same, bytes) -> bytes + packed.bytes().length);
        disk.append(Disk.Lane.BULK, name(file), List.of(ByteBuffer.wrap(packed.bytes())), failure -> {
            backlog.remove(heapBytes(block));
            loop.execute(() -> appended(block, first, failure));
        });
    }

    /** With room for its packed copy. */
    private static long heapBytes(DecisionRun block) {
        return 2
                * block.decisions().stream()
                        .mapToLong(EncodedDecision::sizeBytes)
                        .sum();
    }

    private void appended(DecisionRun block, long first, @Nullable IOException failure) {
        writing.remove();
        if (failure != null) {
            LOG.warn(
                    "{} decisions are missing from this node's history: {}",
                    block.decisions().size(),
                    failure.toString());
            fileBytes = FILE_BYTES;
            salvage(first);
            onGap.run();
        }
    }

    /** Answers on the loop. */
    void search(HistoryQuery query, Consumer<Stretch> answer) {
        HistoryWalk search = new HistoryWalk(query);
        long before = query.getRecall().getBefore();
        if (before > cursor() + 1) {
            search.gapDownTo(cursor(), 0);
        }
        search.through(new DecisionRun(unwritten, cursor, 0).decode());
        writing.descendingIterator().forEachRemaining(block -> search.through(block.decode()));
        List<Long> older = List.copyOf(files.headMap(before, false).descendingKeySet());
        Map<Long, HistoryBlock> known = outlines;
        background.execute(() -> {
            int passed = 0;
            int read = 0;
            // A page must get somewhere, or its asker would take files that hold nothing for a gap.
            while (passed < older.size()
                    && !search.isOver()
                    && (read < FILES_A_PAGE || search.stretch().getReached() == before)) {
                long first = older.get(passed++);
                HistoryBlock outline = known.get(first);
                if (outline != null && search.passesOver(outline)) {
                    search.through(outline);
                } else {
                    read++;
                    walk(first, search, known);
                }
            }
            if (passed == older.size()) {
                search.gapDownTo(0, 0);
            }
            Stretch stretch = search.stretch();
            loop.execute(() -> answer.accept(stretch));
        });
    }

    /** The numbers and times of a file's blocks, as those of one. */
    private static Optional<HistoryBlock> outline(Collection<HistoryBlock> newestFirst) {
        return newestFirst.stream()
                .map(block -> block.toBuilder().clearDecisions().build())
                .reduce((newer, older) -> newer.toBuilder()
                        .setFirst(older.getFirst())
                        .setEarliestUs(Math.min(newer.getEarliestUs(), older.getEarliestUs()))
                        .setLatestUs(Math.max(newer.getLatestUs(), older.getLatestUs()))
                        .build());
    }

    /** Forgets every decision. */
    void clear() {
        outlines = new ConcurrentHashMap<>();
        write();
        List.copyOf(files.keySet()).forEach(this::delete);
        cursor = 0;
        lastAppended = 0;
        fileBytes = FILE_BYTES;
    }

    /** Whether the disk has yet to confirm some of what was put into a gap. */
    boolean isFilling() {
        return filling > 0;
    }

    /** Runs the task whenever decisions may have gone missing here. */
    void onGap(Runnable task) {
        onGap = task;
    }

    /** Whether decisions older than all that it has would be kept. */
    boolean hasRoom() {
        return keptBytes() + FILE_BYTES <= mostBytes && loop.nowUs() >= crampedUntilUs;
    }

    /** Packs a block on another thread. */
    void pack(Decisions block, Consumer<CompressedBlock> then) {
        CompressedBlock packed = new CompressedBlock(DecisionRun.of(block), steadyUs.getAsLong());
        background.execute(() -> {
            packed.bytes();
            loop.execute(() -> then.accept(packed));
        });
    }

    /** Puts packed blocks that follow each other, the first of which starts at this number, into a gap as one file. */
    void fill(long first, List<ByteBuffer> blocks) {
        write();
        Long around = files.floorKey(first);
        if (around != null && damaged.contains(around)) {
            // The new file hides the sound blocks that follow the damaged one.
            onGap.run();
        }
        if (files.containsKey(first)) {
            delete(first);
        }
        filling++;
        long bytes = blocks.stream().mapToLong(ByteBuffer::remaining).sum();
        disk.append(
                Disk.Lane.BULK,
                name(first),
                blocks,
                failure -> loop.execute(() -> {
                    filling--;
                    files.put(first, bytes);
                    if (failure != null) {
                        LOG.warn("{} could not be written: {}", name(first), failure.toString());
                        salvage(first);
                        onGap.run();
                    }
                    dropOldest();
                }));
    }

    /** After a failed write. A file that holds nothing must not take the place of one that does. */
    private void salvage(long first) {
        if (files.containsKey(first)) {
            secure(first);
            if (blocks(first).isEmpty()) {
                delete(first);
            }
        }
    }

    /** What a failed sync leaves readable would hide the gap from the backfill, and then vanish at a power cut. */
    private void secure(long first) {
        try {
            if (disk.list().contains(name(first))) {
                disk.secure(name(first));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    name(first)
                            + " cannot be written afresh; free some space or replace the disk, then start this node again",
                    e);
        }
    }

    private void dropOldest() {
        for (long bytes = keptBytes(); bytes > mostBytes; ) {
            bytes -= weightBytes(files.firstEntry());
            delete(files.firstKey());
        }
        expire();
    }

    /** The age of the oldest file is read on another thread. One that cannot be read counts as old. */
    private void expire() {
        if (keptBytes() <= Math.min((double) agelessBytes, WARNING_SHARE * mostBytes) || keepUs == 0) {
            fallsShort = false;
            return;
        }
        if (isDatingOldest) {
            return;
        }
        isDatingOldest = true;
        long oldest = files.firstKey();
        background.execute(() -> {
            HistoryBlock times = outline(blocks(oldest)).orElse(HistoryBlock.getDefaultInstance());
            loop.execute(() -> {
                isDatingOldest = false;
                if (loop.wallUs() - times.getLatestUs() > keepUs
                        && steadyUs.getAsLong() - times.getPackedSteadyUs() > keepUs
                        && files.containsKey(oldest)
                        && oldest != file) {
                    delete(oldest);
                    expire();
                } else {
                    fallsShort = keptBytes() > WARNING_SHARE * mostBytes;
                }
            });
        });
    }

    private long keptBytes() {
        return files.entrySet().stream().mapToLong(this::weightBytes).sum();
    }

    /** The file that is growing counts as full. */
    private long weightBytes(Map.Entry<Long, Long> kept) {
        return kept.getKey() == file ? FILE_BYTES : Math.max(LEAST_FILE_BYTES, Math.min(FILE_BYTES, kept.getValue()));
    }

    /** An earlier replica on this node may still be deleting its files. */
    private long sizeBytes(String name) {
        try {
            return disk.sizeBytes(name);
        } catch (IOException e) {
            LOG.debug("{} has no size", name, e);
            return 0;
        }
    }

    /** The end of an old file may be torn, so none is ever added to. A replay writes again what later files had. */
    private void startFile(long first) {
        List.copyOf(files.tailMap(first, true).keySet()).forEach(this::delete);
        files.put(first, 0L);
        file = first;
        fileBytes = 0;
        dropOldest();
    }

    private void delete(long first) {
        files.remove(first);
        outlines.remove(first);
        damaged.remove(first);
        disk.delete(Disk.Lane.BULK, name(first), failure -> {
            if (failure != null) {
                LOG.warn("{} could not be deleted: {}", name(first), failure.toString());
            }
        });
    }

    /** A search changes nothing, so an internal error only makes a gap of the rest of the file. */
    private void walk(long first, HistoryWalk search, Map<Long, HistoryBlock> known) {
        try {
            Collection<HistoryBlock> blocks = blocks(first);
            blocks.forEach(search::through);
            outline(blocks).ifPresent(whole -> known.put(first, whole));
        } catch (RuntimeException | StackOverflowError error) {
            onError.accept(error);
        }
    }

    /** Newest first. What cannot be read is a gap. */
    private Collection<HistoryBlock> blocks(long first) {
        ArrayDeque<HistoryBlock> blocks = new ArrayDeque<>();
        try (InputStream in = new ByteArrayInputStream(disk.read(name(first)))) {
            for (HistoryBlock block = HistoryBlock.parseDelimitedFrom(in);
                    block != null && block.getFormat() == FORMAT;
                    block = HistoryBlock.parseDelimitedFrom(in)) {
                if (BlockSeals.isSound(block)) {
                    blocks.addFirst(block);
                } else if (damaged.add(first)) {
                    LOG.warn(
                            "{} is damaged. The other members, if there are any, are asked for what it held.",
                            name(first));
                    loop.execute(() -> onGap.run());
                }
            }
        } catch (IOException e) {
            LOG.debug("{} ends early", name(first), e);
        }
        return blocks;
    }

    private String name(long first) {
        return prefix + first;
    }
}
