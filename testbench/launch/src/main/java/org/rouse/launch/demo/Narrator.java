package org.rouse.launch.demo;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.rouse.launch.proto.DeviceEvent;
import org.rouse.launch.proto.Report;
import org.rouse.launch.proto.RuleDecided;
import org.rouse.platform.Loop;
import org.rouse.record.DeviceLine;

/**
 * Tells what devices and coordinators report, in the order that it happened. They are separate processes, so each line
 * is held for a moment in case an earlier one is still on its way. It runs on one loop.
 */
final class Narrator {
    private static final long HOLD_US = 150_000;
    private static final int REMEMBERED_DECISIONS = 10_000;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneId.systemDefault());

    private final Loop loop;
    private final Consumer<String> out;
    private final long sinceUs;
    private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::atUs));
    private final Set<String> decided = new LinkedHashSet<>();
    private final Map<String, Long> sampledUsByLab = new HashMap<>();

    Narrator(Loop loop, Consumer<String> out) {
        this.loop = loop;
        this.out = out;
        sinceUs = loop.wallUs();
    }

    void heard(String process, Report news) {
        if (news.hasEvent()) {
            hold(news.getEvent().getAtUs(), () -> tell(news.getEvent()));
        } else if (news.hasDecided()) {
            hold(news.getDecided().getAtUs(), () -> tell(process, news.getDecided()));
        }
    }

    void say(String who, String text) {
        long nowUs = loop.wallUs();
        hold(nowUs, () -> print(nowUs, who, text));
    }

    void pause() {
        hold(loop.wallUs(), () -> out.accept(""));
    }

    private void hold(long atUs, Runnable telling) {
        if (atUs >= sinceUs) {
            held.add(new Held(atUs, telling));
            loop.after(HOLD_US, () -> held.remove().telling().run());
        }
    }

    private void tell(DeviceEvent event) {
        String device = event.getDevice();
        String lab = device.substring(0, device.lastIndexOf('/'));
        DeviceLine.Event kind = DeviceLine.Event.valueOf(event.getEvent());
        if (kind == DeviceLine.Event.SAMPLE) {
            sampledUsByLab.put(lab, event.getAtUs());
            print(event.getAtUs(), device, "reads " + event.getTuple());
        } else if (kind == DeviceLine.Event.LOCK) {
            print(event.getAtUs(), device, "checks its part, locks it and votes ok");
        } else if (kind == DeviceLine.Event.ACT) {
            long afterMs = (event.getAtUs() - sampledUsByLab.getOrDefault(lab, 0L)) / 1000;
            String wait = afterMs < Demo.STEP_US / 1000 ? ", " + afterMs + " ms after the reading" : "";
            print(event.getAtUs(), device, "acts: " + event.getTuple() + wait);
        }
    }

    // Every replica reports each decision, and one that restarts reports old ones again.
    private void tell(String coordinator, RuleDecided decision) {
        if (decision.getAtUs() - decision.getProposedUs() > Demo.STEP_US || !decided.add(decision.getTxn())) {
            return;
        }
        if (decided.size() > REMEMBERED_DECISIONS) {
            decided.remove(decided.iterator().next());
        }
        String what = !decision.getFollows().isEmpty()
                ? "the next stage of " + decision.getFollows()
                : decision.getRule().isEmpty() ? "the request " + decision.getKey() : decision.getRule();
        print(
                decision.getAtUs(),
                coordinator,
                decision.getCommitted()
                        ? "COMMITS " + what + " as " + decision.getTxn() + ", now on a majority of disks"
                        : "does not commit " + what + ": " + decision.getReason());
    }

    private void print(long atUs, String who, String text) {
        out.accept("%s  %-23s %s".formatted(TIME.format(Instant.EPOCH.plus(atUs, ChronoUnit.MICROS)), who, text));
    }

    private record Held(long atUs, Runnable telling) {}
}
