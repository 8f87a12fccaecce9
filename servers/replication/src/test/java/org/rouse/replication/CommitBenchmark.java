package org.rouse.replication;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.disk.file.FileDisk;

/** Commit latency on real threads and files, with no network. Runs only with {@code -Dtest=CommitBenchmark}. */
class CommitBenchmark {
    private static final int NODES = Integer.getInteger("nodes", 5);
    private static final int GROUPS = Integer.getInteger("shards", 15);
    private static final int PER_SECOND = Integer.getInteger("perSecond", 1_000);
    private static final int SECONDS = Integer.getInteger("seconds", 20);
    private static final int SNAPSHOT_BYTES = Integer.getInteger("snapshotMb", 2) << 20;
    private static final int ENTRY_BYTES = 300;
    private static final int WARM_UP_S = 5;

    private final Map<String, BiConsumer<String, byte[]>> mailboxes = new ConcurrentHashMap<>();
    private final ConcurrentLinkedQueue<Long> waitsUs = new ConcurrentLinkedQueue<>();
    private final ConcurrentLinkedQueue<String> fatals = new ConcurrentLinkedQueue<>();
    private final byte[] state = new byte[SNAPSHOT_BYTES];
    private final AtomicInteger elections = new AtomicInteger();

    @Test
    void measure(@TempDir Path folder) throws IOException, InterruptedException {
        List<String> names = IntStream.rangeClosed(1, NODES)
                .mapToObj(n -> "coordinator-" + n)
                .toList();
        List<FileDisk> disks = new ArrayList<>();
        List<ThreadLoop> loops = new ArrayList<>();
        for (String name : names) {
            FileDisk disk = new FileDisk(folder.resolve(name));
            disks.add(disk);
            ReplicaNode node = new ReplicaNode(
                    new Direct(name),
                    disk,
                    new MemberServices(new ThreadLoop(), ForkJoinPool.commonPool()),
                    new SplittableRandom(),
                    fatals::add,
                    LogSizes.DEFAULT);
            List<ThreadLoop> own = List.of(new ThreadLoop(), new ThreadLoop());
            loops.addAll(own);
            for (int group = 0; group < GROUPS; group++) {
                int first = group;
                List<String> founders = IntStream.range(0, NODES)
                        .mapToObj(n -> names.get((first + n) % NODES))
                        .toList();
                ThreadLoop loop = own.get(group % own.size());
                loop.execute(() -> new Load(loop).start(node, "g" + first, founders));
            }
        }
        TimeUnit.SECONDS.sleep(WARM_UP_S);
        waitsUs.clear();
        elections.set(0);
        TimeUnit.SECONDS.sleep(SECONDS);
        long[] sorted = waitsUs.stream().mapToLong(Long::longValue).sorted().toArray();
        loops.forEach(loop -> loop.thread.shutdownNow());
        for (FileDisk disk : disks) {
            disk.close();
        }
        Assertions.assertThat(fatals).isEmpty();
        System.out.printf(
                "%d commits/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d elections%n",
                sorted.length / SECONDS,
                sorted[sorted.length / 2] / 1e3,
                sorted[sorted.length / 100 * 99] / 1e3,
                sorted[sorted.length - 1] / 1e3,
                elections.get());
    }

    /** A wait counts from when its entry was due, so a stalled leader cannot hide it. */
    private final class Load implements Replica.Machine {
        private final Loop loop;
        private final List<Member> member = new ArrayList<>();
        private long term;
        private long dueUs;

        Load(Loop loop) {
            this.loop = loop;
        }

        void start(ReplicaNode node, String group, List<String> founders) {
            member.add(node.start(group, founders, loop, this));
        }

        private void propose(long inTerm) {
            if (term == inTerm) {
                for (; dueUs <= loop.nowUs(); dueUs += 1_000_000 / PER_SECOND) {
                    member.get(0)
                            .propose(
                                    term,
                                    ByteBuffer.allocate(ENTRY_BYTES)
                                            .putLong(dueUs)
                                            .array());
                }
                loop.after(dueUs - loop.nowUs(), () -> propose(inTerm));
            }
        }

        @Override
        public void apply(long index, long entryTerm, byte[] entry) {
            if (term == entryTerm) {
                waitsUs.add(loop.nowUs() - ByteBuffer.wrap(entry).getLong());
            }
        }

        @Override
        public Supplier<MachineImage> snapshot() {
            return () -> MachineImage.of(List.of(UnsafeByteOperations.unsafeWrap(state)));
        }

        @Override
        public void restore(MachineImage snapshot) {}

        @Override
        public void startedLeading(long newTerm) {
            elections.incrementAndGet();
            term = newTerm;
            dueUs = loop.nowUs();
            propose(newTerm);
        }

        @Override
        public void stoppedLeading() {
            term = 0;
        }
    }

    private final class Direct implements Transport {
        private final String self;

        Direct(String self) {
            this.self = self;
        }

        @Override
        public String self() {
            return self;
        }

        @Override
        public void send(String node, String mailbox, byte[] message) {
            Objects.requireNonNullElse(mailboxes.get(node + mailbox), (BiConsumer<String, byte[]>) (from, lost) -> {})
                    .accept(self, message);
        }

        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {
            mailboxes.put(self + mailbox, (from, message) -> loop.execute(() -> receiver.receive(from, message)));
        }
    }

    private static final class ThreadLoop implements Loop {
        final ScheduledThreadPoolExecutor thread =
                new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

        @Override
        public long nowUs() {
            return System.nanoTime() / 1_000;
        }

        @Override
        public long wallUs() {
            return System.currentTimeMillis() * 1_000;
        }

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            Future<?> waiting = thread.schedule(task, delayUs, TimeUnit.MICROSECONDS);
            return () -> waiting.cancel(false);
        }
    }
}
