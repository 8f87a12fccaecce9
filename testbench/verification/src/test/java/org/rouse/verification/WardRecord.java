package org.rouse.verification;

import static java.util.Objects.requireNonNull;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

/** A {@link Story} of two detectors, a fan and the rule "smoke", on paths that lose nothing. Times are in seconds. */
final class WardRecord {
    static final String ONE = "a/one";
    static final String TWO = "a/two";
    static final String EITHER = "rd a/one (\"v\", > 0); or a/two (\"v\", > 0)";
    static final String BOTH = "rd a/one (\"v\", > 0); rd a/two (\"v\", > 0)";

    private static final Map<String, String> TABLES = Map.of(
            SiteFiles.DEVICES,
            "device,gateway,wake_period_s,on_demand\na/one,a/gw,5,yes\na/two,a/gw,5,yes\na/lab/fan,a/gw,5,yes\n",
            SiteFiles.POINTS,
            "device,point,role,type,initial\na/one,v,sensor,number,0\na/two,v,sensor,number,0\na/lab/fan,speed,actuator,number,\n");

    final Story story;
    private final Map<String, Entry> readings = new HashMap<>();

    /** {@code head} is the rule's options and {@code when}. */
    WardRecord(String head) {
        story = new Story("rule smoke; " + head + "; do; put a/lab/fan (\"speed\", 80); end\n", TABLES).lossless();
        story.line(new RecordLine.Bag(Story.TOKENS, List.of()));
        shows(0, ONE, 0).shows(0, TWO, 0);
    }

    WardRecord shows(double atS, String detector, int value) {
        return shows(atS, detector, value, atS + 0.01);
    }

    WardRecord shows(double atS, String detector, int value, double loggedS) {
        Entry reading = story.publish(atS * 1000, detector, tuple("v", value));
        story.line(new RecordLine.ShownSample(us(loggedS * 1000), detector, reading.id()));
        if (value > 0) {
            readings.put(detector, reading);
        }
        return this;
    }

    /** The room changes round a detector that has no power. */
    WardRecord unseen(double atS, String detector, int value) {
        int row = story.sample(atS * 1000, detector, tuple("v", value));
        story.without(line -> line instanceof DeviceLine sample && sample.row() == row);
        return this;
    }

    WardRecord dies(double atS, String detector) {
        story.line(DeviceLine.off(us(atS * 1000), detector));
        return this;
    }

    WardRecord jam(double fromS, double untilS, String detector) {
        story.fault(fromS * 1000, untilS * 1000, "jam", FaultLine.Target.DEVICE, detector);
        return this;
    }

    /** It reads the latest fitting reading that the story has of each. */
    WardRecord commits(double atS, String... detectors) {
        firing(atS, detectors).commit();
        return this;
    }

    WardRecord mayRepeat(double atS, String detector, String... unheard) {
        firing(atS, detector)
                .doubt(new Attempt.Doubt(true, false, List.of(unheard)))
                .commit();
        return this;
    }

    WardRecord missed(double atS) {
        story.txn(atS * 1000).rule("smoke").abort("missed");
        return this;
    }

    WardRecord mayHaveMissed(double atS, String... unheard) {
        story.txn(atS * 1000)
                .rule("smoke")
                .doubt(new Attempt.Doubt(false, true, List.of(unheard)))
                .abort("missed");
        return this;
    }

    WardRecord alarm(String kind) {
        Tuple alarm = Tuple.of(Value.of("smoke"), Value.of("why"), Value.of(1), Value.of(kind));
        story.line(new RecordLine.Bag("a/:alarms", List.of(alarm)));
        return this;
    }

    /** Every check of matches holds. */
    WardRecord isLegal() {
        List.of(Check.ONCE_A_MATCH, Check.MATCH_TIMING, Check.NO_SILENT_MISS, Check.NO_FALSE_MISS, Check.HONEST_DOUBT)
                .forEach(story::passes);
        return this;
    }

    WardRecord breaks(Check check, String words) {
        story.breaks(check, words);
        return this;
    }

    private Story.Txn firing(double atS, String... detectors) {
        Story.Txn txn = story.txn(atS * 1000).rule("smoke");
        for (String detector : detectors) {
            txn.rd(detector, requireNonNull(readings.get(detector)), "(\"v\", > 0)");
        }
        return txn.put(Story.FAN, story.fresh(tuple("speed", 80)));
    }
}
