package org.rouse.verification.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.record.ClientAnswer;
import org.rouse.record.FaultLine;
import org.rouse.record.Outcome;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** No amount of lesser work stops a {@code safety} request that only commands outputs. Only a fault or other {@code safety} work can. */
final class SafetyJudge {
    private static final long RECOVERS_WITHIN_US = 30 * Times.SECOND_US;

    private final History history;
    private final Asked asked;
    private final Model model;
    private final Plant plant;
    private final Breaches breaches;
    private final Map<String, Long> firstSafetyStageUs = new HashMap<>();

    SafetyJudge(History history, Asked asked, Model model, Plant plant, Breaches breaches) {
        this.history = history;
        this.asked = asked;
        this.model = model;
        this.plant = plant;
        this.breaches = breaches;
    }

    void judge() {
        for (Commit commit : history.commits()) {
            commit.attempt().ops().stream()
                    .filter(op -> op.stage() > 0 && asked.priority(commit) == Priority.SAFETY)
                    .forEach(op -> firstSafetyStageUs.putIfAbsent(op.bag(), commit.decidedUs()));
        }
        Spans nodes = history.outages()
                .disturbing(FaultLine.Target.COORDINATOR)
                .union(history.outages().disturbing(FaultLine.Target.GATEWAY));
        for (ClientAnswer answer : history.record().answers()) {
            Request request = asked.request(answer.key());
            if (request != null
                    && request.priority() == Priority.SAFETY
                    && answer.outcome() != Outcome.COMMITTED
                    && !nodes.touches(answer.sentUs() - RECOVERS_WITHIN_US, answer.answeredUs())
                    && hadAClearWay(asked.lines(request), answer)) {
                breaches.add(
                        Oracle.Law.ROOM_FOR_SAFETY, "a safety request failed with only lesser work in its way", answer);
            }
        }
    }

    private boolean hadAClearWay(List<Line> lines, ClientAnswer answer) {
        return lines.stream().allMatch(line -> {
            if (!(line instanceof Line.Put put) || !model.outputs().contains(Asked.outputOf(put))) {
                return false;
            }
            PlantOutput output = Asked.outputOf(put);
            boolean mayBeLeftOut = lines.stream()
                    .filter(other -> output.device().equals(other.bag()))
                    .allMatch(Line::ifAble);
            return (mayBeLeftOut
                            || !plant.away(plant.device(output))
                                    .touches(answer.sentUs() - RECOVERS_WITHIN_US, answer.answeredUs()))
                    && firstSafetyStageUs.getOrDefault(output.device(), Long.MAX_VALUE) > answer.answeredUs()
                    && model.during(output, answer.sentUs(), answer.answeredUs()).stream()
                            .flatMap(standing -> standing.holds().stream())
                            .noneMatch(hold -> hold.priority() == Priority.SAFETY);
        });
    }
}
