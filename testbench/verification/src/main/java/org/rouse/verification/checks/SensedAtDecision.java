package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** The half of {@link ValidAtDecision} that is about one device's readings and events. */
final class SensedAtDecision {
    /** A point holds 64 events, but an old one can outlast many that were taken. */
    private static final int MOST_LOOKED_BACK = 1024;

    private final History history;
    private final DeviceHistory device;
    private final Findings findings;
    private final Map<Long, Commit> takers = new HashMap<>();

    SensedAtDecision(History history, DeviceHistory device, Findings findings) {
        this.history = history;
        this.device = device;
        this.findings = findings;
    }

    void check() {
        for (CommittedPart part : device.parts()) {
            part.ops().stream()
                    .filter(op -> op.verb() == RecordedOp.Verb.GET && device.senses(op.tuple()))
                    .forEach(op -> takers.putIfAbsent(op.id(), part.commit()));
        }
        for (CommittedPart part : device.parts()) {
            for (RecordedOp op : part.ops()) {
                if (op.verb() == RecordedOp.Verb.NONE) {
                    absent(part, op);
                } else if (op.verb() != RecordedOp.Verb.PUT && device.role(op.tuple()) == Point.Role.EVENT) {
                    event(part, op);
                } else if (op.verb() == RecordedOp.Verb.RD && device.role(op.tuple()) == Point.Role.SENSOR) {
                    reading(part, op);
                }
            }
        }
    }

    private void reading(CommittedPart part, RecordedOp op) {
        Attempt attempt = part.commit().attempt();
        String point = DeviceHistory.point(op.tuple());
        DeviceLine named = device.published(op.id());
        // The shard can know a sample that the device is still holding back.
        boolean taken = named != null
                ? Objects.equals(named.tuple(), op.tuple())
                : device.samples(point).stream().anyMatch(sample -> Objects.equals(sample.tuple(), op.tuple()));
        if (!taken) {
            findings.add(device.name() + " never took the reading " + op.tuple(), named, attempt);
            return;
        }
        DeviceLine current = latest(point, vouchedUs(part));
        if (current == null || !history.pattern(op).fits(requireNonNull(current.tuple()))) {
            findings.add(device.name() + " did not show " + op.pattern() + " at the decision", current, attempt);
        }
    }

    private void event(CommittedPart part, RecordedOp op) {
        Commit commit = part.commit();
        DeviceLine published = device.published(op.id());
        DeviceLine expired = device.expired(op.id());
        Commit taker = takers.get(op.id());
        if (published == null
                || !Objects.equals(published.tuple(), op.tuple())
                || published.atUs() > commit.decidedUs() + history.slackUs()) {
            findings.add(device.name() + " had not published the event " + op.tuple(), published, commit.attempt());
        } else if (expired != null && expired.atUs() + history.slackUs() < commit.decidedUs()) {
            findings.add("the event had expired before the decision", expired, commit.attempt());
        } else if (taker != null && history.surelyBefore(taker, commit)) {
            findings.add("the event had been taken before the decision", taker.attempt(), commit.attempt());
        }
    }

    private void absent(CommittedPart part, RecordedOp op) {
        Pattern pattern = history.pattern(op);
        long atUs = vouchedUs(part);
        List<DeviceLine> joins = device.restores().stream()
                .filter(restore -> Mismatches.hadCauseToJoin(history, device, restore))
                .toList();
        // A device may publish more in the instant in which it gets its snapshot.
        long emptiedUs = Math.max(lastUs(device.wipes(), atUs), lastUs(joins, atUs) - 1);
        for (Point point : device.spec().points()) {
            List<DeviceLine> publishes = device.publishes(point.name());
            int count = DeviceHistory.countUpTo(publishes, atUs);
            int oldest = point.role() == Point.Role.SENSOR ? count - 1 : count - MOST_LOOKED_BACK;
            for (DeviceLine line : publishes.subList(Math.max(0, oldest), count)) {
                if (line.atUs() > emptiedUs
                        && pattern.fits(requireNonNull(line.tuple()))
                        && !hadLeft(line, point, part, op)) {
                    findings.add(
                            device.name() + " showed " + line.tuple() + " when none " + op.pattern() + " committed",
                            line,
                            part.commit().attempt());
                }
            }
        }
    }

    private boolean hadLeft(DeviceLine published, Point point, CommittedPart part, RecordedOp none) {
        Commit commit = part.commit();
        DeviceLine expired = device.expired(published.id());
        Commit taker = takers.get(published.id());
        if (taker != null && taker.index() == commit.index()) {
            return part.ops().subList(0, part.ops().lastIndexOf(none)).stream()
                    .anyMatch(earlier -> earlier.verb() == RecordedOp.Verb.GET && earlier.id() == published.id());
        }
        return (expired != null && endedUs(published, expired, point) <= commit.decidedUs() + history.slackUs())
                || (taker != null && !history.surelyBefore(commit, taker));
    }

    /** A device keeps an event past its life while an earlier lock vouches for it. */
    private long endedUs(DeviceLine published, DeviceLine expired, Point point) {
        Duration life = point.expiry();
        return life == null
                ? expired.atUs()
                : Math.min(expired.atUs(), history.takenUs(published) + Times.micros(life));
    }

    /** A moment at which the device's bag is the one that the decision rested on. */
    private long vouchedUs(CommittedPart part) {
        long atUs = part.commit().decidedUs() - history.slackUs() - 1;
        LockSpan lock = part.lock();
        if (lock == null) {
            return atUs;
        }
        return Math.max(lock.taken().atUs(), lock.wiped() ? Math.min(atUs, lock.endUs(atUs) - 1) : atUs);
    }

    private @Nullable DeviceLine latest(String point, long atUs) {
        List<DeviceLine> publishes = device.publishes(point);
        int count = DeviceHistory.countUpTo(publishes, atUs);
        DeviceLine gone =
                count == 0 ? null : device.expired(publishes.get(count - 1).id());
        return count == 0 || (gone != null && gone.atUs() <= atUs) ? null : publishes.get(count - 1);
    }

    private static long lastUs(List<DeviceLine> lines, long atUs) {
        int count = DeviceHistory.countUpTo(lines, atUs);
        return count == 0 ? -Spans.FOREVER_US : lines.get(count - 1).atUs();
    }
}
