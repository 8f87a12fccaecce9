package org.rouse.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a transaction that waits for a sensor. Its lines are one list: the first stage, the later ones with their proofs, and then
 * the stages of {@code else}, its way out.
 */
public final class Proofs {
    /** The cluster version that brought them. */
    public static final int CLUSTER_VERSION = 6;

    /** The number of the way out's first stage, which no other can reach. It is logged. */
    public static final int WAY_OUT = 20;

    static final String EXAMPLE = "then when rd b1/lab/airflow (\"proven\", true) within 30s";

    private Proofs() {}

    /** Whether the stage is one of {@code else}. What is left out until its device returns is in neither course. */
    public static boolean isWayOut(int stage) {
        return stage >= WAY_OUT && !AbleLines.isOwed(stage);
    }

    public static boolean areIn(List<Line> lines) {
        return lines.stream().anyMatch(Line.Proof.class::isInstance);
    }

    /** Why the lines may not run at this home, or null. One log has to choose between a stage and its way out. */
    public static @Nullable String objection(String home, List<Line> lines) {
        for (Line line : areIn(lines) ? lines : List.<Line>of()) {
            String bag = line.bag();
            if (bag != null
                    && (line instanceof Line.Put || line instanceof Line.Proof)
                    && !Names.belongsToNoBuilding(bag)
                    && !Names.building(bag).equals(home)) {
                return bag + " is in another building than " + home
                        + ", where this runs. A transaction with a proof waits for sensors and puts only in its own building;"
                        + " let a rule of the other building do that part";
            }
        }
        return null;
    }

    /** What is said of a proof on anything but a sensor. */
    public static String notASensor(String what) {
        return "only a device's sensor can prove a stage, and " + what + " is none";
    }
}
