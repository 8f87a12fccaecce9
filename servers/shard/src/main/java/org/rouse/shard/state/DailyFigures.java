package org.rouse.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.shard.proto.StateImage;
import org.rouse.shard.proto.Tallied;
import org.rouse.shard.proto.Tally;

/**
 * What each device has spent and each rule has waited, over the day that is being counted and the one before it. Nothing is decided
 * by these. A tally is seldom read, so it is kept encoded, in a third of the memory.
 */
public final class DailyFigures {
    private static final long DAY_US = Duration.ofDays(1).toMillis() * 1000;

    private Day today = new Day();
    private Day yesterday = new Day();

    private static final class Day {
        final Map<String, ByteString> devices = new LinkedHashMap<>();
        final Map<String, ByteString> rules = new LinkedHashMap<>();
        long countedUs;

        StateImage.Day.Builder image() {
            return StateImage.Day.newBuilder()
                    .setCountedUs(countedUs)
                    .addAllDevices(devices.keySet())
                    .addAllDeviceTallies(devices.values())
                    .addAllRules(rules.keySet())
                    .addAllRuleTallies(rules.values());
        }

        void read(StateImage.Day image) {
            countedUs = image.getCountedUs();
            for (int index = 0; index < image.getDevicesCount(); index++) {
                devices.put(image.getDevices(index).intern(), image.getDeviceTallies(index));
            }
            for (int index = 0; index < image.getRulesCount(); index++) {
                rules.put(image.getRules(index).intern(), image.getRuleTallies(index));
            }
        }
    }

    DailyFigures() {}

    public long countedUs() {
        return today.countedUs + yesterday.countedUs;
    }

    public void addDevice(String name, RunningTally sum) {
        add(yesterday.devices, name, sum);
        add(today.devices, name, sum);
    }

    public void addRule(String name, RunningTally sum) {
        add(yesterday.rules, name, sum);
        add(today.rules, name, sum);
    }

    void note(Tallied more) {
        if (more.getCountedUs() > 0 && today.countedUs >= DAY_US) {
            yesterday = today;
            today = new Day();
        }
        today.countedUs += more.getCountedUs();
        more.getDevicesList().forEach(tally -> note(today.devices, tally));
        more.getRulesList().forEach(tally -> note(today.rules, tally));
    }

    void writeTo(StateImage.Builder image) {
        if (countedUs() > 0) {
            image.setToday(today.image()).setYesterday(yesterday.image());
        }
    }

    void readFrom(StateImage image) {
        today.read(image.getToday());
        yesterday.read(image.getYesterday());
    }

    private static void note(Map<String, ByteString> tallies, Tally more) {
        RunningTally sum = new RunningTally();
        add(tallies, more.getName(), sum);
        sum.add(more);
        tallies.put(more.getName().intern(), sum.tally().build().toByteString());
    }

    private static void add(Map<String, ByteString> tallies, String name, RunningTally sum) {
        try {
            sum.add(Tally.parseFrom(tallies.getOrDefault(name, ByteString.EMPTY)));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the tally of " + name + " is damaged", e);
        }
    }
}
