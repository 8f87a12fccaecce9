package org.rouse.messages;

import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.ShardRequest;

/** The reason that a person gives for a write.  */
public final class Reasons {

    private Reasons() {}

    /** A request that changes nothing stays as it is. */
    public static ShardRequest.Builder given(ShardRequest.Builder request, String why) {
        if (!why.isEmpty()) {
            switch (request.getKindCase()) {
                case SUBMIT -> request.getSubmitBuilder().setWhy(why);
                case ACKNOWLEDGE -> request.getAcknowledgeBuilder().setWhy(why);
                case SHELVE -> request.getShelveBuilder().getAlarmBuilder().setWhy(why);
                case DISABLE -> request.getDisableBuilder().setWhy(why);
                case HAND_BACK -> request.getHandBackBuilder().setWhy(why);
                case SERVICE -> request.getServiceBuilder().setWhy(why);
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
