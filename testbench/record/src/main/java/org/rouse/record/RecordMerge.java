package org.rouse.record;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordLine.Disagreement;
import org.rouse.record.RecordLine.Numbered;
import org.rouse.record.RecordLine.ShownApplied;
import org.rouse.record.RecordLine.ShownSample;

/**
 * Joins raw parts into one record. Facts that several replicas wrote, or one wrote again on replay, are kept once with
 * their earliest time, and must otherwise be equal. The result depends only on the parts and their order.
 */
public final class RecordMerge {
    private static final Set<DeviceLine.Event> LOCKING = EnumSet.of(
            DeviceLine.Event.LOCK, DeviceLine.Event.OFFER, DeviceLine.Event.UNLOCK, DeviceLine.Event.RETRACT);

    private final List<DeviceLine> devices = new ArrayList<>();
    private final Map<String, Attempt> attempts = new LinkedHashMap<>();
    private final Map<String, Map<Long, String>> numbers = new HashMap<>();
    private final SharedLocks sharedLocks = new SharedLocks();
    private final Map<String, RecordLine.Bag> bags = new TreeMap<>();
    private final Map<ShownApplied, Long> applied = new LinkedHashMap<>();
    private final Map<ShownSample, Long> readable = new LinkedHashMap<>();
    private final Map<Long, Long> timerLags = new TreeMap<>();
    private final Set<Disagreement> disagreements = new LinkedHashSet<>();
    private final Map<RecordLine.Acknowledged, Long> acknowledgements = new LinkedHashMap<>();
    private final Map<RecordLine.Health, Long> healths = new LinkedHashMap<>();
    /** Lines with no time, which each replica writes alike. */
    private final Set<RecordLine> timeless = new LinkedHashSet<>();

    private final List<RecordLine> others = new ArrayList<>();
    private RecordLine.@Nullable Run run;
    private long worstUncertaintyUs;

    public static RunRecord merge(List<? extends List<? extends RecordLine>> parts) {
        RecordMerge merge = new RecordMerge();
        parts.forEach(merge::add);
        return merge.finish();
    }

    public void add(List<? extends RecordLine> part) {
        long offsetUs = 0;
        long uncertaintyUs = 0;
        for (RecordLine line : part) {
            if (line instanceof RecordLine.Clock clock) {
                offsetUs = clock.offsetUs();
                uncertaintyUs = clock.uncertaintyUs();
            }
        }
        worstUncertaintyUs = Math.max(worstUncertaintyUs, uncertaintyUs);
        Map<String, Long> latestUs = new HashMap<>();
        for (RecordLine line : part) {
            if (line instanceof DeviceLine seen) {
                // A wall clock that steps back must not reorder one device's lines.
                long shiftUs = latestUs.merge(seen.device(), seen.atUs(), Math::max) - seen.atUs() + offsetUs;
                devices.add(shiftUs == 0 ? seen : seen.joined(shiftUs, seen.txn()));
            } else {
                add(line, offsetUs);
            }
        }
    }

