package org.rouse.coordinator;

import java.util.List;

/** The request was wrong, and changed nothing. */
public final class MistakeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<String> mistakes;

    public MistakeException(List<String> mistakes) {
        super(String.join("\n", mistakes));
        this.mistakes = List.copyOf(mistakes);
    }

    public MistakeException(String mistake) {
        this(List.of(mistake));
    }

    /** Each says what is wrong, and where. */
    public List<String> mistakes() {
        return mistakes;
    }
}
