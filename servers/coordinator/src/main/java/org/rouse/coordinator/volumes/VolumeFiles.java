package org.rouse.coordinator.volumes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.LogRange;
import org.rouse.coordinator.proto.VolumeLedger;
import org.rouse.coordinator.proto.VolumeOutline;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.rouse.shard.state.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One store's volumes on this node's disk: it reads, merges and expires them. It runs on the group's loop, and has no timer. */
final class VolumeFiles {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeFiles.class);
    private static final int MERGED_AT_ONCE = 8;
    private static final long MOST_BYTES = 16 << 20;
    private static final long LEAST_BYTES = 4 << 10;
    /** A volume expires whole, so it spans only a part of the time for which records are kept. */
    private static final int LEAST_VOLUMES_KEPT = 5;

    /** A disk has room again with four times the share, or the bytes, at which it gives records up. */
    private static final double ROOMY_SHARE = 0.1;

    private static final long ROOMY_BYTES = 4L << 30;

    private static final Comparator<Volume> BY_LAST_ENTRY = Comparator.comparing(
            volume -> volume.outline().getRanges(volume.outline().getRangesCount() - 1),
            Comparator.comparingInt(LogRange::getEpoch).thenComparingLong(LogRange::getLast));

    private final String group;
    private final VolumeFormat<?> format;
    private final Loop loop;
    private final VolumeHost host;
    private final String prefix;
    private final List<Volume> volumes = new ArrayList<>();
    /** The volumes that each read in progress may use. Their files outlast it. */
    private final List<List<Volume>> inUse = new ArrayList<>();

    private final List<Volume> doomed = new ArrayList<>();
    private final List<String> unreadable = new ArrayList<>();
    private final Runnable onDamage;
    private final Ledger ledger;
    private long serial;
    private boolean merging;
    private long keepUs = Long.MAX_VALUE;
    private long keptFromSteadyUs = Long.MIN_VALUE;
    private long roomFromSteadyUs = Long.MIN_VALUE;

    VolumeFiles(String group, VolumeFormat<?> format, Loop loop, VolumeHost host, Ledger ledger, Runnable onDamage) {
        this.ledger = ledger;
        this.group = group;
        this.format = format;
        this.loop = loop;
        this.host = host;
        this.onDamage = onDamage;
        prefix = format.name() + "-" + HexFormat.of().toHexDigits(Hashes.of(group)) + "-";
    }

    /** Blocks, on any thread, and then runs the task on the loop. Nothing may be written before it returns. */
    synchronized void open(Runnable then) {
        List<Volume> found = new ArrayList<>();
        List<String> torn = new ArrayList<>();
        try {
            for (String file : host.claim(prefix)) {
                String number = file.substring(prefix.length());
                if (number.matches("[0-9]{1,18}")) {
                    serial = Math.max(serial, Long.parseLong(number));
                    try {
                        found.add(Volume.open(host.disk, file));
                    } catch (IOException failure) {
                        LOG.warn(
                                "{} is passed over, as is usual after a crash while it was written: {}",
                                file,
                                failure.getMessage());
                        torn.add(file);
                    }
                }
            }
        } catch (IOException failure) {
            host.fatal.accept("the data folder cannot be listed: " + failure);
        }
        loop.execute(() -> {
            found.forEach(this::enter);
            volumes.sort(BY_LAST_ENTRY);
            unreadable.addAll(torn);
            then.run();
        });
    }

    /** Any thread may call it, and any may call {@code done}. */
    synchronized void write(Volume.Draft draft, BiConsumer<Volume, @Nullable IOException> done) {
        draft.write(host.disk, prefix + ++serial, (volume, failure) -> {
            if (failure != null) {
                LOG.warn("{} could not be written: {}", volume.file(), failure.toString());
                delete(volume.file());
            }
            done.accept(volume, failure);
        });
    }

    /** Oldest first. */
    List<Volume> volumes() {
        return Collections.unmodifiableList(volumes);
    }

    Stream<LogRange> ranges() {
        return volumes.stream().flatMap(volume -> volume.outline().getRangesList().stream());
    }

    void add(Volume volume) {
        enter(volume);
        volumes.sort(BY_LAST_ENTRY);
        mergeSoon();
    }

    private void enter(Volume volume) {
        volumes.add(volume);
        ledger.add(volume.outline().getLedger());
        ledger.record(volume.outline().getRangesList());
    }

    /** Earlier volumes have expired here, or there is no room for them, and are not to be copied back. */
    long keptFromSteadyUs() {
        return Math.max(keptFromSteadyUs, roomFromSteadyUs);
    }

    /** The volumes whose time is over. Both clocks must agree, since the date may be wrong and the steady clock never runs fast. */
    List<Volume> expired(long newKeepUs, long steadyUs, long wallUs) {
        keepUs = newKeepUs;
        return volumes.stream()
                .limit(Math.max(0, volumes.size() - 1))
                .takeWhile(volume -> steadyUs - volume.outline().getLastSteadyUs() > keepUs
                        && wallUs - volume.outline().getLatestUs() > keepUs)
                .toList();
    }

    /** Deletes expired volumes, once a ledger that excuses them is on the disk. */
    void expire(List<Volume> expired) {
        keptFromSteadyUs = drop(expired, keptFromSteadyUs);
    }

    /** Deletes the oldest tenth. False if it had nothing to give up. */
    boolean giveUpSpace() {
        List<Volume> oldest = List.copyOf(volumes.subList(0, (volumes.size() + 8) / 10));
        roomFromSteadyUs = drop(oldest, roomFromSteadyUs);
        return !oldest.isEmpty();
    }

    /** Lets what was given up be copied back if the disk has room again, and then runs the task. */
    void reviewRoom(Runnable then) {
        if (roomFromSteadyUs == Long.MIN_VALUE) {
            then.run();
            return;
        }
        read(List.of(), none -> hasRoom(), hasRoom -> {
            if (Boolean.TRUE.equals(hasRoom)) {
                roomFromSteadyUs = Long.MIN_VALUE;
            }
            then.run();
        });
    }

    private boolean hasRoom() {
        try {
            Disk.Space space = host.disk.space();
            return space.freeBytes() > Math.min(ROOMY_BYTES, (long) (ROOMY_SHARE * space.totalBytes()));
        } catch (IOException failure) {
            LOG.debug("the free space is not known", failure);
            return false;
        }
    }

    void clear() {
        doomed.addAll(volumes);
        volumes.clear();
        ledger.clear();
        deleteDoomed();
    }

    /** Others have been asked for all that those files can have held. */
    void deleteUnreadable() {
        unreadable.forEach(this::delete);
        unreadable.clear();
    }

    /** Does the work in the background, and answers on the loop: with null if it met damage or an internal error. */
    <R> void read(List<Volume> wanted, Function<List<Volume>, R> work, Consumer<@Nullable R> answer) {
        List<Volume> used = List.copyOf(wanted);
        inUse.add(used);
        var unused = CompletableFuture.supplyAsync(() -> work.apply(used), host.background)
                .whenComplete((result, failure) -> loop.execute(() -> {
                    inUse.remove(used);
                    if (failure != null && failure.getCause() instanceof Volume.DamagedException damage) {
                        setAside(damage);
                    } else if (failure != null) {
                        host.onError.accept(group, Objects.requireNonNullElse(failure.getCause(), failure));
                    }
                    deleteDoomed();
                    answer.accept(result);
                }));
    }

    private void setAside(Volume.DamagedException damage) {
        if (volumes.removeIf(volume -> volume.file().equals(damage.file))) {
            LOG.warn(
                    "{}. The other members of {}, if it has any, are asked for what it held.",
                    damage.getMessage(),
                    group);
            unreadable.add(damage.file);
            onDamage.run();
        }
    }

    /** Gives the steady time that follows them all, or the given one if that is later. */
    private long drop(List<Volume> oldest, long fromSteadyUs) {
        oldest.stream().filter(volumes::remove).forEach(doomed::add);
        deleteDoomed();
        return oldest.stream()
                .mapToLong(volume -> volume.outline().getLastSteadyUs() + 1)
                .reduce(fromSteadyUs, Math::max);
    }

    private void mergeSoon() {
        if (!merging && !mergeable().isEmpty()) {
            merging = true;
            host.merges.take(loop, this::merge);
        }
    }

    /** A merge at least triples the largest of its volumes, so a record is written only a few times in its life. */
    private List<Volume> mergeable() {
        for (int end = MERGED_AT_ONCE; end <= volumes.size(); end++) {
            List<Volume> run = volumes.subList(end - MERGED_AT_ONCE, end);
            LongSummaryStatistics bytes = run.stream()
                    .mapToLong(volume -> Math.max(LEAST_BYTES, volume.bytes()))
                    .summaryStatistics();
            long spanUs = volumes.get(end - 1).outline().getLastSteadyUs()
                    - run.get(0).outline().getFirstSteadyUs();
            if (bytes.getSum() <= MOST_BYTES
                    && bytes.getSum() >= 3 * bytes.getMax()
                    && spanUs <= keepUs / LEAST_VOLUMES_KEPT) {
                return List.copyOf(run);
            }
        }
        return List.of();
    }

    private void merge() {
        List<Volume> run = mergeable();
        if (run.isEmpty()) {
            merged(run, null);
            return;
        }
        VolumeLedger account = ledger.image();
        read(run, parts -> draft(parts, account), draft -> {
            if (draft == null) {
                merged(run, null);
            } else {
                write(draft, (volume, failure) -> loop.execute(() -> merged(run, failure == null ? volume : null)));
            }
        });
    }

    private Volume.Draft draft(List<Volume> run, VolumeLedger account) {
        List<VolumeOutline> parts = run.stream().map(Volume::outline).toList();
        return Volume.Draft.of(
                VolumeOutline.newBuilder()
                        .setLedger(account)
                        .addAllRanges(Coverage.joined(parts.stream().flatMap(part -> part.getRangesList().stream())))
                        .addAllWholeThrough(
                                Coverage.joined(parts.stream().flatMap(part -> part.getWholeThroughList().stream())))
                        .setFirstSteadyUs(parts.stream()
                                .mapToLong(VolumeOutline::getFirstSteadyUs)
                                .min()
                                .orElseThrow())
                        .setLastSteadyUs(parts.stream()
                                .mapToLong(VolumeOutline::getLastSteadyUs)
                                .max()
                                .orElseThrow()),
                format.merge(run));
    }

    private void merged(List<Volume> run, @Nullable Volume result) {
        merging = false;
        host.merges.end();
        if (result != null) {
            run.stream().filter(volumes::remove).forEach(doomed::add);
            deleteDoomed();
            add(result);
        }
    }

    private void deleteDoomed() {
        for (Volume volume : List.copyOf(doomed)) {
            if (inUse.stream().noneMatch(used -> used.contains(volume))) {
                doomed.remove(volume);
                delete(volume.file());
            }
        }
    }

    private void delete(String file) {
        host.disk.delete(Disk.Lane.BULK, file, failure -> {
            if (failure != null) {
                LOG.warn("{} is left on the disk: {}", file, failure.toString());
            }
        });
    }
}
