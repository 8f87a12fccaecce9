package org.rouse.shard.participant;

import java.util.regex.Pattern;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Fitted;
import org.rouse.shard.proto.Fitting;
import org.rouse.shard.state.DeviceState;

/** Logs what devices say that they were installed with, and names the points of their samples as the plan does. */
final class NameplateLog {
    /** Enough for any order of 32 points. */
    private static final Pattern LONG_NAMEPLATE = Pattern.compile("[0-9]{1,60}");

    private final LeaderContext context;
    private final Cells cells;

    NameplateLog(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /** Takes the nameplate of a join, or of a boot in the device's present incarnation. */
    void heard(DeviceSpec device, DeviceState state, GatewayItem item) {
        boolean boots = item.getSample().getKind() == Sample.Kind.BOOT && item.getIncarnation() == state.incarnation();
        if (!boots && !item.hasJoin()) {
            return;
        }
        ValueData told = boots ? item.getSample().getValue() : item.getNameplate();
        ValueData.Builder nameplate = ValueData.newBuilder();
        if (told.hasInteger()) {
            nameplate.setInteger(told.getInteger());
        } else if (LONG_NAMEPLATE.matcher(told.getDecimal()).matches()) {
            nameplate.setDecimal(told.getDecimal());
        } else {
            return;
        }
        if (!nameplate.build().equals(state.fitting().getNameplate())) {
            int incarnation = state.incarnation();
            log(device.getName(), nameplate.build(), boots);
            if (state.incarnation() != incarnation) {
                cells.reopen(device.getCell());
            }
        }
    }

    /** Dates the differences in settings that a new plan has made. */
    void followPlan() {
        for (String device : context.plan().devices().keySet()) {
            Fitting fitting = context.state().device(device).fitting();
            if (fitting.getOtherSettings() && fitting.getSinceSteadyUs() == 0) {
                log(device, fitting.getNameplate(), false);
            }
        }
    }

    private void log(String device, ValueData nameplate, boolean joined) {
        context.log()
                .record(Fact.newBuilder()
                        .setFitted(Fitted.newBuilder()
                                .setDevice(device)
                                .setNameplate(nameplate)
                                .setJoined(joined)
                                .setSteadyUs(context.steadyUs())));
    }

    /** The sample as the log keeps it. That of a device with other points than the site's tells nothing. */
    static Sample inPlan(DeviceState state, Sample sample) {
        if (sample.getKind() == Sample.Kind.BOOT) {
            return sample.toBuilder().clearValue().build();
        }
        int point = state.indexInPlan(sample.getPoint());
        return point == sample.getPoint()
                ? sample
                : sample.toBuilder().setPoint(point).build();
    }
}
