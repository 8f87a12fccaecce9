package org.rouse.coordinator.volumes;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.LogRange;
import org.rouse.coordinator.proto.VolumeMessage;
import org.rouse.coordinator.proto.VolumeOutline;
import org.rouse.platform.Loop;

/**
 * One member's copy of the records of one sort that its group's log has given. It runs on the group's loop, and lasts as long as the node.
 *
 * <p>Records wait in memory until the next snapshot, since a replay of the log would give them again. They are on the disk before that snapshot is. A member
 * that starts from another's snapshot has missed some: it is not <em>whole</em> until its {@link VolumeCopier} has fetched them, and says so.
 * Every member derives the same records, so volumes may overlap, and nothing ever has to be taken back.
 *
 * <p>Each answer holds the entries that are here against the {@link Ledger}. If no member has the rest, the search for it is <em>settled</em>, so
 * that nobody waits for this member, but the store is still not whole.
 */
public final class VolumeStore<T> {
    private static final int MOST_WAITING = 1 << 16;
    private static final long MOST_WAITING_BYTES = 8 << 20;
    private static final int MOST_WAITING_READS = 1_000;

    private final VolumeFormat<T> format;
    private final Loop loop;
    private final VolumeHost host;
    private final Supplier<List<String>> members;
    private final Ledger ledger = new Ledger();
    private final VolumeFiles shelf;
    private final VolumeCopier copier;
    /** The batches that the disk has yet to confirm. */
    private final ArrayDeque<Batch<T>> writing = new ArrayDeque<>();
    /** The newest of those, which no thread has given to the disk yet. */
    private final Queue<Batch<T>> unencoded = new ConcurrentLinkedQueue<>();

    private final List<Runnable> awaitingShelf = new ArrayList<>();
    /** The reads that wait for a batch whose records have been let go. */
    private final List<Runnable> awaitingBatch = new ArrayList<>();

    private final Object encoding = new Object();
    private List<T> waiting = new ArrayList<>();
    /** The entries that the waiting records come from. */
    private final LogRange.Builder range = LogRange.newBuilder();
    /** How many of the waiting records are of those entries. The rest are of the one that is being applied. */
    private int settled;

    private long waitingBytes;
    private long firstSteadyUs;
    private long steadyUs;
    private long aheadUs;
    private long keepUs = Long.MAX_VALUE;
    private boolean isShelfRead;
    private boolean isShelfOpen;
    private int starts;
    private volatile boolean isSearchSettled = true;

    /** The records are let go, by any thread, once the disk has them, or as soon as they are encoded if the heap is short. */
    private record Batch<T>(
            VolumeOutline outline, AtomicReference<@Nullable List<T>> records, long heapBytes, List<Volume> expired) {}

    /** All that a store has at one moment, oldest first. The unwritten records are of log entries after {@code unwrittenAfter}. */
    public record Contents<T>(List<Volume> volumes, List<T> unwritten, long unwrittenAfter, boolean whole) {
        public Contents(List<Volume> volumes, List<T> unwritten, boolean whole) {
            this(volumes, unwritten, 0, whole);
        }
    }

    /** {@code members} names those who may hold volumes, or nobody while they may run a release that keeps none. */
    public VolumeStore(
            String group, VolumeFormat<T> format, Loop loop, VolumeHost host, Supplier<List<String>> members) {
        this.format = format;
        this.loop = loop;
        this.host = host;
        this.members = members;
        shelf = new VolumeFiles(group, format, loop, host, ledger, this::seekTheRest);
        copier = new VolumeCopier(format.name() + "/" + group, this, shelf, loop, host, members);
        host.background.execute(this::encodeAll);
    }

    /** Whether others may have records that this member has yet to copy. Any thread may ask. */
    public boolean isCopying() {
        return !isSearchSettled && !members.get().isEmpty();
    }

    boolean isWhole() {
        return isSearchSettled && meetsLedger();
    }

    boolean meetsLedger() {
        return ledger.isMetBy(holdings());
    }

    public void keepFor(Duration time) {
        keepUs = time.toSeconds() * 1_000_000;
    }

    /** The times of new records are so far ahead of the date. */
    public void runAheadBy(long us) {
        aheadUs = us;
    }

    public void add(T record) {
        waiting.add(record);
        waitingBytes += format.heapBytes(record);
    }

