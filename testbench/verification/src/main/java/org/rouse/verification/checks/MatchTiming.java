package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.site.Point;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Stretch;

/** A rule takes events in the order they came, and {@code when for} and {@code at most every} wait their time. */
final class MatchTiming {
    private MatchTiming() {}

    static void check(History history, Findings findings) {
        JudgedRoom room = new JudgedRoom(history);
        for (Rule rule : history.scenario().site().rulesThatFireOnMatches()) {
            if (rule.when().size() == 1 && Binding.consumes(rule)) {
                eventsInOrder(history, rule, findings);
            }
            if (!rule.dwell().isZero()) {
                history.firings(rule).forEach(commit -> waited(history, rule, commit, findings));
                Matches matches = room.matchesOf(rule, Set.of());
                if (matches != null) {
                    lastedInTheRoom(history, rule, matches, findings);
                }
            }
            if (!rule.rest().isZero()) {
                rested(history, rule, findings);
            }
        }
    }

    /** With more lines in {@code when}, an older event may come to match only later. */
    private static void eventsInOrder(History history, Rule rule, Findings findings) {
        DeviceHistory device = history.device(rule.when().get(0).bag());
        Commit previous = null;
        DeviceLine previousEvent = null;
        for (Commit commit : history.firings(rule)) {
            RecordedOp op = Binding.of(rule.when(), commit).ops().get(0);
            DeviceLine event = device == null || op == null ? null : device.published(op.id());
            if (event != null
                    && previous != null
                    && previousEvent != null
                    && event.atUs() < previousEvent.atUs()
                    && DeviceHistory.point(event.tuple()).equals(DeviceHistory.point(previousEvent.tuple()))) {
                findings.add(
                        rule.name() + " took events out of order",
                        event,
                        previousEvent,
                        previous.attempt(),
                        commit.attempt());
            }
            previous = commit;
            previousEvent = event;
        }
    }

    private static void rested(History history, Rule rule, Findings findings) {
        List<Commit> firings = history.firings(rule);
        long restUs = Times.micros(rule.rest());
        for (int next = 1; next < firings.size(); next++) {
            Commit first = firings.get(next - 1);
            Commit second = firings.get(next);
            // An edited rule is a new one, which has not rested yet.
            if (second.decidedUs() - first.decidedUs() < restUs - restUs / 100 - history.slackUs()
                    && !history.outages().on(rule, "edit").touches(first.begunUs(), second.decidedUs())) {
                findings.add(
                        rule.name() + " committed again after only "
                                + Times.text(second.decidedUs() - first.decidedUs()),
                        first.attempt(),
                        second.attempt());
            }
        }
    }

    private static void waited(History history, Rule rule, Commit commit, Findings findings) {
        long dwellUs = Times.micros(rule.dwell());
        long latestStartUs = commit.decidedUs() - dwellUs + dwellUs / 50 + history.slackUs();
        Binding binding = Binding.of(Followed.by(commit, rule).lines(), commit);
        List<List<Line>> groups = Alternatives.groups(rule.when());
        for (int index = 0; index < groups.size(); index++) {
            RecordedOp op = binding.ops().get(index);
            List<Line> group = groups.get(index);
            if (group.size() > 1) {
                continue;
            }
            if (op != null && op.verb() == RecordedOp.Verb.NONE && group.get(0) instanceof Line.Seek none) {
                observed(history, rule, commit, op, senses(history, none), latestStartUs, findings);
            } else if (op != null && group.get(0) instanceof Line.Seek line) {
                observed(history, rule, commit, op, senses(history, line), latestStartUs, findings);
                DeviceLine start = startOfFit(history, op, line);
                if (start != null && history.takenUs(start) > latestStartUs) {
                    String lasted = Times.text(commit.decidedUs() - history.takenUs(start));
                    findings.add(
                            rule.name() + " fired when its match had lasted only " + lasted, start, commit.attempt());
                }
            }
        }
    }

