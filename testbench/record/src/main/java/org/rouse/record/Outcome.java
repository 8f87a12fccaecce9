package org.rouse.record;

/** How an attempt ended. Only a client's {@link ClientAnswer} can be one of the last two. */
public enum Outcome {
    COMMITTED,
    ABORTED,
    REFUSED,
    /** The request was wrong, or its key was used before with other lines. */
    ERROR,
    /** The run ended while the client was still asking. */
    UNANSWERED
}
