package org.rouse.messages;

import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.ShardRequest;

/** The reason that a person gives for a write. A write is never refused for it, so it is left out while the log cannot hold it. */
public final class Reasons {
    /** The cluster version from which the log holds what only the audit needs. */
    public static final int FIRST_VERSION = 4;

    private Reasons() {}

    public static String loggable(String why, int clusterVersion) {
        return clusterVersion >= FIRST_VERSION ? why : "";
    }

    public static Action given(Action action, String why, int clusterVersion) {
        return action.toBuilder().setWhy(loggable(why, clusterVersion)).build();
    }

    /** The action of a forced recovery, with the time of the last entry that was kept. */
    public static Action undoing(Action action, long lastKeptUs, int clusterVersion) {
        return clusterVersion >= FIRST_VERSION
                ? action.toBuilder().setUndoesAfterUs(lastKeptUs).build()
                : action;
    }

    /** A request that changes nothing stays as it is. */
    public static ShardRequest.Builder given(ShardRequest.Builder request, String why) {
        if (!why.isEmpty()) {
            switch (request.getKindCase()) {
                case SUBMIT -> request.getSubmitBuilder().setWhy(why);
                case ACKNOWLEDGE -> request.getAcknowledgeBuilder().setWhy(why);
                case SHELVE -> request.getShelveBuilder().getAlarmBuilder().setWhy(why);
                case DISABLE -> request.getDisableBuilder().setWhy(why);
                case HAND_BACK -> request.getHandBackBuilder().setWhy(why);
                case MEND -> {
                    Mend order = request.getMend();
                    if (order.hasPause() || order.hasLoad() || order.hasResume()) {
                        request.getMendBuilder().setWhy(why);
                    }
                }
                default -> {}
            }
        }
        return request;
    }
}
