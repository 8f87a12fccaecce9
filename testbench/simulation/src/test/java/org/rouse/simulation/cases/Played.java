package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Answers questions about the record of a {@link Stage}'s play. */
record Played(Scenario scenario, RunRecord record) {
    /** The numbers of the tuples whose first field is "v". */
    static List<Long> values(Stream<Tuple> tuples) {
        return tuples.filter(tuple -> tuple.get(0).equals(Value.of("v")))
                .map(tuple -> Long.parseLong(tuple.get(1).toString()))
                .toList();
    }

    /** An attempt's outcome or reason, with any doubt and who was unheard. */
    static String story(Attempt attempt) {
        Attempt.Doubt doubt = attempt.doubt();
        if (doubt.mayBeRepeat() || doubt.mayHaveMissed()) {
            return (doubt.mayBeRepeat() ? "may be a repeat " : "may have missed ") + doubt.unheard();
        }
        return attempt.committed() ? "committed" : String.valueOf(attempt.reason());
    }

    Attempt result(String key) {
        return record.transactions().stream()
                .filter(attempt -> key.equals(attempt.key()))
                .findFirst()
                .orElseThrow(() -> new AssertionError(key + " has no result"));
    }

    List<Attempt> attempts(String rule) {
        return record.transactions().stream()
                .filter(attempt -> rule.equals(attempt.rule()))
                .toList();
    }

    List<Attempt> commits(String rule) {
        return attempts(rule).stream().filter(Attempt::committed).toList();
    }

    /** What a client's transaction read and took, in the order of its lines. Nothing, if it aborted. */
    List<Long> seenBy(String key) {
        return values(result(key).ops().stream()
                .filter(op -> op.verb() == RecordedOp.Verb.RD || op.verb() == RecordedOp.Verb.GET)
                .map(op -> requireNonNull(op.tuple())));
    }

    /** At the end, in ascending order. */
    List<Long> valuesIn(String bag) {
        return values(record.bags().stream()
                        .filter(line -> line.bag().equals(bag))
                        .flatMap(line -> line.tuples().stream()))
                .stream()
                .sorted()
                .toList();
    }

    /** From time 0 on. */
    List<DeviceLine> lines(String device, DeviceLine.Event event) {
        return record.devices().stream()
                .filter(line -> line.atUs() >= 0 && line.device().equals(device) && line.event() == event)
                .toList();
    }

    List<Long> moves(String actuator) {
        return values(lines(actuator, DeviceLine.Event.ACT).stream().map(line -> requireNonNull(line.tuple())));
    }

    /** The device's counters over time. */
    List<Energy> energy(String device) {
        return record.energy().stream()
                .filter(line -> line.device().equals(device))
                .toList();
    }

    Energy totalEnergy(String device) {
        List<Energy> readings = energy(device);
        return readings.get(readings.size() - 1);
    }
}
