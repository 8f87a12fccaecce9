package org.rouse.simulation.equipment;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.rouse.platform.Loop;
import org.rouse.simulation.equipment.DrivePoint.Address;
import org.rouse.simulation.equipment.DrivePoint.Kind;
import org.rouse.simulation.equipment.DrivePoint.Table;

/** One Modbus unit: its points, how it answers a request, and what a power cut or a person at its panel does to it. */
public final class SimulatedDrive implements SimulatedEquipment {
    private static final int ILLEGAL_FUNCTION = 0x01;
    private static final int ILLEGAL_ADDRESS = 0x02;
    private static final int ILLEGAL_VALUE = 0x03;
    private static final int FAILURE = 0x04;
    private static final int ACKNOWLEDGE = 0x05;
    private static final int BUSY = 0x06;
    private static final long WORKING_US = 150_000;
    private static final long FIRST_UPTIME_S = 40_000;

    /** Which of the functions that write a drive takes. */
    public enum Writes {
        ANY,
        SINGLE,
        MULTIPLE
    }

    /**
     * What a drive always does.
     *
     * @param acknowledges whether it answers a write with exception 05, is busy for a moment, and only then shows the value
     * @param busyShare of the requests, how many get exception 06; never two in a row
     */
    public record Habits(Writes writes, boolean acknowledges, double busyShare, int largestRead, long answerUs) {
        public static final Habits SOUND = new Habits(Writes.ANY, false, 0, 125, 5_000);
    }

    /** What a drive does for a while. */
    public enum Ailment {
        /** Answers come seconds late. The request is carried out at once, or just before its answer. */
        LATE,
        /** Requests are carried out, and never answered. */
        MUTE,
        BUSY,
        REFUSES_WRITES,
        /** Writes are answered, and not carried out. */
        IGNORES_WRITES,
        /** Its requests get the answer of another unit on its line, under that unit's id. */
        CROSSED,
        /** It hears nothing, and keeps its outputs. */
        UNPLUGGED
    }

    /** Hears of all that happens to the outputs. */
    public interface Observer {
        /** A request has come, and has yet to be heard. */
        default void asked() {}

        default void written(String point, long sentUs, double written, double stands) {}

        /** By the panel or a restart. */
        default void changed(String point, double stands) {}

        /** A running gateway has been handed, in time, the value that the point had then. */
        default void shown(DrivePoint point, long readUs) {}
    }

    /** A response, and the points whose values it holds. */
    record Response(ByteBuffer pdu, List<DrivePoint> shows) {}

    private final Loop clock;
    private final RandomGenerator random;
    private final List<DrivePoint> points;
    private final Habits habits;
    private final Observer observer;
    private final Map<Address, DrivePoint> byRegister = new HashMap<>();
    private final Map<String, Double> values = new HashMap<>();
    private final Set<String> outputs = new HashSet<>();
    private final List<Ailment> ailments = new ArrayList<>();
    private int powerCuts;
    private int restarts;
    private double restartValue;
    private long bootUs;
    private long workingUntilUs;
    private boolean wasBusy;

    public SimulatedDrive(
            Loop clock, RandomGenerator random, List<DrivePoint> points, Habits habits, Observer observer) {
        this.clock = clock;
        this.random = random;
        this.points = List.copyOf(points);
        this.habits = habits;
        this.observer = observer;
        bootUs = clock.nowUs() - FIRST_UPTIME_S * 1_000_000;
        for (DrivePoint point : points) {
            values.put(point.name(), 0.0);
            if (point.kind() == Kind.OUTPUT) {
                outputs.add(point.name());
            }
            for (Address first : Arrays.asList(point.at(), point.shownAt())) {
                for (int word = 0; first != null && word < point.width(); word++) {
                    byRegister.put(new Address(first.table(), first.number() + word), point);
                }
            }
        }
    }

    @Override
    public double value(String point) {
        return requireNonNull(values.get(point), point);
    }

    /** Sets a sensor, the switch for local control, or an output as its panel does. */
    @Override
    public void set(String point, double value) {
        boolean isOutput = outputs.contains(point);
        if (requireNonNull(values.put(point, value), point) != value && isOutput) {
            observer.changed(point, value);
        }
    }

    @Override
    public void ail(Ailment ailment, boolean begins) {
        if (begins) {
            ailments.add(ailment);
        } else {
            ailments.remove(ailment);
        }
    }

    /** A drive forgets its outputs with its power, but for those that nobody could see it forget. */
    @Override
    public void cutPower(boolean begins) {
        powerCuts += begins ? 1 : -1;
        restarts++;
        bootUs = clock.nowUs();
        points.stream()
                .filter(point -> point.kind() == Kind.OUTPUT && point.shownAt() != null)
                .forEach(point -> set(point.name(), point.isBoolean() ? 0 : restartValue));
    }

    /** What its outputs of numbers have after a power cut. */
    public void restartAt(double value) {
        restartValue = value;
    }

    Observer observer() {
        return observer;
    }

    boolean has(Ailment ailment) {
        return ailments.contains(ailment);
    }

    boolean hears() {
        return powerCuts == 0 && !has(Ailment.UNPLUGGED);
    }

    long answerUs() {
        return habits.answerUs;
    }

