package org.rouse.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReactorTest {
    private final Reactor reactor = Reactor.start("test", 3, Duration.ofMillis(1));

    @AfterEach
    void stop() {
        reactor.close();
    }

    @Test
    void loopsThatPassWorkRoundLoseNoneAndNeverRunTwoTasksAtOnce() throws Exception {
        int batons = 20;
        int hops = 5_000;
        List<ThreadLoop> loops = Stream.generate(reactor::loop).limit(6).toList();
        List<AtomicInteger> inside =
                Stream.generate(AtomicInteger::new).limit(6).toList();
        AtomicInteger overlaps = new AtomicInteger();
        int[] ran = new int[loops.size()];
        CountDownLatch finished = new CountDownLatch(batons);
        class Baton {
            void pass(int left) {
                int to = ThreadLocalRandom.current().nextInt(loops.size());
                Runnable hop = () -> {
                    overlaps.addAndGet(inside.get(to).getAndIncrement());
                    ran[to]++;
                    if (left % 1_000 < 500) {
                        loops.get(to).hurry();
                    }
                    if (left == 1) {
                        finished.countDown();
                    } else {
                        pass(left - 1);
                    }
                    inside.get(to).decrementAndGet();
                };
                switch (left % 100) {
                    case 0 -> loops.get(to).after(300, hop);
                    case 50 -> reactor.sockets.execute(() -> loops.get(to).execute(hop));
                    default -> loops.get(to).execute(hop);
                }
            }
        }
        for (int baton = 0; baton < batons; baton++) {
            new Baton().pass(hops);
        }

        assertThat(finished.await(60, SECONDS)).isTrue();
        assertThat(overlaps).hasValue(0);
        assertThat(Arrays.stream(ran).sum()).isEqualTo(batons * hops);
    }

    @Test
    void aLongTaskHoldsUpNoOtherLoopThatItHasGivenWork() throws Exception {
        ThreadLoop other = reactor.loop();

        assertThat(reactor.loop().call(() -> other.call(() -> "ran").join()).get(30, SECONDS))
                .isEqualTo("ran");
    }

    @Test
    void theSocketsAndAPromptLoopsTimersGoOnWhileEveryOtherLoopIsHeldUp() throws Exception {
        CompletableFuture<Boolean> served = new CompletableFuture<>();
        Semaphore heldUp = new Semaphore(0);
        Stream.generate(reactor::loop)
                .limit(8)
                .forEach(loop -> loop.execute(() -> {
                    heldUp.release();
                    served.join();
                }));
        assertThat(heldUp.tryAcquire(3, 30, SECONDS)).isTrue();

        reactor.promptLoop().after(50_000, () -> reactor.sockets.execute(() -> served.complete(true)));

        assertThat(served.get(30, SECONDS)).isTrue();
    }

    @Test
    void busyLoopsKeepTheirThreadsFromNobody() throws Exception {
        AtomicInteger rounds = new AtomicInteger();
        List<ThreadLoop> busy = Stream.generate(reactor::loop).limit(4).toList();
        class Toil {
            void on(ThreadLoop loop) {
                LockSupport.parkNanos(600_000);
                rounds.incrementAndGet();
                loop.after(200, () -> on(loop));
            }
        }
        busy.forEach(loop -> loop.execute(() -> new Toil().on(loop)));
        ThreadLoop quiet = reactor.loop();
        Semaphore ran = new Semaphore(0);

        while (rounds.get() < 3_000) {
            for (ThreadLoop loop : busy) {
                reactor.sockets.execute(() -> loop.execute(() -> quiet.after(100, ran::release)));
            }
            assertThat(ran.tryAcquire(busy.size(), 30, SECONDS)).isTrue();
        }
    }

    @Test
    void aLoopIsBusyByItsLastWholeWindow() {
        DutyMeter duty = new DutyMeter();

        assertThat(duty.isBusyAfter(0, 50_000)).isFalse();
        assertThat(duty.isBusyAfter(99_000, 100_000)).isTrue();
        assertThat(duty.isBusyAfter(150_000, 151_000)).isTrue();
        assertThat(duty.isBusyAfter(199_000, 200_000)).isFalse();
    }

    @Test
    void anIdleReactorWakesForEveryTaskFromOutside() throws Exception {
        ThreadLoop loop = reactor.loop();
        Semaphore ran = new Semaphore(0);
        for (int task = 0; task < 6_000; task++) {
            if (task % 100 == 0) {
                loop.inCompany(ran::release);
            } else if (task % 2 == 0) {
                loop.execute(ran::release);
            } else {
                reactor.sockets.execute(ran::release);
            }
            assertThat(ran.tryAcquire(30, SECONDS)).isTrue();
        }
    }

    @Test
    void onlyAStreamOfWakesBringsNapsAndAHurryEndsThem() {
        WakeupLimiter wakeupLimiter = new WakeupLimiter(1_000);
        long nowUs = 0;
        for (; nowUs < 1_000_000; nowUs += 1_100) {
            assertThat(wakeupLimiter.naps(nowUs)).isFalse();
        }
        for (int wake = 0; wake < 100; wake++) {
            wakeupLimiter.naps(nowUs++);
        }
        assertThat(wakeupLimiter.naps(nowUs)).isTrue();

        wakeupLimiter.hurry(nowUs);

        assertThat(wakeupLimiter.naps(nowUs)).isFalse();
    }

    @Test
    void aStreamOfMessagesIsGatheredEvenByAReactorThatNeverHasTimeToNap() {
        WakeupLimiter wakeupLimiter = new WakeupLimiter(1_000);
        long nowUs = 0;
        for (; nowUs < 1_000_000; nowUs += 5_000) {
            wakeupLimiter.heard(4, nowUs);
            assertThat(wakeupLimiter.gathers(nowUs)).isFalse();
        }
        for (; nowUs < 1_100_000; nowUs += 5_000) {
            wakeupLimiter.heard(15, nowUs);
        }
        assertThat(wakeupLimiter.gathers(nowUs)).isTrue();
        assertThat(wakeupLimiter.gathers(nowUs + 100_000)).isFalse();

        wakeupLimiter.hurry(nowUs);
        assertThat(wakeupLimiter.gathers(nowUs)).isFalse();
    }

    @Test
    void aLookIsMovedByAtMostHalfItsDelay() throws Exception {
        ThreadLoop loop = reactor.loop();
        for (long delayUs : new long[] {1_000, 50_000, 70_000}) {
            CompletableFuture<Long> ranUs = new CompletableFuture<>();
            long askedUs = loop.nowUs();
            loop.poll(delayUs, () -> ranUs.complete(loop.nowUs()));

            assertThat(ranUs.get(30, SECONDS) - askedUs).isGreaterThanOrEqualTo(delayUs / 2);
            assertThat(loop.longestPollUs(delayUs)).isBetween(delayUs, delayUs + delayUs / 2);
        }
    }

    @Test
    void aNapEndsAtTheNextPunctualTimer() {
        WakeupLimiter wakeupLimiter = new WakeupLimiter(1_000);
        wakeupLimiter.wakeBy(8_000, 0);
        wakeupLimiter.wakeBy(40_000, 100);

        assertThat(wakeupLimiter.napUs(5_000)).isEqualTo(1_000);
        assertThat(wakeupLimiter.napUs(7_700)).isEqualTo(300);
        assertThat(wakeupLimiter.napUs(8_100)).isEqualTo(1_000);
    }
}
