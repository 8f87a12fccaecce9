package org.rouse.rules;

/** Follows {@code then} through the lines of one transaction. */
final class Stages {
    private int stage;
    private boolean writes;
    private int lastThen;

    /** Some lines of a transaction may lack a stage that the whole has, so only the whole is {@code strict}. */
    void then(int number, boolean strict) {
        if (strict && !writes) {
            throw new SyntaxException(number, "then waits for the put, hold or release above it, and there is none");
        }
        if (++stage > Limits.STAGES) {
            throw new SyntaxException(number, "then stands at most " + Limits.STAGES + " times in a transaction");
        }
        writes = false;
        lastThen = number;
    }

    /** The line as it stands here. */
    Line place(Line line, int number) {
        writes |= line instanceof Line.Put;
        if (stage == 0) {
            return line;
        }
        if (line instanceof Line.Put put && !put.bag().equals(Names.ALARMS)) {
            return put.inStage(stage);
        }
        throw new SyntaxException(
                number, "only put, hold and release can wait for then; move this line above the first then");
    }

    boolean hasBegun() {
        return stage > 0;
    }

    void checkComplete() {
        if (stage > 0 && !writes) {
            throw new SyntaxException(lastThen, "no put, hold or release follows this then");
        }
    }
}
