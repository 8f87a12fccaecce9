package org.rouse.sequences;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** What one run of a scenario has shown: for each output, hold, alarm, bag and command, what became of it and when. */
final class Observations {
    private final Map<String, List<Change>> bySubject = new TreeMap<>();

    private record Change(String state, long atUs) {
        @Override
        public String toString() {
            return state + " at " + Math.round(atUs / 1e5) / 10.0 + " s";
        }
    }

    /** Does nothing if the subject is in that state already. An empty state is that of one that is gone, or has never been. */
    void note(String subject, String state, long atUs) {
        List<Change> changes = bySubject.computeIfAbsent(subject, any -> new ArrayList<>());
        if (!state.equals(changes.isEmpty() ? "" : changes.get(changes.size() - 1).state)) {
            changes.add(new Change(state, atUs));
        }
    }

    /** Notes these states, and that the other subjects of this kind are gone. */
    void noteAll(String kind, Map<String, ?> states, long atUs) {
        for (String subject : List.copyOf(bySubject.keySet())) {
            if (subject.startsWith(kind + " ") && !states.containsKey(subject.substring(kind.length() + 1))) {
                note(subject, "", atUs);
            }
        }
        states.forEach((subject, state) -> note(kind + " " + subject, state.toString(), atUs));
    }

    List<String> subjectsThatWere(String state) {
        return bySubject.entrySet().stream()
                .filter(subject -> subject.getValue().stream().anyMatch(change -> change.state.equals(state)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** One line for each subject that has gone another way here, or at other times. */
    List<String> differencesFrom(Observations undisturbed, long mostShiftUs) {
        TreeSet<String> subjects = new TreeSet<>(bySubject.keySet());
        subjects.addAll(undisturbed.bySubject.keySet());
        List<String> differences = new ArrayList<>();
        for (String subject : subjects) {
            List<Change> own = bySubject.getOrDefault(subject, List.of());
            List<Change> wanted = undisturbed.bySubject.getOrDefault(subject, List.of());
            if (!areAlike(own, wanted, mostShiftUs)) {
                differences.add(subject + ": " + own + " in place of " + wanted);
            }
        }
        return differences;
    }

    private static boolean areAlike(List<Change> own, List<Change> wanted, long mostShiftUs) {
        boolean alike = own.size() == wanted.size();
        for (int index = 0; alike && index < own.size(); index++) {
            alike = own.get(index).state.equals(wanted.get(index).state)
                    && Math.abs(own.get(index).atUs - wanted.get(index).atUs) <= mostShiftUs;
        }
        return alike;
    }
}
