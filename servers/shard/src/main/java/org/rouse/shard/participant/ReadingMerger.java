package org.rouse.shard.participant;

import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Skipped;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.tuples.Extremes;

/** Decides whether a reading may be logged in place of those before it, and tells people when one is. */
final class ReadingMerger {
    private static final long ALARMS_APART_US = 5_000_000;

    private final LeaderContext context;
    private final Cells cells;
    private long alarmedUs = Long.MIN_VALUE / 2;

    ReadingMerger(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /**
     * The sample with the summary that came with it, if that closes the gap to the log. Otherwise it is only a sample that has come early, and its
     * device repeats the others. If the log has some of those already, the extremes may be theirs, so they are no proof of a break.
     */
    Sample attach(DeviceSpec device, Sample sample, Skipped heard) {
        long missing =
                sample.getNumber() - context.state().device(device.getName()).loggedSample() - 1;
        if (missing < 1
                || missing != heard.getCount()
                || missing >= Devices.MOST_EARLY_SAMPLES
                || sample.getKind() != Sample.Kind.READING
                || !sample.hasAgeMs()
                || heard.getSpanMs() < 0
                || !SampleFilter.fitsADevice(heard.getLeast())
                || !SampleFilter.fitsADevice(heard.getGreatest())
                || !cells.takesSummariesOf(device)) {
            return sample;
        }
        Extremes extremes = Extremes.of(Protos.value(heard.getLeast()), Protos.value(heard.getGreatest()));
        return extremes == null
                ? sample
                : sample.toBuilder()
                        .setSkipped(Skipped.newBuilder()
                                .setCount(heard.getCount())
                                .setLeast(Protos.data(extremes.least()))
                                .setGreatest(Protos.data(extremes.greatest()))
                                .setSpanMs(heard.getSpanMs()))
                        .build();
    }

    /** One is about to be logged. */
    void alarm() {
        if (context.steadyUs() - alarmedUs >= ALARMS_APART_US) {
            alarmedUs = context.steadyUs();
            context.log()
                    .record(Fact.newBuilder()
                            .setRaised(Alarm.newBuilder()
                                    .setKind("skipped")
                                    .setSubject(context.building())
                                    .setText(
                                            "its leader had too little processor time, so newer readings replaced some that waited, and rules may have missed matches."
                                                    + " None fed a safety rule or an alarm. If that recurs, give the coordinators more cores, or split the building")
                                    .setSinceUs(context.loop().wallUs())));
        }
    }
}
