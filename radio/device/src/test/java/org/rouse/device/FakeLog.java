package org.rouse.device;

import java.util.ArrayList;
import java.util.List;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;

/** The debug port's lines as text, such as "act 7 100". */
final class FakeLog implements DeviceLog {
    final List<String> lines = new ArrayList<>();
    long unavoidableUs;

    private long lastStamp;
    private boolean seenBefore;

    List<String> starting(String... words) {
        return lines.stream()
                .filter(line -> List.of(words).contains(line.substring(0, line.indexOf(' '))))
                .toList();
    }

    private void add(String line) {
        if (!seenBefore) {
            lines.add(line);
        }
    }

    @Override
    public void batch(long stamp, boolean again) {
        seenBefore = again && stamp == lastStamp;
        lastStamp = stamp;
    }

    @Override
    public void unavoidable(long us) {
        unavoidableUs += us;
    }

    @Override
    public void numbered(Reading reading, long id) {}

    @Override
    public void publish(int point, Value value, long id) {
        add("publish " + value);
    }

    @Override
    public void expire(int point, Value value, long id) {
        add("expire " + value);
    }

    @Override
    public void lock(long number) {
        add("lock " + number);
    }

    @Override
    public void ready(long number) {
        add("ready " + number);
    }

    @Override
    public void unlock(long number) {
        add("unlock " + number);
    }

    @Override
    public void act(long number, int point, Value value, long id) {
        add("act " + number + " " + value);
    }

    @Override
    public void base(long number, int point, Value value, long id) {
        add("base " + number + " " + value);
    }

    @Override
    public void hold(long number, int point, Value value, long id) {
        add("hold " + number + " " + value);
    }

    @Override
    public void drop(long number, int point, Value value, long id) {
        add("drop " + number + " " + value);
    }

    @Override
    public void release(long number, int point, long id) {
        add("release " + number);
    }

    @Override
    public void lapse(int point, Value value, long id) {
        add("lapse " + value);
    }

    @Override
    public void add(long number, int point, Value value, long id) {
        add("add " + number + " " + value);
    }

    @Override
    public void take(long number, int point, Value value, long id) {
        add("take " + number + " " + value);
    }

    @Override
    public void restore(long floor, List<Downlink.Held> tuples) {
        add("restore " + floor + " " + tuples.stream().map(Downlink.Held::value).toList());
    }
}
