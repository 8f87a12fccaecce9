package org.rouse.messages;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Recall;

/** The latest things that people did in one group. It is replicated state, so every member has all of it. */
public final class ActionLog {
    public static final int KEPT = 10_000;

    /** The detail of the first action of a cluster that takes the place of a lost one, whose history went with it. */
    public static final String AFTER_A_LOST_CLUSTER = "making the shards for a restore";

    /** The verb of an order that found nothing to do. It is kept only so that a repeat does nothing either, and is never shown. */
    public static final String IDLE = "idle";

    private static final int LONGEST_TEXT = 500;

    private final ArrayDeque<Action> kept = new ArrayDeque<>();
    private final List<Action> undoings = new ArrayList<>();
    private long forgottenUs;

    public static Action action(long wallUs, String by, String verb, String subject, String detail) {
        return Action.newBuilder()
                .setAtUs(wallUs)
                .setBy(by)
                .setVerb(verb)
                .setSubject(shortened(subject))
                .setDetail(shortened(detail))
                .build();
    }

    /** What has been done for the order. Zero names none. */
    public List<String> verbsOf(long orderId) {
        return orderId == 0
                ? List.of()
                : kept.stream()
                        .filter(action -> action.getOrderId() == orderId)
                        .map(Action::getVerb)
                        .toList();
    }

    public void add(Action action) {
        kept.add(action);
        if (action.getUndoesAfterUs() != 0) {
            undoings.add(action);
        }
        if (action.getDetail().equals(AFTER_A_LOST_CLUSTER)) {
            forgottenUs = Math.max(forgottenUs, action.getAtUs() - 1);
        }
        if (kept.size() > KEPT) {
            forgottenUs = Math.max(forgottenUs, kept.remove().getAtUs());
        }
    }

    public Actions image() {
        return Actions.newBuilder()
                .addAllActions(kept)
                .addAllUndoings(undoings)
                .setForgottenUs(forgottenUs)
                .build();
    }

    public void restore(Actions image) {
        kept.clear();
        kept.addAll(image.getActionsList());
        undoings.clear();
        undoings.addAll(image.getUndoingsList());
        forgottenUs = image.getForgottenUs();
    }

    /** Every forced recovery, however old. */
    public List<Action> undoings() {
        return List.copyOf(undoings);
    }

    /** The newest that are wanted. It tells of forgotten ones only if they might have been among those. */
    public Actions select(Recall recall) {
        ArrayDeque<Action> found = new ArrayDeque<>();
        for (Iterator<Action> newest = kept.descendingIterator();
                newest.hasNext() && found.size() < recall.getLimit(); ) {
            Action action = newest.next();
            if (isWanted(action, recall)) {
                found.addFirst(action);
            }
        }
        boolean mayLack = found.size() < recall.getLimit() && forgottenUs >= recall.getSinceUs();
        return Actions.newBuilder()
                .addAllActions(found)
                .setForgottenUs(mayLack ? forgottenUs : 0)
                .build();
    }

    private static boolean isWanted(Action action, Recall recall) {
        return !action.getVerb().equals(IDLE)
                && action.getAtUs() >= recall.getSinceUs()
                && (recall.getUntilUs() == 0 || action.getAtUs() <= recall.getUntilUs())
                && concerns(action, recall.getName());
    }

    public static boolean concerns(Action action, String name) {
        return name.isEmpty()
                || List.of(action.getBy(), action.getVerb(), action.getSubject())
                        .contains(name)
                || isAbout(action.getSubject(), name);
    }

    /** The subject is a device, or a rule or a limit such as {@code purge:b01/lab-1}. */
    public static boolean isAbout(String subject, String name) {
        String path = subject + "/";
        return subject.startsWith(name + ":")
                || path.startsWith(name + "/")
                || path.startsWith(name + "/", subject.indexOf(':') + 1);
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= LONGEST_TEXT
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LONGEST_TEXT));
    }
}
