package org.rouse.launch.run;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.rouse.launch.fleet.Fleet;
import org.rouse.launch.fleet.Slot;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Order;
import org.rouse.platform.Loop;
import org.rouse.record.NodeUsage;

/**
 * Measures what a fleet's coordinators and gateways use between two times. It reads them once a second, so a process that
 * is killed takes at most its last second with it, and no fault waits for a reading. It needs a loop of its own, because
 * reading files there would make the play late.
 */
final class UsageMeter {
    private static final long PERIOD_US = 1_000_000;

    private final Loop loop;
    private final List<Group> groups;

    private record Group(NodeUsage.Role role, List<Slot> slots, UsageCounters counters) {
        Group(NodeUsage.Role role, List<Slot> slots) {
            this(role, slots, new UsageCounters(Path.of("/proc")));
        }
    }

    /** {@code totals} is in the order of the groups. */
    private record Reading(long wallUs, List<Map<NodeUsage.Counter, Long>> totals) {}

    UsageMeter(Loop loop, Fleet fleet) {
        this.loop = loop;
        groups = List.of(
                new Group(NodeUsage.Role.COORDINATORS, fleet.coordinators()),
                new Group(NodeUsage.Role.GATEWAYS, fleet.slots(Job::hasGateways)));
    }

    /** Begins the readings at once, so that a process that is paused when the span begins has an earlier one. */
    CompletableFuture<List<NodeUsage>> measure(long fromWallUs, long toWallUs) {
        if (fromWallUs >= toWallUs) {
            return CompletableFuture.completedFuture(List.of());
        }
        return readUntil(fromWallUs).thenCompose(first -> readUntil(toWallUs).thenApply(last -> between(first, last)));
    }

    private CompletableFuture<Reading> readUntil(long wallUs) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        loop.execute(() -> readPeriodically(wallUs, due));
        return due.thenCompose(now -> read());
    }

    private void readPeriodically(long untilWallUs, CompletableFuture<Void> due) {
        long leftUs = untilWallUs - loop.wallUs();
        if (leftUs > 0) {
            loop.after(Math.min(leftUs, PERIOD_US), () -> readPeriodically(untilWallUs, due));
            CompletableFuture<Reading> unused = read();
        } else {
            due.complete(null);
        }
    }

    /** Only a JVM knows what it has allocated. One that is dead or paused does not answer, and its last answer stands. */
    private CompletableFuture<Reading> read() {
        long wallUs = loop.wallUs();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (Group group : groups) {
            for (Slot slot : group.slots()) {
                answers.add(slot.ask(Order.newBuilder().setCountAllocated(true))
                        .thenAccept(report -> group.counters().add(report.getAllocated())));
                group.counters().read(slot.pid());
            }
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .orTimeout(PERIOD_US / 2, TimeUnit.MICROSECONDS)
                .handle((all, someAreSilent) -> new Reading(
                        wallUs,
                        groups.stream().map(group -> group.counters().totals()).toList()));
    }

    private List<NodeUsage> between(Reading first, Reading last) {
        List<NodeUsage> lines = new ArrayList<>();
        for (int i = 0; i < groups.size(); i++) {
            NodeUsage.Role role = groups.get(i).role();
            Map<NodeUsage.Counter, Long> after = last.totals().get(i);
            first.totals()
                    .get(i)
                    .forEach((counter, before) -> lines.add(new NodeUsage(
                            first.wallUs(),
                            last.wallUs(),
                            role,
                            counter,
                            after.getOrDefault(counter, before) - before)));
        }
        return lines;
    }
}