    /** The records of every entry up to this one have been added. */
    public void reached(int epoch, long index, long entrySteadyUs) {
        if (epoch != range.getEpoch()) {
            List<T> newest = waiting.subList(settled, waiting.size());
            List<T> ofThisEntry = new ArrayList<>(newest);
            newest.clear();
            endBatch();
            waitingBytes = 0;
            ofThisEntry.forEach(this::add);
            range.setEpoch(epoch);
        }
        firstSteadyUs = range.getLast() == range.getAfter() ? entrySteadyUs : firstSteadyUs;
        steadyUs = entrySteadyUs;
        range.setLast(index);
        settled = waiting.size();
        if (waiting.size() >= MOST_WAITING || waitingBytes >= MOST_WAITING_BYTES) {
            endBatch();
        }
    }

    /** The same snapshot, which now follows the records of its entries on the disk's bulk lane. */
    public <S> Supplier<S> before(Supplier<S> snapshot) {
        endBatch();
        return () -> {
            encodeAll();
            return snapshot.get();
        };
    }

    /** The snapshot that the member is about to start from is of this cluster version, in which nobody may have kept records yet. */
    public void snapshotIsOf(int version, int epoch, long index) {
        if (version < VolumeHost.FIRST_VERSION) {
            ledger.excuseThrough(
                    LogRange.newBuilder().setEpoch(epoch).setLast(index).build());
        }
    }

    /** The member goes on from a snapshot at this index, or from nothing. The task is run if records from before may be missing here. */
    public void startAt(int epoch, long index, long snapshotSteadyUs, Runnable ifLacking) {
        endBatch();
        steadyUs = snapshotSteadyUs;
        firstSteadyUs = snapshotSteadyUs;
        if (index == range.getLast() && epoch == range.getEpoch()) {
            return;
        }
        // Later on, the files may be of a past that a forced recovery has undone.
        boolean isFromOwnDisk = starts == 0 && range.getLast() == 0;
        LogRange start = range.setEpoch(epoch).setAfter(index).setLast(index).build();
        int number = ++starts;
        isSearchSettled = false;
        copier.stop();
        whenOpen(() -> {
            if (number == starts) {
                ledger.record(List.of(
                        start.toBuilder().setAfter(Math.max(0, index - 1)).build()));
                isSearchSettled = index == 0
                        || (isFromOwnDisk
                                && meetsLedger()
                                && shelf.volumes().stream()
                                        .anyMatch(volume -> Coverage.contains(
                                                volume.outline().getWholeThroughList(), start)));
                if (!isSearchSettled) {
                    ifLacking.run();
                } else if (index > 0
                        && shelf.volumes().stream()
                                .noneMatch(volume -> volume.outline().hasLedger())) {
                    writeBatch();
                }
                // Even a member that was whole asks, in case a file has gone since.
                if (index > 0) {
                    copier.start(index);
                }
            }
        });
    }

    /** The node no longer holds the group. */
    public void leave() {
        startAt(0, 0, 0, () -> {});
        if (!format.isIrreplaceable()) {
            whenOpen(shelf::clear);
        }
    }

    /** Deletes some of the oldest. */
    public void giveUpSpace() {
        if (format.isIrreplaceable()) {
            throw new IllegalStateException("the " + format.name() + " is never given up");
        }
        if (shelf.giveUpSpace() && isSearchSettled) {
            copier.start(range.getLast());
        }
    }

    /** Does the work in the background, and answers on the loop: with null if it met damage or an internal error, and is worth asking for again. */
    public <R> void read(Function<Contents<T>, R> work, Consumer<@Nullable R> answer) {
        whenOpen(() -> {
            List<T> unwritten = new ArrayList<>();
            for (Batch<T> batch : writing) {
                List<T> records = batch.records.get();
                if (records == null) {
                    if (awaitingBatch.size() < MOST_WAITING_READS) {
                        awaitingBatch.add(() -> read(work, answer));
                    } else {
                        loop.execute(() -> answer.accept(null));
                    }
                    return;
                }
                unwritten.addAll(records);
            }
            unwritten.addAll(waiting);
            boolean isAll = isWhole();
            long after = unwrittenRanges().stream()
                    .mapToLong(LogRange::getAfter)
                    .min()
                    .orElseThrow();
            shelf.read(
                    shelf.volumes(), volumes -> work.apply(new Contents<>(volumes, unwritten, after, isAll)), answer);
        });
    }

    /** The entries whose records it has, or will have from its own log. */
    List<LogRange> holdings() {
        return Coverage.joined(Stream.concat(
                Stream.concat(shelf.ranges(), unwrittenRanges().stream()),
                Stream.of(range.clone().setLast(Long.MAX_VALUE).build())));
    }