    Response serve(ByteBuffer request, long sentUs) {
        int function = request.get(0);
        wasBusy = !wasBusy && random.nextDouble() < habits.busyShare;
        if (wasBusy || has(Ailment.BUSY) || clock.nowUs() < workingUntilUs) {
            return exception(function, BUSY);
        }
        return switch (function) {
            case 1, 2, 3, 4 -> read(function, request.getChar(1), request.getChar(3));
            case 5, 6, 15, 16 -> write(function, request, sentUs);
            default -> exception(function, ILLEGAL_FUNCTION);
        };
    }

    static Response exception(int function, int code) {
        return new Response(ByteBuffer.wrap(new byte[] {(byte) (function | 0x80), (byte) code}), List.of());
    }

    static ByteBuffer reading(int function, List<Integer> words) {
        boolean ofBits = function <= 2;
        int bytes = ofBits ? (words.size() + 7) / 8 : 2 * words.size();
        ByteBuffer pdu = ByteBuffer.allocate(2 + bytes).put(0, (byte) function).put(1, (byte) bytes);
        for (int index = 0; index < words.size(); index++) {
            if (ofBits) {
                pdu.put(2 + index / 8, (byte) (pdu.get(2 + index / 8) | (words.get(index) & 1) << (index % 8)));
            } else {
                pdu.putChar(2 + 2 * index, (char) (int) words.get(index));
            }
        }
        return pdu;
    }

    private Response read(int function, int first, int count) {
        Table table =
                List.of(Table.COIL, Table.DISCRETE, Table.HOLDING, Table.INPUT).get(function - 1);
        if (count < 1 || count > habits.largestRead) {
            return exception(function, ILLEGAL_VALUE);
        }
        List<Integer> words = new ArrayList<>();
        List<DrivePoint> shows = new ArrayList<>();
        for (int number = first; number < first + count; number++) {
            DrivePoint point = byRegister.get(new Address(table, number));
            if (point == null) {
                return exception(function, ILLEGAL_ADDRESS);
            }
            Address shownAt = point.shownAt();
            int word = shownAt == null || shownAt.table() != table ? -1 : number - shownAt.number();
            words.add(
                    word < 0 || word >= point.width()
                            ? 0
                            : point.coding().words(shown(point)).get(word));
            if (word == 0) {
                shows.add(point);
            }
        }
        return new Response(reading(function, words), shows);
    }

    private double shown(DrivePoint point) {
        return switch (point.kind()) {
            case UPTIME -> (double) Math.floorDiv(clock.nowUs() - bootUs, 1_000_000);
            case RESTARTS -> restarts;
            default -> value(point.name());
        };
    }

    private Response write(int function, ByteBuffer request, long sentUs) {
        boolean single = function < 15;
        if (habits.writes == (single ? Writes.MULTIPLE : Writes.SINGLE)) {
            return exception(function, ILLEGAL_FUNCTION);
        }
        Table table = function == 5 || function == 15 ? Table.COIL : Table.HOLDING;
        List<Integer> words = wordsOf(function, request);
        List<Runnable> work = new ArrayList<>();
        for (int done = 0; done < words.size(); ) {
            Address at = new Address(table, request.getChar(1) + done);
            DrivePoint point = byRegister.get(at);
            if (function == 6 && habits.writes == Writes.SINGLE && point != null && point.width() > 1) {
                List<Integer> whole = new ArrayList<>(point.coding().words(value(point.name())));
                whole.set(at.number() - point.at().number(), words.get(0));
                words = whole;
                at = point.at();
            }
            if (point == null
                    || point.kind() != Kind.OUTPUT
                    || !point.at().equals(at)
                    || done + point.width() > words.size()) {
                return exception(function, ILLEGAL_ADDRESS);
            }
            double written = point.coding().value(words.subList(done, done + point.width()));
            work.add(() -> take(point, sentUs, written));
            done += point.width();
        }
        if (has(Ailment.REFUSES_WRITES)) {
            return exception(function, FAILURE);
        }
        // Nobody could tell that a write-only point was ignored.
        if (has(Ailment.IGNORES_WRITES)
                && requireNonNull(byRegister.get(new Address(table, request.getChar(1))))
                                .shownAt()
                        != null) {
            return new Response(request.slice(0, 5), List.of());
        }
        work.forEach(Runnable::run);
        if (habits.acknowledges) {
            workingUntilUs = clock.nowUs() + WORKING_US;
            return exception(function, ACKNOWLEDGE);
        }
        return new Response(request.slice(0, 5), List.of());
    }

    private void take(DrivePoint point, long sentUs, double written) {
        values.put(point.name(), point.rounding().apply(written, point.coding()));
        observer.written(point.name(), sentUs, written, value(point.name()));
    }

    private static List<Integer> wordsOf(int function, ByteBuffer request) {
        int field = request.getChar(3);
        if (function < 15) {
            return List.of(function == 5 ? Math.min(1, field) : field);
        }
        List<Integer> words = new ArrayList<>();
        for (int index = 0; index < field; index++) {
            words.add(
                    function == 15 ? (request.get(6 + index / 8) >> (index % 8)) & 1 : request.getChar(6 + 2 * index));
        }
        return words;
    }
}
