package org.rouse.shard.home;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Choice;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Value;

/**
 * Lets one round rule out many choices of a search. A step lists its next solutions, and the step that depends on it tries them all.
 * A leader that knows nothing of this lists none and rules none out, so each choice then has a round.
 */
final class ChoiceBatches {
    /** A shard works a step's lines out once for each choice. */
    private static final int MOST_LINES = 32;

    private final Script script;
    private final Backtracking backtracking;
    private final Map<Integer, List<Choice>> listed = new HashMap<>(0);

    /** By the step that was asked to try them. */
    private final Map<Integer, Batch> sent = new HashMap<>(0);

    private record Batch(int chooser, List<Choice> choices) {}

    ChoiceBatches(Script script, Backtracking backtracking) {
        this.script = script;
        this.backtracking = backtracking;
    }

    void addTo(Advance.Builder request, int index) {
        Script.Step step = script.steps().get(index);
        if (step.when() || step.lines().size() > MOST_LINES || backtracking.isRetryingATrial()) {
            return;
        }
        request.setWantsChoices(step.hasChoice() && index < script.steps().size() - 1);
        List<Integer> linked = script.linkedTo(index);
        int chooser = linked.size() < 2 ? -1 : linked.get(linked.size() - 2);
        List<Choice> choices = listed.get(chooser);
        // In one building, the later step would see what the present choice has taken.
        if (choices != null
                && backtracking.skip(index) == 0
                && !script.steps().get(chooser).building().equals(step.building())) {
            request.addAllOtherChoices(choices);
            sent.put(index, new Batch(chooser, choices));
        }
    }

    void done(int step, Progress progress) {
        if (progress.getNextChoicesCount() > 0) {
            listed.put(step, progress.getNextChoicesList());
        } else {
            listed.remove(step);
        }
    }

    /** Moves the search past the choices that the unmet step has ruled out, as if each had failed in a round with its values. */
    void passOver(
            int step,
            Progress unmet,
            Map<String, Value> values,
            Function<Map<String, Value>, RefutedRound> refutation) {
        Batch batch = sent.getOrDefault(step, new Batch(-1, List.of()));
        for (Choice choice : batch.choices.subList(0, Math.min(batch.choices.size(), unmet.getChoicesRuledOut()))) {
            Map<String, Value> its = new LinkedHashMap<>(values);
            its.putAll(Bindings.read(choice.getBindingsList()));
            if (!backtracking.next(List.of(batch.chooser))) {
                return;
            }
            backtracking.refuted(refutation.apply(its));
        }
    }
}
