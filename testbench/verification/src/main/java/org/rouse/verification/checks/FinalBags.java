package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.OwedAtAJoin;
import org.rouse.verification.history.Times;

/** What bags hold at the end, and what snapshots give to wiped devices, is what the commits and the room left there. */
final class FinalBags {
    private final History history;
    private final Findings findings;

    private FinalBags(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    static void check(History history, Findings findings) {
        FinalBags check = new FinalBags(history, findings);
        Map<String, RecordLine.Bag> told = new HashMap<>();
        history.record().bags().forEach(line -> told.put(line.bag(), line));
        for (BagHistory bag : history.bags()) {
            RecordLine.Bag line = told.get(bag.name());
            DeviceHistory device = bag.device();
            if (device != null) {
                device.restores().stream()
                        .filter(restore -> !Mismatches.onlyParks(history, device, restore))
                        .forEach(restore -> check.snapshot(bag, restore));
            }
            if (line == null) {
                check.untold(bag);
            } else if (device == null) {
                check.store(bag, line);
            } else if (!device.blank() && !Mismatches.endsParked(history, device)) {
                check.commanded(bag, device, line);
                check.sensed(device, line);
            }
        }
    }

    private void untold(BagHistory bag) {
        if (!history.hadFaults() && !tuples(bag, life -> life.remover() == null).isEmpty()) {
            findings.add("bags.jsonl has no line for " + bag.name());
        }
    }

    /** The bag was read at some moment while the run was closing. */
    private void store(BagHistory bag, RecordLine.Bag line) {
        List<Tuple> expected = tuples(bag, life -> life.remover() == null);
        Map<Tuple, Integer> difference = difference(line.tuples(), expected);
        List<BagHistory.Use> uses = bag.uses();
        for (int at = uses.size() - 1; at >= 0; at--) {
            BagHistory.Use use = uses.get(at);
            boolean betweenCommits =
                    at == uses.size() - 1 || !uses.get(at + 1).commit().equals(use.commit());
            if ((betweenCommits && difference.isEmpty()) || use.commit().decidedUs() < history.closingUs()) {
                break;
            }
            if (use.op().writes()) {
                count(difference, requireNonNull(use.op().tuple()), use.op().verb() == RecordedOp.Verb.PUT ? 1 : -1);
            }
        }
        if (!difference.isEmpty()) {
            compare(bag.name(), line.tuples(), expected, line, lastCommit(bag));
        }
    }

    private void commanded(BagHistory bag, DeviceHistory device, RecordLine.Bag line) {
        List<Tuple> held =
                line.tuples().stream().filter(tuple -> !device.senses(tuple)).toList();
        List<Tuple> expected = bag.lives().stream()
                .filter(life -> life.remover() == null)
                .map(life -> device.restores().stream().anyMatch(restore -> life.isHeldBelow(restore.number()))
                        ? inSnapshot(device, life.tuple())
                        : life.tuple())
                .toList();
        // A part that is still on its way is judged by the time bounds.
        if (device.parts().stream().allMatch(CommittedPart::applied)) {
            compare(bag.name(), held, expected, line, lastCommit(bag));
        }
    }

    private void sensed(DeviceHistory device, RecordLine.Bag line) {
        Map<Object, Tuple> expected = new LinkedHashMap<>();
        DeviceLine last = null;
        for (DeviceLine seen : device.lines()) {
            Point.Role role = device.role(seen.tuple());
            if (seen.event() == DeviceLine.Event.WIPE || seen.event() == DeviceLine.Event.RESTORE) {
                expected.clear();
            } else if (seen.event() == DeviceLine.Event.PUBLISH) {
                Object key = role == Point.Role.SENSOR ? DeviceHistory.point(seen.tuple()) : Long.valueOf(seen.id());
                expected.put(key, requireNonNull(seen.tuple()));
            } else if (role == Point.Role.SENSOR && seen.event() == DeviceLine.Event.EXPIRE) {
                expected.remove(DeviceHistory.point(seen.tuple()));
            } else if (role == Point.Role.EVENT && seen.event() != DeviceLine.Event.SAMPLE) {
                expected.remove(seen.id());
            }
            last = seen;
        }
        // The device may have been writing its flash as the run ended or its power went.
        if (last != null && last.atUs() < history.endUs() - Times.SECOND_US && last.event() != DeviceLine.Event.OFF) {
            List<Tuple> held = line.tuples().stream().filter(device::senses).toList();
            compare(device.name(), held, expected.values(), line, last);
        }
    }

    private void snapshot(BagHistory bag, DeviceLine restore) {
        List<Tuple> held = restore.held().stream()
                .filter(entry -> requireNonNull(bag.device()).claim(entry.id()) == null)
                .map(Entry::tuple)
                .toList();
        List<Tuple> expected = tuples(bag, life -> life.isHeldBelow(restore.number())).stream()
                .map(tuple -> inSnapshot(requireNonNull(bag.device()), tuple))
                .toList();
        if (!difference(held, expected).isEmpty() && held.stream().anyMatch(requireNonNull(bag.device())::wasClaimed)) {
            OwedAtAJoin owed = new OwedAtAJoin(history.commits(), restore.device(), restore.atUs());
            expected = expected.stream().map(tuple -> owed.base(tuple, held)).toList();
        }
        compare("the snapshot of " + bag.name(), held, expected, restore, null);
    }

    private static Tuple inSnapshot(DeviceHistory device, Tuple tuple) {
        return Objects.requireNonNullElse(device.restOf(tuple), tuple);
    }

    private void compare(
            String subject,
            Collection<Tuple> held,
            Collection<Tuple> expected,
            RecordLine line,
            @Nullable RecordLine last) {
        Map<Tuple, Integer> difference = difference(held, expected);
        if (!difference.isEmpty()) {
            String causes = difference.entrySet().stream()
                    .limit(5)
                    .map(entry -> (entry.getValue() > 0 ? "should not hold " : "lacks ") + entry.getKey())
                    .collect(Collectors.joining(", "));
            findings.add(subject + " " + causes, last, line);
        }
    }

    private static @Nullable Attempt lastCommit(BagHistory bag) {
        return bag.uses().isEmpty()
                ? null
                : bag.uses().get(bag.uses().size() - 1).commit().attempt();
    }

    private static List<Tuple> tuples(BagHistory bag, Predicate<Life> there) {
        return bag.lives().stream().filter(there).map(Life::tuple).toList();
    }

    private static Map<Tuple, Integer> difference(Collection<Tuple> held, Collection<Tuple> expected) {
        Map<Tuple, Integer> difference = new LinkedHashMap<>();
        held.forEach(tuple -> count(difference, tuple, 1));
        expected.forEach(tuple -> count(difference, tuple, -1));
        return difference;
    }

    private static void count(Map<Tuple, Integer> counts, Tuple tuple, int change) {
        counts.merge(tuple, change, Integer::sum);
        counts.remove(tuple, 0);
    }
}