    /** The room's truth, in which alternatives can take turns to keep a match going. */
    private static void lastedInTheRoom(History history, Rule rule, Matches matches, Findings findings) {
        long dwellUs = Times.micros(rule.dwell());
        List<Stretch> stretches = matches.real(null).possible();
        for (Commit commit : history.firings(rule)) {
            long votedUs = Witness.of(history, rule, commit).votedUs() - history.slackUs();
            int begun = Times.countUpTo(stretches, Stretch::earliestBeginUs, votedUs);
            Stretch real = begun == 0 ? null : stretches.get(begun - 1);
            if (real != null
                    && real.begin().atUs() <= votedUs
                    && real.begin().atUs() > commit.decidedUs() - dwellUs + dwellUs / 50 + history.slackUs()) {
                String lasted = Times.text(commit.decidedUs() - real.begin().atUs());
                findings.add(
                        rule.name() + " fired when its lines had held in the room for only " + lasted,
                        real.begin().line(),
                        commit.attempt());
            }
        }
    }

    /** Whether the line names a sensor or an event. */
    private static boolean senses(History history, Line.Seek line) {
        DeviceHistory device = history.device(line.bag());
        Value point = line.fields().get(0).condition().only();
        return device != null && point != null && device.senses(Tuple.of(point));
    }

    /** Time in which a sensor had no power does not count, unless the match had fired before and only its values are new. */
    private static void observed(
            History history,
            Rule rule,
            Commit commit,
            RecordedOp op,
            boolean senses,
            long latestStartUs,
            Findings findings) {
        DeviceHistory device = history.device(op.bag());
        if (device == null
                || !device.interrupted()
                || !(senses || device.senses(op.tuple()))
                || (!Binding.signature(rule).isEmpty()
                        && !history.firings(rule).get(0).equals(commit))) {
            return;
        }
        CommittedPart part = history.part(commit.attempt().txn(), device.name());
        LockSpan lock = part == null ? null : part.lock();
        // The shard cannot know of a boot that came after the vote.
        long votedUs = lock == null ? Long.MIN_VALUE : lock.taken().atUs();
        device.lines().stream()
                .filter(line ->
                        line.event() == DeviceLine.Event.BOOT && line.atUs() > latestStartUs && line.atUs() < votedUs)
                .findFirst()
                .ifPresent(boot -> findings.add(
                        rule.name() + " counted time in which " + device.name() + " had no power",
                        boot,
                        commit.attempt()));
    }

    /** The first of the unbroken run of fitting readings up to the one that the op read, if that can be told. */
    private static @Nullable DeviceLine startOfFit(History history, RecordedOp op, Line.Seek line) {
        DeviceHistory device = history.device(op.bag());
        DeviceLine read = device == null ? null : device.published(op.id());
        // A power cut blurs the ages of samples, and with an open first field another point may have fitted meanwhile.
        if (device == null
                || read == null
                || device.interrupted()
                || device.role(op.tuple()) != Point.Role.SENSOR
                || !line.fields()
                        .get(0)
                        .condition()
                        .equals(Condition.equalTo(Value.of(DeviceHistory.point(op.tuple()))))) {
            return null;
        }
        List<DeviceLine> publishes = device.publishes(DeviceHistory.point(op.tuple()));
        Pattern pattern = Binding.pattern(line, Map.of());
        int at = publishes
                .subList(0, DeviceHistory.countUpTo(publishes, read.atUs()))
                .lastIndexOf(read);
        while (at > 0 && pattern.fits(requireNonNull(publishes.get(at - 1).tuple()))) {
            at--;
        }
        return originOf(device, publishes.subList(at, publishes.size()), pattern);
    }

    /**
     * The first of these publishes, or its sample. A device that joins again after a pause publishes what it has kept once more, in order and
     * without rows. Each of those is taken for the latest sample that it can be, unless one that does not fit came since.
     */
    private static DeviceLine originOf(DeviceHistory device, List<DeviceLine> publishes, Pattern pattern) {
        DeviceLine first = publishes.get(0);
        if (device.restores().stream().skip(1).noneMatch(restore -> restore.atUs() == first.atUs())) {
            return first;
        }
        List<DeviceLine> kept = publishes.stream()
                .takeWhile(line -> line.atUs() == first.atUs() && line.row() == 0)
                .toList();
        List<DeviceLine> samples = device.samples(DeviceHistory.point(first.tuple()));
        int left = kept.size();
        for (int at = DeviceHistory.countUpTo(samples, first.atUs()) - 1; at >= 0 && left > 0; at--) {
            if (!pattern.fits(requireNonNull(samples.get(at).tuple()))) {
                break;
            }
            if (Objects.equals(samples.get(at).tuple(), kept.get(left - 1).tuple()) && --left == 0) {
                return samples.get(at);
            }
        }
        return first;
    }
}
