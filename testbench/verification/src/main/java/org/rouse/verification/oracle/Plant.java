package org.rouse.verification.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.site.Point;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** Where the outputs truly stood, and when their devices truly could not be commanded. */
final class Plant {
    /**
     * A change of an output's position.
     *
     * @param part the commit whose part made it. With neither that nor a snapshot the device moved by itself, as it booted or a hold lapsed
     */
    record Move(
            PlantOutput output, DeviceLine line, @Nullable Commit part, boolean isBySnapshot) {
        long atUs() {
            return line.atUs();
        }

        Tuple value() {
            return requireNonNull(line.tuple());
        }
    }

    private final History history;
    private final Map<PlantOutput, List<Move>> moves = new HashMap<>();
    private final Map<PlantOutput, @Nullable Tuple> initial = new HashMap<>();
    private final Map<String, Spans> away = new HashMap<>();

    Plant(History history) {
        this.history = history;
        Map<String, Commit> commits = new HashMap<>();
        history.commits().forEach(commit -> commits.put(commit.attempt().txn(), commit));
        history.devices().forEach(device -> add(device, commits));
    }

    List<Move> moves(PlantOutput output) {
        return moves.getOrDefault(output, List.of());
    }

    @Nullable
    Tuple position(PlantOutput output, long atUs) {
        int count = Times.countUpTo(moves(output), Move::atUs, atUs);
        return count == 0 ? initial.get(output) : moves(output).get(count - 1).value();
    }

    /** Whether the output stood at a value of the standing at some moment from its start up to a time. */
    boolean hasShown(PlantOutput output, Standing standing, long untilUs) {
        return standing.mayShow(position(output, standing.sinceUs()))
                || Times.between(moves(output), Move::atUs, standing.sinceUs(), untilUs).stream()
                        .anyMatch(move -> standing.mayShow(move.value()));
    }

    DeviceHistory device(PlantOutput output) {
        return requireNonNull(history.device(output.device()));
    }

    /** When it was dead, cut off, faulty, overridden or out of service, or its building had no majority. */
    Spans away(DeviceHistory device) {
        return away.computeIfAbsent(device.name(), any -> history.outages().preventing(List.of(device)));
    }

    /** Whether it had been wiped, and had no snapshot yet, at some moment between two times. */
    boolean wasBlank(DeviceHistory device, long fromUs, long toUs) {
        int wipes = DeviceHistory.countUpTo(device.wipes(), toUs);
        return wipes > 0
                && Times.between(
                                device.restores(),
                                DeviceLine::atUs,
                                device.wipes().get(wipes - 1).atUs(),
                                Math.max(fromUs, device.wipes().get(wipes - 1).atUs()))
                        .isEmpty();
    }

    private void add(DeviceHistory device, Map<String, Commit> commits) {
        for (Point point : device.spec().points()) {
            if (point.initial() != null) {
                initial.put(new PlantOutput(device.name(), point.name()), Tuple.point(point.name(), point.initial()));
            }
        }
        boolean isRestoring = false;
        for (DeviceLine line : device.lines()) {
            if (line.event() != DeviceLine.Event.ACT) {
                isRestoring = line.event() == DeviceLine.Event.RESTORE;
                continue;
            }
            PlantOutput output = PlantOutput.of(device.name(), line.tuple());
            if (!Objects.equals(position(output, line.atUs()), line.tuple())) {
                Commit part = commits.get(line.txn());
                moves.computeIfAbsent(output, any -> new ArrayList<>())
                        .add(new Move(output, line, part, isRestoring && part == null));
            }
        }
    }
}
