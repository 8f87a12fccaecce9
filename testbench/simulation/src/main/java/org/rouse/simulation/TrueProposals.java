package org.rouse.simulation;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/**
 * Records when each commit was proposed, and when the devices that it read had last been heard by then. A leader stamps a decision with a
 * reading of its own wall clock, which may be wrong. The simulator knows when that reading was really taken.
 */
final class TrueProposals {
    private static final int READINGS_KEPT = 200_000;
    /** A commit on a device that was heard more recently than this needs no line. */
    private static final long RECENT_US = 1_000_000;

    private final LongSupplier trueUs;
    private final Recorder recorder;
    private final BiFunction<String, Long, OptionalLong> lastHeardUs;
    private final Map<Long, Long> trueUsByReading = new LinkedHashMap<>();
    private final Set<TxnId> recorded = new HashSet<>();
    private boolean anyClockIsWrong;

    /** {@code lastHeardUs} takes a bag and a time. */
    TrueProposals(LongSupplier trueUs, Recorder recorder, BiFunction<String, Long, OptionalLong> lastHeardUs) {
        this.trueUs = trueUs;
        this.recorder = recorder;
        this.lastHeardUs = lastHeardUs;
    }

    /** A coordinator has read this from its wall clock. */
    void read(long wallUs) {
        anyClockIsWrong |= wallUs != trueUs.getAsLong();
        if (anyClockIsWrong) {
            trueUsByReading.put(wallUs, trueUs.getAsLong());
            if (trueUsByReading.size() > READINGS_KEPT) {
                trueUsByReading.remove(trueUsByReading.keySet().iterator().next());
            }
        }
    }

    /** A replica has applied this. */
    void decided(Decision decision) {
        if (decision.getOutcome() != Outcome.COMMITTED || !recorded.add(decision.getTxn())) {
            return;
        }
        String txn = Protos.text(decision.getTxn());
        long atUs = trueUsByReading.getOrDefault(decision.getProposedUs(), decision.getProposedUs());
        recorder.write(new RecordLine.Proposed(atUs, txn));
        decision.getOpsList().stream()
                .filter(op -> op.getVerb() == Verb.RD)
                .map(Op::getBag)
                .distinct()
                .forEach(bag -> lastHeardUs.apply(bag, atUs).ifPresent(heardUs -> {
                    if (trueUs.getAsLong() - heardUs > RECENT_US) {
                        recorder.write(new RecordLine.LastHeard(heardUs, txn, bag));
                    }
                }));
    }
}
