package org.rouse.wire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * An outcome that names neither its device nor its part. Its tag is that of a frame which would say the same to that device in full.
 * A device fills in its own lowest lock, and takes the outcome if the tag then fits. So a bare outcome can say nothing that its
 * long form does not, and a wrong guess is one more loss.
 *
 * @param logs the sample that was offered under this lock is logged
 */
public record BareOutcome(boolean commits, @Nullable Value value, boolean logs) {
    private static final int COMMITS = 0x20;
    private static final int VALUE = 0x10;
    private static final int LOGS = 0x08;
    private static final int LONGEST_RUN = 8;

    /** What a bare outcome leaves out. */
    public record Subject(int device, int incarnation, long number, long sample) {}

    /** The items that it stands for. */
    List<Downlink> inFull(Subject subject) {
        Downlink outcome = commits
                ? new Downlink.Commit(subject.device, subject.number, Downlink.Ack.LAZY, value)
                : new Downlink.Release(subject.device, subject.number);
        return logs
                ? List.of(outcome, new Downlink.Logged(subject.device, subject.incarnation, subject.sample))
                : List.of(outcome);
    }

    byte[] encodedInFull(Subject subject) {
        return DownlinkPacker.encode(inFull(subject));
    }

    /** Says that so many devices have this outcome. */
    void writeRuns(ByteWriter out, int devices) {
        for (int left = devices; left > 0; left -= LONGEST_RUN) {
            out.u8((commits ? COMMITS : 0)
                    | (value != null ? VALUE : 0)
                    | (logs ? LOGS : 0)
                    | (Math.min(left, LONGEST_RUN) - 1));
            if (value != null) {
                ValueCodec.write(out, value);
            }
        }
    }

    /** Reads the runs that a payload begins with. No first item looks like one, since that names its device. */
    static List<BareOutcome> readRuns(ByteReader in, byte[] payload) {
        List<BareOutcome> outcomes = new ArrayList<>();
        while (in.remaining() > TaggedItems.bytesOfTags(outcomes.size())
                && (payload[payload.length - in.remaining()] & (DownlinkKind.SHORT | DownlinkKind.NEW_DEVICE)) == 0) {
            int head = in.u8();
            Value value = (head & VALUE) == 0 ? null : ValueCodec.read(in);
            outcomes.addAll(Collections.nCopies(
                    head % LONGEST_RUN + 1, new BareOutcome((head & COMMITS) != 0, value, (head & LOGS) != 0)));
        }
        return outcomes;
    }
}
