package org.rouse.rules;

import java.util.List;

/** What every role knows of commands that end in {@code if able}. */
public final class AbleLines {
    public static final int CLUSTER_VERSION = 6;

    public static final String ONLY_LASTING =
            "if able is for an actuator that is not momentary, since the command may be delivered much later";

    public static final String NOT_YET_OUT_OF_SERVICE =
            "not every coordinator can take a device out of service yet; finish the upgrade first";

    /** A command that is left out in its turn moves to a stage so much higher, beyond any that a line can have. */
    private static final int OWED_STAGES = 100;

    private AbleLines() {}

    public static boolean areIn(List<Line> lines) {
        return lines.stream().anyMatch(Line::ifAble);
    }

    /** The stage in which a command of this stage is owed until its device returns. */
    public static int owedStage(int stage) {
        return OWED_STAGES + stage;
    }

    public static boolean isOwed(int stage) {
        return stage >= OWED_STAGES;
    }

    /** The stage of the command's line, whether or not it was left out. */
    public static int writtenStage(int stage) {
        return stage % OWED_STAGES;
    }
}
