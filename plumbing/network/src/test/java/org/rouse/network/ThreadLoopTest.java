package org.rouse.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;

class ThreadLoopTest {
    @Test
    void timersNeverRunEarlyAndCancelledOnesNeverRun() throws Exception {
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            List<String> ran = new ArrayList<>();
            CompletableFuture<Long> waitedUs = new CompletableFuture<>();
            loop.execute(() -> {
                long startUs = loop.nowUs();
                loop.after(1_000, () -> ran.add("early"));
                loop.after(2_000, () -> ran.add("cancelled")).cancel();
                loop.after(Long.MAX_VALUE, () -> ran.add("never"));
                loop.after(20_000, () -> waitedUs.complete(loop.nowUs() - startUs));
            });
            assertThat(waitedUs.get(30, SECONDS)).isGreaterThanOrEqualTo(20_000);
            assertThat(ran).containsExactly("early");
        }
    }

    @Test
    void aTaskKnowsThatItHasWaitedForThoseQueuedBeforeIt() throws Exception {
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            CompletableFuture<Long> waitedUs = new CompletableFuture<>();
            long startUs = loop.nowUs();
            loop.after(0, () -> {
                loop.execute(() -> {
                    for (long untilUs = loop.nowUs() + 5_000; loop.nowUs() < untilUs; ) {
                        Thread.onSpinWait();
                    }
                });
                loop.execute(() -> waitedUs.complete(loop.waitedUs()));
            });
            assertThat(waitedUs.get(30, SECONDS)).isBetween(5_000L, loop.nowUs() - startUs);
        }
    }

    @Test
    void aParkedLoopWakesForEveryTask() throws Exception {
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            Semaphore ran = new Semaphore(0);
            for (int task = 0; task < 20_000; task++) {
                loop.execute(ran::release);
                assertThat(ran.tryAcquire(30, SECONDS)).isTrue();
            }
        }
    }

    @Test
    void aLoopThatIsNeverIdleStillRunsItsTimers() throws Exception {
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            CompletableFuture<Boolean> fired = new CompletableFuture<>();
            loop.execute(new Runnable() {
                @Override
                public void run() {
                    loop.execute(this);
                }
            });
            loop.after(1_000, () -> fired.complete(true));
            assertThat(fired.get(30, SECONDS)).isTrue();
        }
    }

    @Test
    void aLoopThatIsBehindRunsAllItsTasksBeforeItReadsItsSocketsAgain() throws Exception {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            UdpPort port = UdpPort.bind(anyPort, loop);
            AtomicInteger ran = new AtomicInteger();
            CompletableFuture<Integer> ranBeforeReading = new CompletableFuture<>();
            port.listen((from, datagram) -> ranBeforeReading.complete(ran.get()));
            loop.execute(() -> {
                loop.execute(() -> port.send(port.address(), new byte[1]));
                for (int task = 0; task < 10_000; task++) {
                    loop.execute(ran::incrementAndGet);
                }
            });
            assertThat(ranBeforeReading.get(30, SECONDS)).isEqualTo(10_000);
        }
    }

    @Test
    void aLoopReadsAllThatHasGatheredInALongTurnBeforeItsNext() throws Exception {
        int sent = 300;
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            UdpPort port = UdpPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), loop);
            AtomicInteger read = new AtomicInteger();
            CompletableFuture<Integer> readInOneTurn = new CompletableFuture<>();
            port.listen((from, datagram) -> {
                if (read.getAndIncrement() == 0) {
                    loop.execute(() -> readInOneTurn.complete(read.get()));
                }
            });
            loop.execute(() -> {
                for (int datagram = 0; datagram < sent; datagram++) {
                    port.send(port.address(), new byte[1]);
                }
            });
            assertThat(readInOneTurn.get(30, SECONDS)).isEqualTo(sent);
        }
    }

    @Test
    void nothingRunsAfterATaskThrows() throws Exception {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        List<String> ran = new ArrayList<>();
        try (ThreadLoop loop = ThreadLoop.start("test", failure::complete)) {
            loop.execute(() -> {
                loop.execute(() -> ran.add("later"));
                throw new IllegalStateException("broken invariant");
            });
            assertThat(failure.get(30, SECONDS)).hasMessage("broken invariant");
        }
        assertThat(ran).isEmpty();
    }

    @Test
    void theHeapKeepsTimeThenArrivalOrderThroughCancellations() {
        record Given(long dueUs, int order) {}
        Random random = new Random(1);
        TimerHeap heap = new TimerHeap();
        List<TimerHeap.Slot> slots = new ArrayList<>();
        List<Given> kept = new ArrayList<>();
        List<Given> ran = new ArrayList<>();
        for (int order = 0; order < 5_000; order++) {
            Given given = new Given(random.nextInt(300), order);
            TimerHeap.Slot slot = new TimerHeap.Slot(given.dueUs(), () -> ran.add(given));
            heap.add(slot);
            slots.add(slot);
            kept.add(given);
            if (random.nextBoolean()) {
                int victim = random.nextInt(slots.size());
                heap.remove(slots.remove(victim));
                kept.remove(victim);
            }
        }
        while (heap.nextDueUs() != Long.MAX_VALUE) {
            heap.takeNext().run();
        }
        kept.sort(Comparator.comparingLong(Given::dueUs));
        assertThat(ran).hasSizeGreaterThan(2_000).isEqualTo(kept);
    }

    @Test
    void aFullInletRefusesUntilItsLoopHasRun() {
        VirtualClock loop = new VirtualClock(0);
        BoundedInbox boundedInbox = new BoundedInbox(loop, 1_000);
        assertThat(boundedInbox.offer(1_000, () -> {})).isTrue();
        assertThat(boundedInbox.offer(0, () -> {})).isFalse();
        loop.advance(0);
        assertThat(boundedInbox.offer(0, () -> {})).isTrue();
    }

    @Test
    void aDatagramCanBeAnsweredWhereItCameFrom() throws Exception {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (ThreadLoop loop = ThreadLoop.start("test")) {
            UdpPort caller = UdpPort.bind(anyPort, loop);
            UdpPort echo = UdpPort.bind(anyPort, loop);
            CompletableFuture<byte[]> answer = new CompletableFuture<>();
            echo.listen(echo::send);
            caller.listen((from, datagram) -> answer.complete(datagram));
            caller.send(echo.address(), new byte[] {1, 2, 3});
            assertThat(answer.get(30, SECONDS)).containsExactly(1, 2, 3);
        }
    }
}
