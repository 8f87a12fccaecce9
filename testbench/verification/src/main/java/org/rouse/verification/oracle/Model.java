package org.rouse.verification.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.site.Point;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * Each output's standings, one after every command. A left-out command counts at its commit, a stage at its follow-up, and a delivery
 * never. The releases that a {@code safety} put brings are not read either: the model ends those holds itself. Momentary points are not
 * modelled.
 */
final class Model {
    private final Asked asked;
    private final Map<PlantOutput, List<Standing>> standings = new LinkedHashMap<>();
    private final Map<Commit, List<Command>> commands = new HashMap<>();
    private final Map<PlantOutput, Map<Long, Long>> lapsesUs = new HashMap<>();

    Model(History history, Asked asked, List<Narrowing> edits) {
        this.asked = asked;
        history.devices().forEach(this::add);
        Deque<Narrowing> left = new ArrayDeque<>(edits);
        for (Commit commit : history.commits()) {
            while (!left.isEmpty() && left.element().atUs() < commit.decidedUs()) {
                feed(left.remove(), commit.index() - 1);
            }
            if (!commit.isDelivery()) {
                feed(commit);
            }
        }
        left.forEach(edit -> feed(edit, history.commits().size() - 1));
    }

    Set<PlantOutput> outputs() {
        return standings.keySet();
    }

    /** Those that count from this commit, in the order of their lines. */
    List<Command> commandsOf(Commit commit) {
        return commands.getOrDefault(commit, List.of());
    }

    /** Those of the stages that the commit's origin has carried out or left out before this commit's stage. */
    List<Command> commandsAbove(Commit commit) {
        List<Command> above = new ArrayList<>(commit.writtenStage() > 0 ? commandsOf(commit.origin()) : List.of());
        commit.origin().followUps().stream()
                .filter(followUp -> followUp.writtenStage() < commit.writtenStage())
                .forEach(followUp -> above.addAll(commandsOf(followUp)));
        return above;
    }

    Standing before(PlantOutput output, Commit commit) {
        return from(output, commit.index() - 1).get(0);
    }

    Standing after(PlantOutput output, Commit commit) {
        return from(output, commit.index()).get(0);
    }

    Standing last(PlantOutput output) {
        return from(output, Integer.MAX_VALUE).get(0);
    }

    /** The standings that the commits from the first up to, and not with, the second have led to. */
    List<Standing> between(PlantOutput output, Commit first, Commit second) {
        List<Standing> all = all(output);
        int from = Times.countUpTo(all, Standing::index, first.index() - 1);
        return all.subList(from, Math.max(from, Times.countUpTo(all, Standing::index, second.index() - 1)));
    }

    /** Those that the commit led to, or else the one that it found, and all that followed up to a time. */
    List<Standing> since(PlantOutput output, Commit commit, long untilUs) {
        List<Standing> all = all(output);
        int from = Math.min(
                Times.countUpTo(all, Standing::index, commit.index() - 1),
                Times.countUpTo(all, Standing::index, commit.index()) - 1);
        return all.subList(from, Math.max(from + 1, Times.countUpTo(all, Standing::sinceUs, untilUs)));
    }

    List<Standing> during(PlantOutput output, long fromUs, long toUs) {
        List<Standing> all = all(output);
        return all.subList(
                Times.countUpTo(all, Standing::sinceUs, fromUs) - 1, Times.countUpTo(all, Standing::sinceUs, toUs));
    }

    private List<Standing> from(PlantOutput output, int index) {
        List<Standing> all = all(output);
        return all.subList(Times.countUpTo(all, Standing::index, index) - 1, all.size());
    }

    private List<Standing> all(PlantOutput output) {
        return requireNonNull(standings.get(output));
    }

    private void add(DeviceHistory device) {
        for (Point point : device.spec().points()) {
            if (point.role() == Point.Role.ACTUATOR && !point.momentary()) {
                Tuple initial = point.initial() == null ? null : Tuple.point(point.name(), point.initial());
                standings.put(
                        new PlantOutput(device.name(), point.name()),
                        new ArrayList<>(List.of(Standing.initially(initial))));
            }
        }
        for (DeviceLine line : device.lines()) {
            if (line.event() == DeviceLine.Event.LAPSE || line.event() == DeviceLine.Event.DROP) {
                lapsesUs.computeIfAbsent(PlantOutput.of(device.name(), line.tuple()), any -> new HashMap<>())
                        .put(line.id(), line.atUs());
            }
        }
    }

    private void feed(Narrowing edit, int lastIndex) {
        PlantOutput output = new PlantOutput(edit.device(), edit.point());
        all(output).add(last(output).after(edit, lastIndex));
    }

    private void feed(Commit commit) {
        for (RecordedOp op : commit.attempt().ops()) {
            List<Standing> all = standings.get(PlantOutput.of(op));
            if (all != null && op.writes() && !op.preempts() && (op.stage() == 0 || op.isOwed())) {
                Priority priority = op.claim() == null
                        ? asked.priority(commit)
                        : Priority.valueOf(op.claim().priority().toUpperCase(Locale.ROOT));
                Command command = new Command(commit, op, priority, requireNonNull(op.tuple()));
                commands.computeIfAbsent(commit, any -> new ArrayList<>()).add(command);
                Standing last = all.get(all.size() - 1);
                all.add(last.without(lapsed(last, commit.decidedUs())).after(command));
            }
        }
    }

    private List<Command> lapsed(Standing standing, long atUs) {
        return standing.holds().stream()
                .filter(hold -> hold.isTimed()
                        && lapsesUs.getOrDefault(hold.output(), Map.of())
                                        .getOrDefault(hold.op().id(), Long.MAX_VALUE)
                                < atUs)
                .toList();
    }
}