    /** For a member that has all the volumes here. */
    VolumeMessage.Offer standing(List<LogRange> held) {
        boolean hasMore = !Coverage.contains(held, unwrittenRanges());
        if (hasMore) {
            endBatch();
        }
        return VolumeMessage.Offer.newBuilder()
                .setWriting(hasMore || !isShelfOpen)
                .setWhole(isWhole())
                .setLedger(ledger.image())
                .setReached(range.getLast())
                .build();
    }

    /** Another member has nothing more to give. */
    void exhausted(VolumeMessage.Offer offer) {
        if (offer.hasLedger()) {
            ledger.add(offer.getLedger());
        } else if (offer.getWhole()) {
            ledger.excuseBeforeOldest();
        }
    }

    /** Nobody has more to give. */
    void copied(boolean fromOthers) {
        if (!isSearchSettled) {
            isSearchSettled = true;
            // Even an empty batch, so that the next life of this node knows how it stands.
            writeBatch();
        }
        if (fromOthers && meetsLedger()) {
            shelf.deleteUnreadable();
        }
    }

    /** Another member has shown something that this one lacks. */
    void lacks() {
        isSearchSettled = false;
    }

    private void seekTheRest() {
        lacks();
        copier.start(range.getLast());
    }

    private List<LogRange> unwrittenRanges() {
        return Stream.concat(writing.stream().map(batch -> batch.outline.getRanges(0)), Stream.of(range.build()))
                .toList();
    }

    private void whenOpen(Runnable task) {
        if (isShelfOpen) {
            task.run();
        } else {
            awaitingShelf.add(task);
        }
    }

    private void endBatch() {
        if (range.getLast() > range.getAfter() || !waiting.isEmpty()) {
            writeBatch();
        }
    }

    private void writeBatch() {
        List<Volume> expired = shelf.expired(keepUs, steadyUs, loop.wallUs() + aheadUs);
        expired.forEach(volume -> volume.outline().getRangesList().forEach(ledger::excuseThrough));
        ledger.record(List.of(range.build()));
        VolumeOutline.Builder outline = VolumeOutline.newBuilder()
                .setLedger(ledger.image())
                .addRanges(range.build())
                .setFirstSteadyUs(firstSteadyUs)
                .setLastSteadyUs(steadyUs);
        if (isWhole()) {
            outline.addWholeThrough(range.clone().clearAfter());
        }
        Batch<T> batch = new Batch<>(
                outline.build(),
                new AtomicReference<>(waiting),
                waiting.stream().mapToLong(format::heapBytes).sum(),
                expired);
        host.unwritten().add(batch.heapBytes, loop.nowUs());
        waiting = new ArrayList<>();
        waitingBytes = 0;
        settled = 0;
        range.setAfter(range.getLast());
        writing.add(batch);
        unencoded.add(batch);
        if (host.unwritten().isCrowded()) {
            // This holds a replay to the pace of the encoding. It may not yield the loop before its end.
            encodeAll();
            writing.forEach(encoded -> encoded.records.set(null));
        } else {
            host.background.execute(this::encodeAll);
        }
    }

    /** Batches reach the disk in order, whichever thread comes first. */
    private void encodeAll() {
        synchronized (encoding) {
            if (!isShelfRead) {
                isShelfRead = true;
                shelf.open(() -> {
                    isShelfOpen = true;
                    if (shelf.volumes().stream()
                            .map(Volume::outline)
                            .anyMatch(outline -> !outline.hasLedger() && outline.getWholeThroughCount() > 0)) {
                        ledger.excuseBeforeOldest();
                    }
                    awaitingShelf.forEach(Runnable::run);
                    awaitingShelf.clear();
                });
            }
            for (Batch<T> batch = unencoded.peek(); batch != null; batch = unencoded.peek()) {
                Batch<T> given = batch;
                List<T> records = Objects.requireNonNull(batch.records.get());
                shelf.write(Volume.Draft.of(batch.outline.toBuilder(), format.encode(records)), (volume, failure) -> {
                    given.records.set(null);
                    host.unwritten().remove(given.heapBytes);
                    written(volume, failure);
                });
                unencoded.remove();
            }
        }
    }

    /** The node stops on the disk's own thread, before a snapshot can take the place of the log that still has the records. */
    private void written(Volume volume, @Nullable IOException failure) {
        if (failure != null) {
            host.fatal.accept("the " + format.name() + " cannot be written (" + failure.getMessage()
                    + "); free some space or replace the disk, then start this node again");
            return;
        }
        loop.execute(() -> {
            shelf.expire(writing.remove().expired);
            shelf.add(volume);
            List<Runnable> reads = List.copyOf(awaitingBatch);
            awaitingBatch.clear();
            reads.forEach(Runnable::run);
        });
    }
}
