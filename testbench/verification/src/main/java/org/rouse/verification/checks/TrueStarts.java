package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Outages;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** The latest moment at which a commit can have been requested, or its match can have begun, by what really happened in the room. */
final class TrueStarts {
    /** An undisturbed cluster has passed a request to its leader by then. */
    private static final long ARRIVAL_US = Times.SECOND_US;

    /** A report tells its age as it leaves, so nobody can tell it from one that was taken later by its time in the air. */
    private static final long TRANSIT_US = 50_000;

    private final History history;
    private final Sources sources;
    private final Map<String, Long> sentUs = new HashMap<>();
    private final Spans disturbed;
    private final boolean clocksJumped;

    TrueStarts(History history, Sources sources) {
        this.history = history;
        this.sources = sources;
        history.record().answers().forEach(answer -> sentUs.merge(answer.key(), answer.sentUs(), Math::max));
        disturbed = history.outages()
                .disturbing(FaultLine.Target.COORDINATOR)
                .union(history.outages().ofShards());
        clocksJumped = history.record().faults().stream()
                .anyMatch(fault -> fault.action().equals("clock-jump"));
    }

    long latestUs(Commit commit) {
        Rule rule = history.rule(commit.attempt().rule());
        if (rule != null && !rule.isLoop()) {
            return matchUs(commit, rule);
        }
        Long askedUs = sentUs.get(commit.attempt().key());
        return askedUs == null || !history.isSimulated() || disturbed.touches(askedUs, askedUs + ARRIVAL_US)
                ? attemptUs(commit)
                : Math.min(attemptUs(commit), askedUs + ARRIVAL_US);
    }

    /** An attempt's start is read from its leader's wall clock. */
    private long attemptUs(Commit commit) {
        return clocksJumped ? commit.decidedUs() : commit.begunUs();
    }

    private long matchUs(Commit commit, Rule rule) {
        Sources.Source source = sources.of(commit).get(0);
        Map<Integer, RecordedOp> ops = Binding.of(source.lines(), commit).ops();
        List<RecordedOp> tokens = new ArrayList<>();
        long sinceUs = installedUs(commit, rule);
        boolean takesAnEvent = false;
        for (int index = 0; index < source.whenLines(); index++) {
            RecordedOp op = ops.get(index);
            if (source.lines().get(index) instanceof Line.Seek line) {
                boolean isSensed = op != null
                        && history.device(op.bag()) != null
                        && requireNonNull(history.bag(op.bag())).isSensed(op);
                if (op != null && line.is(Line.Verb.GET) && !isSensed && source.whenLines() > 1) {
                    tokens.add(op);
                } else {
                    sinceUs = Math.max(
                            sinceUs, isSensed ? sensedUs(commit, line, requireNonNull(op)) : putUs(commit, op));
                    sinceUs = Math.max(sinceUs, isSensed ? passedOnUs(commit, rule, line, requireNonNull(op)) : 0);
                    takesAnEvent |= line.is(Line.Verb.GET);
                }
            }
        }
        if (!takesAnEvent) {
            List<Commit> firings = history.firings(rule);
            int earlier = Times.countUpTo(firings, Commit::decidedUs, commit.decidedUs() - 1);
            sinceUs = earlier == 0
                    ? sinceUs
                    : Math.max(sinceUs, firings.get(earlier - 1).decidedUs());
        }
        long othersUs = sinceUs;
        return tokens.stream()
                .mapToLong(token -> tokens.size() == 1 ? firstOfferedUs(commit, token, othersUs) : putUs(commit, token))
                .reduce(othersUs, Math::max);
    }

    /** An edit, an {@code enable} and a {@code resume} each let a rule begin its matches anew. */
    private long installedUs(Commit commit, Rule rule) {
        Outages outages = history.outages();
        return outages.on(rule, "edit").union(outages.on(rule, "disable")).union(outages.ofPauses()).spans().stream()
                .filter(span -> span.fromUs() <= commit.decidedUs())
                .mapToLong(Spans.Span::toUs)
                .reduce(0, Math::max);
    }

    /** When the event occurred, or since when the sensor has met the line. A sensor's boot may begin a match of its own. */
    private long sensedUs(Commit commit, Line.Seek line, RecordedOp op) {
        DeviceHistory device = requireNonNull(history.device(op.bag()));
        DeviceLine published = device.published(op.id());
        if (published == null) {
            return commit.decidedUs();
        }
        List<DeviceLine> readings = device.publishes(DeviceHistory.point(op.tuple()));
        int first = DeviceHistory.countUpTo(readings, published.atUs()) - 1;
        while (!readings.get(first).equals(published)) {
            first--;
        }
        Pattern pattern = Binding.pattern(line, Map.of());
        while (first > 0 && device.role(op.tuple()) == Point.Role.SENSOR && wasSeen(readings.get(first))) {
            Tuple earlier = requireNonNull(readings.get(first - 1).tuple());
            if (device.expired(readings.get(first - 1).id()) != null
                    || brokeBetween(device, readings.get(first - 1), readings.get(first))
                    || (line.variables().isEmpty() ? !pattern.fits(earlier) : !earlier.equals(op.tuple()))) {
                break;
            }
            first--;
        }
        DeviceLine start = readings.get(first);
        return (wasSeen(start) ? history.takenUs(start) : start.atUs()) + TRANSIT_US;
    }

