package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rouse.device.flash.FlashImage;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;
import org.rouse.wire.Brief;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Cover;
import org.rouse.wire.DeviceLife;
import org.rouse.wire.Downlink;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Hints;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Op;
import org.rouse.wire.ShortUplink;
import org.rouse.wire.Uplink;

/** One device with a point of each role, and a gateway that a test speaks for. It fails if a nonce is used twice. */
final class Rig {
    static final int ME = 7;
    static final int PPM = 0;
    static final int DAMPER = 1;
    static final int BADGE = 2;
    static final int COUNT = 3;
    static final int NOTE = 4;
    static final CellSecret SECRET = new CellSecret(new byte[16]);
    static final List<Downlink.Held> FIRST_TUPLES = List.of(
            new Downlink.Held(DAMPER, DeviceTupleIds.initial(DAMPER), Value.of(20)),
            new Downlink.Held(COUNT, DeviceTupleIds.initial(COUNT), Value.of(0)));

    private static final List<DevicePoint> POINTS = List.of(
            new DevicePoint("ppm", DevicePoint.Role.SENSOR, DevicePoint.Type.NUMBER, null, null, null, 0),
            new DevicePoint(
                    "position",
                    DevicePoint.Role.ACTUATOR,
                    DevicePoint.Type.NUMBER,
                    BigDecimal.ZERO,
                    BigDecimal.valueOf(100),
                    Value.of(20),
                    0),
            new DevicePoint("badge", DevicePoint.Role.EVENT, DevicePoint.Type.NUMBER, null, null, null, 60_000),
            new DevicePoint("count", DevicePoint.Role.SLOT, DevicePoint.Type.NUMBER, null, null, Value.of(0), 0),
            new DevicePoint("note", DevicePoint.Role.SLOT, DevicePoint.Type.STRING, null, null, null, 0));

    final FakeBoard board;
    final List<Uplink> heard = new ArrayList<>();
    final Set<Long> counters = new HashSet<>();
    GatewayLink link = new GatewayLink(SECRET, 0);
    int epoch = 1;
    int incarnation;
    int frames;
    long lowestCount = Long.MAX_VALUE;
    long newestCount;
    long newestCountUs;

    /** Of its last frame. */
    int mark;

    private DeviceLife life = DeviceLife.UNKNOWN;
    private long newestSample;
    private long newestNumber;

    Rig() {
        this(false);
    }

    Rig(boolean damperIsMomentary) {
        List<DevicePoint> points = new ArrayList<>(POINTS);
        if (damperIsMomentary) {
            points.set(
                    DAMPER,
                    new DevicePoint(
                            "position",
                            DevicePoint.Role.ACTUATOR,
                            DevicePoint.Type.NUMBER,
                            null,
                            null,
                            Value.of(20),
                            0,
                            null,
                            false,
                            true));
        }
        board = new FakeBoard(new Provisioning("lab/all", 99, points, 10_000_000, true, 6, SECRET.keysOf(99)));
        board.outputs.put(DAMPER, Value.of(20));
        board.air = frame -> {
            GatewayLink.Received received =
                    link.open(frame, new RightGuess(), life).orElseThrow();
            mark = received.mark();
            assertThat(received.incarnation() == 0 || counters.add(frame.counter()))
                    .as("a fresh nonce")
                    .isTrue();
            heard.addAll(received.items());
            for (Uplink item : received.items()) {
                newestSample = item instanceof Uplink.Sample sample ? sample.number() : newestSample;
                newestNumber = item instanceof Uplink.Vote vote ? vote.number() : newestNumber;
            }
            newestCount = received.count();
            lowestCount = Math.min(lowestCount, newestCount);
            newestCountUs = board.nowUs;
            frames++;
        };
    }

    static Rig joined() {
        Rig rig = new Rig();
        rig.join(1, FIRST_TUPLES);
        rig.logAll();
        rig.forgetHistory();
        return rig;
    }

    /** The flash is that of a rig in its first incarnation. */
    static Rig bootedOn(byte[] flash) {
        Rig rig = new Rig();
        System.arraycopy(flash, 0, rig.board.flash, 0, flash.length);
        rig.incarnation = 1;
        rig.forgetHistory();
        rig.board.cutPower();
        return rig;
    }