    /** Throws {@link BadRecordException} if no part says when the run began and ended. */
    public RunRecord finish() {
        if (run == null) {
            throw new BadRecordException("no part of the record has the run's last line, so the run did not finish;"
                    + " play it again, or fetch the part of the machine that played it");
        }
        long shiftUs = -run.zeroUs();
        devices.replaceAll(line -> line.joined(shiftUs, transactionOf(line)));
        devices.sort(comparingLong(DeviceLine::atUs));
        UnusedOffers.mark(devices);
        sharedLocks.repeatIn(devices);
        others.replaceAll(line -> shifted(line, shiftUs));
        List<RecordLine> extras = new ArrayList<>(disagreements);
        extras.addAll(timeless);
        acknowledgements.forEach((line, atUs) -> extras.add(line.at(atUs + shiftUs)));
        healths.forEach((line, atUs) ->
                extras.add(new RecordLine.Health(atUs + shiftUs, line.device(), line.state(), line.leaveOut())));
        applied.forEach((part, atUs) -> extras.add(new ShownApplied(atUs + shiftUs, part.txn(), part.device())));
        readable.forEach((sample, atUs) -> extras.add(new ShownSample(atUs + shiftUs, sample.device(), sample.id())));
        extras.addAll(sorted(RecordLine.WakeCalls.class, RecordLine.WakeCalls::atUs));
        extras.addAll(sorted(RecordLine.Proposed.class, RecordLine.Proposed::atUs));
        extras.addAll(sorted(RecordLine.LastHeard.class, RecordLine.LastHeard::atUs));
        extras.addAll(sorted(RecordLine.Silence.class, RecordLine.Silence::fromUs));
        extras.addAll(sorted(RecordLine.Order.class, RecordLine.Order::atUs));
        extras.addAll(sorted(RecordLine.OpenAlarms.class, RecordLine.OpenAlarms::atUs));
        others.stream().filter(RecordLine.ColdStart.class::isInstance).forEach(extras::add);
        extras.addAll(sorted(NodeUsage.class, NodeUsage::fromUs));
        timerLags.forEach((lateUs, count) -> extras.add(new RecordLine.TimerLag(lateUs, count)));
        return new RunRecord(
                new RecordLine.Run(run.mode(), run.protocol(), run.seed(), 0, run.endUs() + shiftUs),
                2 * worstUncertaintyUs,
                devices,
                attempts.values().stream()
                        .map(attempt -> shifted(attempt, shiftUs))
                        .sorted(comparingLong(Attempt::decidedUs))
                        .toList(),
                sorted(ClientAnswer.class, ClientAnswer::sentUs),
                List.copyOf(bags.values()),
                sorted(Energy.class, Energy::atUs),
                sorted(FaultLine.class, FaultLine::atUs),
                extras);
    }

    private void add(RecordLine line, long offsetUs) {
        if (line instanceof Attempt attempt) {
            add(shifted(attempt, offsetUs));
        } else if (line instanceof Numbered numbered) {
            add(numbered);
        } else if (line instanceof RecordLine.Bag bag) {
            add(bag);
        } else if (line instanceof RecordLine.Acknowledged acknowledged) {
            acknowledgements.merge(acknowledged.at(0), acknowledged.atUs() + offsetUs, Math::min);
        } else if (line instanceof RecordLine.Health health) {
            // A health can end and return in one instant. Moving it to the end leaves the log's last word last.
            long atUs = health.atUs() + offsetUs;
            healths.put(health, Math.min(atUs, requireNonNullElse(healths.remove(health), atUs)));
        } else if (line instanceof RecordLine.StaleVote
                || line instanceof RecordLine.Withheld
                || line instanceof RecordLine.AddedRules
                || line instanceof RecordLine.Skipped) {
            timeless.add(line);
        } else if (line instanceof ShownApplied shown) {
            applied.merge(new ShownApplied(0, shown.txn(), shown.device()), shown.atUs() + offsetUs, Math::min);
        } else if (line instanceof ShownSample shown) {
            readable.merge(new ShownSample(0, shown.device(), shown.id()), shown.atUs() + offsetUs, Math::min);
        } else if (line instanceof RecordLine.TimerLag lag) {
            timerLags.merge(lag.lateUs(), lag.count(), Long::sum);
        } else if (line instanceof Disagreement disagreement) {
            disagreements.add(disagreement);
        } else if (line instanceof RecordLine.Run told) {
            run = new RecordLine.Run(
                    told.mode(), told.protocol(), told.seed(), told.zeroUs() + offsetUs, told.endUs() + offsetUs);
        } else {
            others.add(shifted(line, offsetUs));
        }
    }

    private void add(Attempt attempt) {
        Attempt known = attempts.putIfAbsent(attempt.txn(), attempt);
        if (known == null) {
            return;
        }
        if (!known.timed(0, 0).equals(attempt.timed(0, 0))) {
            disagree(attempt.txn(), known.timed(0, 0), attempt.timed(0, 0));
        } else if (attempt.decidedUs() < known.decidedUs()) {
            // Moving it to the end keeps decisions of one instant in the order of that replica's log.
            attempts.remove(attempt.txn());
            attempts.put(attempt.txn(), attempt);
        }
    }