    /** A sample that is no value ends a match. Behind a lock, nothing that the device publishes shows it. */
    private boolean brokeBetween(DeviceHistory device, DeviceLine earlier, DeviceLine later) {
        return Times.between(
                        device.samples(DeviceHistory.point(later.tuple())),
                        DeviceLine::atUs,
                        history.takenUs(earlier),
                        history.takenUs(later))
                .stream()
                .anyMatch(device::isBroken);
    }

    /** A rule keeps the value that it last used while an alternative shows it. So another is due only since that one last left the rest. */
    private long passedOnUs(Commit commit, Rule rule, Line.Seek line, RecordedOp op) {
        if (Collections.disjoint(line.variables(), Binding.signature(rule))) {
            return 0;
        }
        long sinceUs = 0;
        for (Line other : rule.when()) {
            DeviceHistory device = history.device(other.bag());
            if (device != null
                    && other instanceof Line.Seek alternative
                    && alternative.variables().equals(line.variables())
                    && commit.attempt().ops().stream()
                            .noneMatch(read -> read.bag().equals(device.name()) && device.senses(read.tuple()))) {
                Pattern pattern = Binding.pattern(alternative, Map.of());
                List<DeviceLine> samples = device.samples(DeviceHistory.point(op.tuple()));
                for (int index = 1; index < DeviceHistory.countUpTo(samples, attemptUs(commit)); index++) {
                    Tuple left = requireNonNull(samples.get(index - 1).tuple());
                    if (pattern.fits(left)
                            && !left.equals(op.tuple())
                            && !left.equals(samples.get(index).tuple())
                            && wasLastUsed(
                                    commit, rule, left, samples.get(index - 1).atUs())) {
                        sinceUs = Math.max(sinceUs, samples.get(index).atUs() + TRANSIT_US);
                    }
                }
            }
        }
        return sinceUs;
    }

    /** A superseded attempt has used a value too. Its record does not say which, so any from before it counts. */
    private boolean wasLastUsed(Commit commit, Rule rule, Tuple reading, long sampledUs) {
        List<Commit> firings = history.firings(rule);
        int earlier = Times.countUpTo(firings, Commit::decidedUs, commit.decidedUs() - 1);
        Commit last = earlier == 0 ? null : firings.get(earlier - 1);
        long fromUs = last == null ? sampledUs : Math.max(sampledUs, last.decidedUs());
        return (last != null
                        && last.attempt().ops().stream().anyMatch(op -> !op.writes() && reading.equals(op.tuple())))
                || history.failures(rule).stream()
                        .anyMatch(attempt -> ThenOrder.SUPERSEDED.equals(attempt.reason())
                                && attempt.decidedUs() >= fromUs
                                && attempt.decidedUs() <= commit.decidedUs());
    }

    private boolean wasSeen(DeviceLine reading) {
        Stimulus stimulus = history.stimulus(reading.row());
        return stimulus != null && !history.wentUnseen(stimulus);
    }

    /** A line that names no tuple of a known age gives the commit's own time. */
    private long putUs(Commit commit, @Nullable RecordedOp op) {
        BagHistory bag = op == null ? null : history.bag(op.bag());
        Life life = op == null || bag == null ? null : bag.life(op);
        return life == null ? commit.decidedUs() : putUs(life);
    }

    private static long putUs(Life life) {
        return life.putter() == null ? 0 : life.putter().decidedUs();
    }

    /** When such a token first lay in its bag with the other lines met. To borrow it and put it back makes no newer match. */
    private long firstOfferedUs(Commit commit, RecordedOp token, long othersUs) {
        return requireNonNull(history.bag(token.bag())).lives().stream()
                .filter(life -> life.tuple().equals(token.tuple()))
                .filter(life -> life.remover() != null
                        && !Objects.equals(
                                life.remover().attempt().rule(),
                                commit.attempt().rule())
                        && attemptUs(life.remover()) > othersUs + history.slackUs()
                        && life.remover().decidedUs() <= putUs(commit, token))
                .mapToLong(TrueStarts::putUs)
                .reduce(putUs(commit, token), Math::min);
    }
}