    static Op put(int point, long value) {
        return new Op.Put(point, Value.of(value));
    }

    static Op[] countUp(long from) {
        return new Op[] {new Op.Get(COUNT, Value.of(from)), put(COUNT, from + 1)};
    }

    static Op highPpm() {
        return new Op.Rd(PPM, new Condition.Compare(Relation.GREATER, Value.of(1000)));
    }

    static Downlink prepare(long number, long floor, Op... ops) {
        return new Downlink.Prepare(ME, number, floor, 0, List.of(ops), Hints.PLAIN);
    }

    static Downlink commit(long number) {
        return new Downlink.Commit(ME, number, Downlink.Ack.NOW, null);
    }

    /** For one hop, with three asks 100 ms apart. */
    static Downlink brief(boolean offers, boolean answersCalls) {
        return new Downlink.Briefing(
                ME,
                OfferClock.at(0),
                new Brief(1, offers, answersCalls, false, 1, 1, 3, 0, 0, 3, 26, 14, 4, 60, 100, 100, 10, 1_500, false));
    }

    static Downlink release(long number) {
        return new Downlink.Release(ME, number);
    }

    /** Gives the welcome that it sent. */
    Downlink join(long floor, List<Downlink.Held> tuples) {
        board.runMs(2500);
        long nonce = last(Uplink.Join.class).nonce();
        tell(new Downlink.Challenge(ME, nonce, 77));
        assertThat(last(Uplink.Join.class).token()).isEqualTo(77);
        Downlink welcome = new Downlink.Welcome(ME, nonce, ++incarnation, floor, List.of(3), tuples);
        life = new DeviceLife(incarnation, nonce, true);
        Fragments.split(welcome).forEach(this::tell);
        board.runMs(150);
        return welcome;
    }

    void logAll() {
        tell(new Downlink.Logged(ME, incarnation, last(Uplink.Sample.class).number()));
    }

    void forgetHistory() {
        heard.clear();
        frames = 0;
        board.log.lines.clear();
        board.writeSizes.clear();
    }

    Frame seal(Downlink... items) {
        DownlinkPacker packer = new DownlinkPacker();
        for (Downlink item : items) {
            assertThat(packer.add(item)).as("room for %s", item).isTrue();
        }
        return link.seal(epoch, packer, address -> 99 + address - ME, any -> mark);
    }

    /** Sends one frame, whether or not the device listens, and waits 20 ms. */
    void tell(Downlink... items) {
        deliver(seal(items));
    }

    void deliver(Frame frame) {
        board.firmware().received(frame);
        board.runMs(20);
    }

    Uplink.Answer ask(Downlink prepare) {
        heard.clear();
        tell(prepare);
        long number = ((Downlink.Prepare) prepare).number();
        return all(Uplink.Vote.class).stream()
                .filter(vote -> vote.number() == number)
                .findFirst()
                .orElseThrow()
                .answer();
    }

    void sense(int point, long value) {
        board.sample(point, Value.of(value));
        board.runMs(20);
    }

    <T> List<T> all(Class<T> kind) {
        return heard.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** Whether a frame has said that this part is applied. */
    static boolean acknowledges(Uplink item, long number) {
        return item.equals(new Uplink.Applied(number))
                || (item instanceof Uplink.Over over && over.through() >= number);
    }

    <T> T last(Class<T> kind) {
        List<T> all = all(kind);
        return all.get(all.size() - 1);
    }

    /** The tuples in flash. */
    List<String> bag() {
        return FlashImage.of(board.provisioning(), board.flash).memory().bag().entries().stream()
                .map(entry -> entry.tuple().get(0).toString().replace("\"", "") + "="
                        + entry.tuple().get(1))
                .toList();
    }

    private final class RightGuess implements ShortUplink.Guess {
        @Override
        public long nextNumber() {
            return newestNumber + 1;
        }

        @Override
        public long newestSample() {
            return newestSample;
        }

        @Override
        public int clock() {
            return OfferClock.at(board.nowUs);
        }

        @Override
        public Cover cover(int point) {
            return new Cover.Range(point, BigDecimal.ZERO, BigDecimal.valueOf(100));
        }
    }
}
