package org.rouse.client;

/** No coordinator answered in time. The request may or may not have taken effect, and may be made again. */
public final class NoAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoAnswerException(String why) {
        super(why);
    }
}
