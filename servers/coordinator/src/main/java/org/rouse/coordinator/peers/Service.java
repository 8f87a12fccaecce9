package org.rouse.coordinator.peers;

import java.util.function.Consumer;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;

/** What a group's leader does with questions. It is called, and answers, on the group's loop. */
public interface Service {
    boolean isLeading();

    /** Answers at most once. Questions that are open when the leadership ends may be left unanswered. */
    void answer(Question question, Consumer<Result> result);
}
