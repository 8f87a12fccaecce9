package org.rouse.rules;

/** Text that is not in the rule language. Its message is "line N: cause". */
public final class SyntaxException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final int line;
    private final String problem;

    public SyntaxException(int line, String problem) {
        super("line " + line + ": " + problem);
        this.line = line;
        this.problem = problem;
    }

    /** Counted from 1. */
    public int line() {
        return line;
    }

    /** The cause, without the line. */
    public String problem() {
        return problem;
    }
}
