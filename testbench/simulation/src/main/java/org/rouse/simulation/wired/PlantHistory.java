package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What was committed, what the outputs did, and what people were shown. Each list is in the order of time. A boolean is 0 or 1. */
final class PlantHistory {
    static final long NEVER = Long.MAX_VALUE / 2;

    final List<Output> outputs = new ArrayList<>();
    final List<Command> commands = new ArrayList<>();
    final Map<Part, Long> appliedUs = new HashMap<>();
    final Set<Part> dropped = new HashSet<>();
    final List<Move> moves = new ArrayList<>();
    final List<Trouble> troubles = new ArrayList<>();
    final List<Takeover> takeovers = new ArrayList<>();
    final List<HandBack> handBacks = new ArrayList<>();
    final List<Showing> showings = new ArrayList<>();
    final List<Unreached> unreached = new ArrayList<>();
    final List<ForeignCommand> foreignCommands = new ArrayList<>();
    final Map<String, Request> requests = new HashMap<>();
    final List<Refusal> refusals = new ArrayList<>();
    /** Every value that each sensor has had. */
    final Map<PointName, Set<Double>> sensed = new HashMap<>();

    /** The outputs that wait when a start is in doubt, and whether each can be read. */
    final Map<PointName, Boolean> waiting = new HashMap<>();
    /** When the gateway was killed. */
    final List<Long> deathsUs = new ArrayList<>();
    /** The starts at which the gateway was killed. A person then stopped each output that can be read. */
    final List<Move> unsavedStarts = new ArrayList<>();

    long endUs;

    double standsAt(PointName output, long atUs) {
        double stands = 0;
        for (Move move : moves) {
            stands = (move.output.equals(output) && move.atUs <= atUs) ? move.stands : stands;
        }
        return stands;
    }

    /** A point of a device. */
    record PointName(String device, String point) {
        @Override
        public String toString() {
            return point + " of " + device;
        }
    }

    /**
     * An actuator, which stands at zero until it is first moved.
     *
     * @param slack how far it may stand from a command that it has taken
     * @param writeUs the longest that its line may take to carry a write and the readings round it
     */
    record Output(PointName name, double initial, double slack, long writeUs) {}

    /** What one transaction does to one device. */
    record Part(String txn, String device) {}

    /** What a committed line does. */
    enum Verb {
        PUT,
        HOLD,
        RELEASE
    }

    /** A committed line. A greater {@code rank} is a higher priority, and a hold with no time has a {@code lastsUs} of zero. */
    record Command(
            String txn,
            PointName output,
            Verb verb,
            double value,
            int rank,
            String owner,
            long lastsUs,
            long proposedUs) {
        Part part() {
            return new Part(txn, output.device);
        }
    }

    /** A change of an output, or a write that left it as it was. {@code write} is null if its panel or a restart did it. */
    record Move(
            PointName output,
            long atUs,
            double stands,
            @Nullable Write write) {}

    /** What Rouse sent, before the drive rounded it. */
    record Write(long sentUs, double value) {}

    /** A time in which less is promised of one device, or of all if that is null. */
    record Trouble(Kind kind, @Nullable String device, long fromUs, long toUs) {
        /** What is promised less. */
        enum Kind {
            /** Anything may be late. */
            OUTAGE,
            /** Commits may be late, and the ends of holds may not. */
            HUNG_DISK,
            /** An outage in which a gateway loses its files, and its brief holds with them. */
            WIPE,
            /** An outage after which the gateway may rightly see an override. */
            INTERFERENCE,
            /** A restart that a point of the drive tells of, and so is no override. */
            SIGNALLED_RESTART
        }

        boolean touches(String name, long windowFromUs, long windowToUs) {
            return (device == null || device.equals(name)) && fromUs <= windowToUs && toUs >= windowFromUs;
        }
    }

    /** A person took over a point, or a whole drive if {@code point} is null, and the gateway read so at {@code seenUs}. */
    record Takeover(String device, @Nullable String point, long beganUs, long seenUs) {}

    /** An operator's order, the end of local control, or a restart: after any of them Rouse may write again. */
    record HandBack(String device, long atUs) {}

    /** Somebody else had a slot of a controller's object for as long as the trouble lasted. */
    record ForeignCommand(int slot, Trouble trouble) {}

    /** A client's transaction, with the lowest level of its commands to each device. That of a {@code put} is zero. */
    record Request(Map<String, Integer> levels) {}

    /** A device refused a client's transaction as faulty or overridden. */
    record Refusal(String key, String device, long begunUs, long atUs) {}

    /** A device as the API listed it. */
    record Showing(String device, long atUs, String health, Map<String, Double> tuples, Map<String, Double> standing) {}

    /** A transaction aborted because this device could not be reached. A client's has an empty {@code rule}. */
    record Unreached(String device, String rule, long begunUs, long atUs, Awaited awaited) {}

    /** What a transaction was waiting for when its deadline came. */
    enum Awaited {
        VOTE,
        /** An open breaker, which blames the device for a vote that came too late in an earlier round. */
        BREAKER,
        OTHER;

        static Awaited of(String detail) {
            return detail.contains("has not voted")
                    ? VOTE
                    : detail.contains("does not answer in time, so no device is woken") ? BREAKER : OTHER;
        }
    }
}
