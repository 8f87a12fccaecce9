package org.rouse.shard.interlock;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Interlock;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** How an interlock's outputs stand, for alarms and explanations. */
public final class InterlockStatus {
    public static final String ALARM_KIND = "interlock";
    private static final int MOST_NAMED = 5;

    private final ShardState state;
    private final LeaderContext context;

    public InterlockStatus(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    /** The text of an alarm for each interlock that is broken, or may be, by its name. */
    public Map<String, String> alarms() {
        Map<String, String> texts = new LinkedHashMap<>();
        Set<String> open = state.plan().interlocks().all().isEmpty()
                ? Set.of()
                : state.conditions().all().stream()
                        .filter(alarm -> alarm.getKind().equals(ALARM_KIND))
                        .map(Alarm::getSubject)
                        .collect(Collectors.toSet());
        for (Interlock interlock : state.plan().interlocks().all()) {
            String breach = breach(interlock, open.contains(interlock.name()));
            if (breach != null) {
                texts.put(interlock.name(), breach + "; only commands towards safe commit");
            }
        }
        return texts;
    }

    public List<String> story(Interlock interlock) {
        String breach = breach(interlock, false);
        return List.of(
                breach == null ? "It is not broken." : "It is broken, or may be: " + breach + ".",
                interlock.exempt().isEmpty()
                        ? "It binds every rule and person."
                        : "It binds every rule and person but " + String.join(", ", interlock.exempt()) + ".");
    }

    /** Whether the output meets its line, in a word or two. */
    public String verdict(String device, Interlock.Term term) {
        PlayedOutput output = output(device, term);
        return output.standsUnsafe() ? "holds" : output.risk() != null ? "may hold" : "safe";
    }

    /** Why the device, which stands elsewhere, may not be moved to what is commanded; or null. */
    public @Nullable String objectionToMoving(String device) {
        for (Interlock interlock : state.plan().interlocks().on(device)) {
            List<List<PlayedOutput>> terms = outputs(interlock, List.of());
            if (isEndangeredBy(device, terms)) {
                return "the interlock " + interlock.name() + " forbids what " + device + " is commanded"
                        + terms.stream()
                                .flatMap(List::stream)
                                .filter(output -> !output.device.equals(device))
                                .map(PlayedOutput::risk)
                                .filter(Objects::nonNull)
                                .findFirst()
                                .map(risk -> " while " + risk.words() + "; first make that safe")
                                .orElse("");
            }
        }
        return null;
    }

    /** Whether one of the device's commands is unsafe while each term may hold. */
    static boolean isEndangeredBy(String device, List<List<PlayedOutput>> terms) {
        return terms.stream()
                        .flatMap(List::stream)
                        .anyMatch(output -> output.device.equals(device) && output.isCommandedUnsafe())
                && terms.stream().allMatch(term -> term.stream().anyMatch(output -> output.risk() != null));
    }

    /** The outputs of each term, as they would be after these commands. */
    List<List<PlayedOutput>> outputs(Interlock interlock, List<Op> commands) {
        return interlock.terms().stream()
                .map(term -> term.devices().stream()
                        .map(name -> after(commands, name, term))
                        .toList())
                .toList();
    }

    private PlayedOutput after(List<Op> commands, String device, Interlock.Term term) {
        PlayedOutput output = output(device, term);
        commands.stream()
                .filter(op -> InterlockJudge.place(op).equals(List.of(device, term.point())))
                .forEach(output::play);
        return output;
    }

    PlayedOutput output(String device, Interlock.Term term) {
        return new PlayedOutput(device, term, outlook(device, term));
    }

    /** @param wasBroken if so, a safe command counts only once it is applied */
    private @Nullable String breach(Interlock interlock, boolean wasBroken) {
        List<Supplier<String>> reasons = new ArrayList<>(2);
        for (Interlock.Term term : interlock.terms()) {
            Optional<Supplier<String>> reason = term.devices().stream()
                    .flatMap(device -> reason(device, term, wasBroken).stream())
                    .findFirst();
            if (reason.isEmpty()) {
                return null;
            }
            reasons.add(reason.get());
        }
        return reasons.stream().limit(MOST_NAMED).map(Supplier::get).collect(Collectors.joining(" and "))
                + (reasons.size() > MOST_NAMED ? ", and so on" : "");
    }

    private Optional<Supplier<String>> reason(String device, Interlock.Term term, boolean wasBroken) {
        OutputOutlook outlook = outlook(device, term);
        Value value = outlook.lingering().entrySet().stream()
                .filter(other -> other.getValue() == OutputOutlook.Doubt.OVERRIDE)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> outlook.valueOf(outlook.commanded().reachable().get(0)));
        if (term.condition().accepts(value)) {
            return Optional.of(() -> device + " stands at " + Tuple.point(term.point(), value));
        }
        return wasBroken || outlook.unknown() == OutputOutlook.Doubt.OVERRIDE
                ? Optional.ofNullable(new PlayedOutput(device, term, outlook).risk())
                        .map(risk -> risk::words)
                : Optional.empty();
    }

    private OutputOutlook outlook(String device, Interlock.Term term) {
        return context.outputs().get(device, term.point()).outlook(context.steadyUs());
    }
}
