package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Derivation;
import org.rouse.rules.Setting;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * A commit reads the value that the orders before it give a setting. One shard's log orders its own commits exactly. Of another shard's
 * orders, a commit must see those that were decided before it began.
 */
final class SettingReaders {
    private record Orders(Setting setting, List<BagState> states) {}

    private final History history;
    private final Map<String, Orders> settings = new LinkedHashMap<>();

    SettingReaders(History history) {
        this.history = history;
        for (StoreBag bag : history.scenario().site().bags()) {
            if (bag.derivation() instanceof Setting setting) {
                settings.put(bag.name(), new Orders(setting, BagState.allOf(history, bag)));
            }
        }
    }

    boolean has(String bag) {
        return settings.containsKey(bag);
    }

    void check(Findings findings) {
        for (String name : settings.keySet()) {
            for (BagHistory.Use use : requireNonNull(history.bag(name)).uses()) {
                Tuple read = use.op().tuple();
                if (use.op().verb() == RecordedOp.Verb.RD
                        && requireNonNull(read).size() == 1
                        && !Derivation.AUTHOR.equals(use.commit().attempt().rule())
                        && !open(name, use.commit()).contains(read.get(0))) {
                    findings.add(
                            name + " was read as " + read.get(0) + " when its orders gave " + open(name, use.commit()),
                            use.commit().attempt());
                }
            }
        }
    }

    /** The values that the commit may have read. A schedule may lag behind the time, but not behind its orders. */
    Set<Value> open(String name, Commit reader) {
        Orders orders = requireNonNull(settings.get(name));
        Set<Value> values = new LinkedHashSet<>();
        int count = Times.countUpTo(orders.states, BagState::sinceUs, reader.decidedUs() + history.slackUs());
        for (int index = count - 1; index >= 0; index--) {
            BagState state = orders.states.get(index);
            Commit writer = state.commit();
            if (writer != null && (writer.equals(reader) || history.surelyBefore(reader, writer))) {
                continue;
            }
            LongStream.of(
                            reader.begunUs() - BagState.LONGEST_LAG_US,
                            reader.begunUs(),
                            reader.decidedUs() + history.slackUs())
                    .mapToObj(
                            us -> orders.setting.valueAt(state.tuples(), ExpectedClock.timeAt(history.scenario(), us)))
                    .forEach(value -> values.add(requireNonNull(value)));
            if (writer == null
                    || writer.home().equals(reader.home())
                    || writer.decidedUs() + history.slackUs() < reader.begunUs()) {
                break;
            }
        }
        return values;
    }
}