    private void add(Numbered line) {
        if (line.shared()) {
            sharedLocks.add(line);
            return;
        }
        String known = numbers.computeIfAbsent(line.device(), device -> new HashMap<>())
                .putIfAbsent(line.number(), line.txn());
        if (known != null && !known.equals(line.txn())) {
            disagree(line.txn(), new Numbered(known, line.device(), line.number()), line);
        }
    }

    private void add(RecordLine.Bag bag) {
        RecordLine.Bag known = bags.putIfAbsent(bag.bag(), bag);
        if (known != null && !known.equals(bag)) {
            disagree(null, known, bag);
        }
    }

    private void disagree(@Nullable String txn, RecordLine one, RecordLine other) {
        disagreements.add(new Disagreement(txn, LineWriter.text(one), LineWriter.text(other)));
    }

    private @Nullable String transactionOf(DeviceLine line) {
        if (line.txn() != null || line.number() == 0 || line.event() == DeviceLine.Event.RESTORE) {
            return line.txn();
        }
        String first = numbers.getOrDefault(line.device(), Map.of()).get(line.number());
        // A lock that was kept for a stage is its commit's, but only that stage's follow-up may change anything under
        // it.
        for (String joiner : LOCKING.contains(line.event()) ? Set.<String>of() : sharedLocks.joinersOf(line)) {
            Attempt attempt = attempts.get(joiner);
            Attempt.Stage follows = attempt == null ? null : attempt.follows();
            if (follows != null && follows.txn().equals(first)) {
                return joiner;
            }
        }
        return first;
    }

    private <T> List<T> sorted(Class<T> type, ToLongFunction<T> timeUs) {
        return others.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .sorted(comparingLong(timeUs))
                .toList();
    }

    private static Attempt shifted(Attempt attempt, long us) {
        return us == 0 ? attempt : attempt.timed(attempt.begunUs() + us, attempt.decidedUs() + us);
    }

    private static RecordLine shifted(RecordLine line, long us) {
        if (line instanceof ClientAnswer a) {
            return new ClientAnswer(a.key(), a.sentUs() + us, a.answeredUs() + us, a.outcome(), a.reason(), a.txn());
        }
        if (line instanceof FaultLine f) {
            return new FaultLine(f.atUs() + us, f.healed(), f.action(), f.target(), f.name());
        }
        if (line instanceof RecordLine.WakeCalls calls) {
            return new RecordLine.WakeCalls(calls.atUs() + us, calls.cell(), calls.count());
        }
        if (line instanceof RecordLine.Proposed proposed) {
            return new RecordLine.Proposed(proposed.atUs() + us, proposed.txn());
        }
        if (line instanceof RecordLine.LastHeard heard) {
            return new RecordLine.LastHeard(heard.atUs() + us, heard.txn(), heard.device());
        }
        if (line instanceof RecordLine.Silence silence) {
            return new RecordLine.Silence(silence.fromUs() + us, silence.untilUs() + us, silence.device());
        }
        if (line instanceof RecordLine.Order o) {
            return new RecordLine.Order(
                    o.sentUs() + us, o.atUs() + us, o.accepted(), o.device(), o.forUs(), o.leaveOut());
        }
        if (line instanceof RecordLine.OpenAlarms open) {
            return new RecordLine.OpenAlarms(open.askedUs() + us, open.atUs() + us, open.building(), open.alarms());
        }
        if (line instanceof NodeUsage u) {
            return new NodeUsage(u.fromUs() + us, u.toUs() + us, u.role(), u.counter(), u.amount());
        }
        if (line instanceof Energy e) {
            return new Energy(
                    e.atUs() + us,
                    e.device(),
                    e.extraAwakeMs(),
                    e.extraUc(),
                    e.allowanceUcADay(),
                    e.wakeCalls(),
                    e.framesSent(),
                    e.nvWrites(),
                    e.unavoidableUc(),
                    e.nvBytes(),
                    e.nvErases(),
                    e.earlierUc());
        }
        return line;
    }
}
