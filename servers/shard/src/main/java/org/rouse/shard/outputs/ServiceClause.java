package org.rouse.shard.outputs;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;

/** Keeps every transaction from a device that an operator has taken out of service, unless it leaves the device out. */
final class ServiceClause {
    private ServiceClause() {}

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        if (outputs.state().serviceMarks().isEmpty()) {
            return null;
        }
        for (Effect effect : commands.all()) {
            ServiceMark mark = outputs.state().serviceMarks().of(effect.bag());
            if (mark != null && effect.leftOut() == null) {
                String why = mark.getBy() + " has taken the device out of service";
                return kind.finishesACommit()
                        ? new Judgment.Wait(Judgment.Plain.OUT_OF_SERVICE, effect.bag(), why)
                        : new Judgment.Refuse(Judgment.Plain.OUT_OF_SERVICE, effect.bag(), why);
            }
        }
        return null;
    }
}
