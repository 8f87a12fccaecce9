package org.rouse.coordinator.history;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.rouse.shard.state.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One building's decisions, in files that only grow, the oldest of which are deleted. A file is named after the number
 * of its first decision. The log is what keeps a decision safe; a replay of it fills in what a crash cut from here.
 */
public final class History {
    private static final Logger LOG = LoggerFactory.getLogger(History.class);
    static final int FORMAT = 1;
    private static final int BLOCK_DECISIONS = 512;
    private static final long WRITE_WITHIN_US = 5_000_000;
    private static final int FILE_BYTES = 1 << 20;
    private static final int FILES_A_PAGE = 4;
    private static final int MOST_PACKING = 16;

    private final String prefix;
    private final Loop loop;
    private final Disk disk;
    private final Executor background;
    private final int mostFiles;
    private final TreeSet<Long> files = new TreeSet<>();
    /** The blocks that the disk has yet to confirm. */
    private final ArrayDeque<Decisions> writing = new ArrayDeque<>();

    /** The newest of those, which have yet to be given to the disk. */
    private final ArrayDeque<Packed> packing = new ArrayDeque<>();

    private Decisions.Builder unwritten = Decisions.newBuilder();
    private Loop.Timer timer = () -> {};
    private long file;
    private int fileBytes = FILE_BYTES;

    public History(String building, Loop loop, Disk disk, Executor background, int mostFiles) {
        this.prefix = "history-" + HexFormat.of().toHexDigits(Hashes.of(building)) + "-";
        this.loop = loop;
        this.disk = disk;
        this.background = background;
        this.mostFiles = mostFiles;
        try {
            disk.list().stream()
                    .filter(name -> name.startsWith(prefix))
                    .forEach(name -> files.add(Long.parseLong(name.substring(prefix.length()))));
        } catch (IOException e) {
            throw new UncheckedIOException("the history of " + building + " cannot be listed", e);
        }
    }

    /** The number of the newest decision that it has been given. */
    public long cursor() {
        return unwritten.getCursor();
    }

    public void add(Decisions decisions) {
        if (decisions.getMissed() > 0) {
            endBlock();
        }
        if (unwritten.getDecisionsCount() == 0 && decisions.getDecisionsCount() > 0) {
            timer = loop.after(WRITE_WITHIN_US, this::endBlock);
        }
        unwritten.addAllDecisions(decisions.getDecisionsList()).setCursor(decisions.getCursor());
        if (unwritten.getDecisionsCount() >= BLOCK_DECISIONS) {
            endBlock();
        }
    }

    /** Call it before a snapshot, which shares the disk's lane, so that no replay starts past what is here. */
    public void write() {
        endBlock();
        while (!packing.isEmpty()) {
            append(packing.remove());
        }
    }

    /** Deflating a block takes over a millisecond, so another thread does it unless that is far behind. */
    private void endBlock() {
        if (unwritten.getDecisionsCount() == 0) {
            return;
        }
        timer.cancel();
        Packed packed = new Packed(unwritten.build());
        unwritten = Decisions.newBuilder().setCursor(packed.block.getCursor());
        writing.add(packed.block);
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

    private void append(Packed packed) {
        Decisions block = packed.block;
        if (fileBytes >= FILE_BYTES) {
            startFile(packed.first());
        }
        fileBytes += packed.bytes().length;
        disk.append(
                Disk.Lane.BULK,
                name(file),
                List.of(ByteBuffer.wrap(packed.bytes())),
                failure -> loop.execute(() -> {
                    writing.remove();
                    if (failure != null) {
                        LOG.warn(
                                "{} decisions are missing from this node's history: {}",
                                block.getDecisionsCount(),
                                failure.toString());
                        fileBytes = FILE_BYTES;
                    }
                }));
    }

    /** Answers on the loop. */
    public void recall(Recall recall, Consumer<Decisions> answer) {
        Search search = new Search(recall, cursor());
        search.through(unwritten.build());
        writing.descendingIterator().forEachRemaining(search::through);
        List<Long> older = List.copyOf(files.headSet(search.before(), false).descendingSet());
        background.execute(() -> {
            older.stream()
                    .limit(FILES_A_PAGE)
                    .takeWhile(first -> !search.isOver())
                    .forEach(first -> blocks(first).forEach(search::through));
            Decisions page = search.page(older.size() > FILES_A_PAGE ? older.get(FILES_A_PAGE - 1) : 0);
            loop.execute(() -> answer.accept(page));
        });
    }

    /** The end of an old file may be torn, so none is ever added to. A replay writes again what later files had. */
    private void startFile(long first) {
        List.copyOf(files.tailSet(first, true)).forEach(this::delete);
        files.add(first);
        while (files.size() > mostFiles) {
            delete(files.first());
        }
        file = first;
        fileBytes = 0;
    }

    private void delete(long first) {
        files.remove(first);
        disk.delete(Disk.Lane.BULK, name(first), failure -> {
            if (failure != null) {
                LOG.warn("{} could not be deleted: {}", name(first), failure.toString());
            }
        });
    }

    /** Newest first. What cannot be read shows in the answer as missed. */
    private Collection<HistoryBlock> blocks(long first) {
        ArrayDeque<HistoryBlock> blocks = new ArrayDeque<>();
        try (InputStream in = new ByteArrayInputStream(disk.read(name(first)))) {
            for (HistoryBlock block = HistoryBlock.parseDelimitedFrom(in);
                    block != null && block.getFormat() == FORMAT;
                    block = HistoryBlock.parseDelimitedFrom(in)) {
                blocks.addFirst(block);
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
