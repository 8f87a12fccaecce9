package org.rouse.device.commit;

import org.rouse.device.memory.Lock;
import org.rouse.wire.Uplink.Answer;

/** What has come of a prepare. */
public sealed interface Verdict {
    /** Its number is finished, so it gets no answer. */
    record Over() implements Verdict {}

    /** It has been locked now. */
    record Locked(Lock lock) implements Verdict {}

    /** It was locked before, and has been checked again now. */
    record Rechecked(Lock lock) implements Verdict {}

    /** It was locked before, and asks nothing new. */
    record Repeated(Lock lock) implements Verdict {}

    /** Nothing is locked for it. */
    record Declined(Answer answer) implements Verdict {}
}
