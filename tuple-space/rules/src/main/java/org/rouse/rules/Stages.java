package org.rouse.rules;

/** Follows {@code then}, and the {@code else} of a proof, through the lines of one transaction. */
final class Stages {
    private int stage;
    private int thens;

    /** Whether the stage has something for the next to wait for: a write, or a proof. */
    private boolean writes;

    private boolean hasProof;
    private int lastThen;

    /** Some lines of a transaction may lack a stage that the whole has, so only the whole is {@code strict}. Gives the new stage. */
    int then(int number, boolean strict, boolean proves) {
        if (strict && !writes) {
            throw new SyntaxException(number, "then waits for the put, hold or release above it, and there is none");
        }
        if (proves && isWayOut()) {
            throw new SyntaxException(
                    number, "else has no way out of its own, so it cannot wait for a proof; give that to another rule");
        }
        if (++thens > Limits.STAGES) {
            throw new SyntaxException(number, "then stands at most " + Limits.STAGES + " times in a transaction");
        }
        writes = proves;
        hasProof |= proves;
        lastThen = number;
        return ++stage;
    }

    void beginWayOut(int number) {
        if (!hasProof || isWayOut()) {
            throw new SyntaxException(number, "one else can follow a proof, such as: " + Proofs.EXAMPLE);
        }
        checkComplete();
        stage = Proofs.WAY_OUT;
        writes = false;
        lastThen = number;
    }

    /** The line as it stands here. */
    Line place(Line line, int number) {
        writes |= line instanceof Line.Put;
        if (stage == 0 || line instanceof Line.Proof) {
            return line;
        }
        if (line instanceof Line.Put put && !put.bag().equals(Names.ALARMS)) {
            return put.inStage(stage);
        }
        if (isWayOut()) {
            throw new SyntaxException(
                    number,
                    "only put, hold and release can stand in the else of a proof"
                            + (Names.ALARMS.equals(line.bag()) ? ", which raises the alarm unproven by itself" : ""));
        }
        throw new SyntaxException(
                number,
                "only put, hold and release can wait for then; move this line above the first then"
                        + (line.is(Line.Verb.RD) ? ", or wait for a sensor with: " + Proofs.EXAMPLE : ""));
    }

    boolean hasBegun() {
        return stage > 0;
    }

    boolean hasProof() {
        return hasProof;
    }

    void checkComplete() {
        if (stage > 0 && !writes) {
            throw new SyntaxException(
                    lastThen, "no put, hold or release follows this " + (stage == Proofs.WAY_OUT ? "else" : "then"));
        }
    }

    private boolean isWayOut() {
        return stage >= Proofs.WAY_OUT;
    }
}
