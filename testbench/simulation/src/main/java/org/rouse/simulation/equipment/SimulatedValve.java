package org.rouse.simulation.equipment;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;

/** A bought wireless valve with a thermometer, and the bridge that puts it on MQTT. Like the real ones, neither checks a range. */
public final class SimulatedValve {
    private static final Pattern COMMAND =
            Pattern.compile("\\{\"position\":(-?[0-9]+)}|\\{\"fPort\":2,\"object\":\\{\"set\":(-?[0-9]+)}}");

    public final Habits habits;
    /** What reached the bridge. */
    public final List<Event> commands = new ArrayList<>();
    /** The positions and the temperatures that the device itself has sent. */
    public final List<Event> positions = new ArrayList<>();

    public final List<Event> temperatures = new ArrayList<>();

    private final VirtualClock clock;
    private final RandomGenerator random;
    private final SimulatedBroker broker;
    private final String base;
    private final ArrayDeque<Integer> queued = new ArrayDeque<>();
    private List<Loop.Timer> travel = List.of();
    private int travellingTo;
    private int position;
    private int temperature = 20;
    private int keptPosition;
    private int keptTemperature;
    private long frames;
    private long heardWallUs;
    private int deaths;
    private double lostShare;

    /** A value, and when it was sent. */
    public record Event(long atUs, int value) {}

    /** The shape of a bridge's messages. */
    public enum Style {
        /** Flat fields, a time for a stamp, and its settings on {@code bridge/info}. */
        ZIGBEE,
        /** Nested fields, and a counter of frames. */
        LORAWAN
    }

    /** What a bridge publishes when it is given a command. */
    public enum Echo {
        NONE,
        /** The value alone, once. */
        BARE,
        /** The whole state with the value, which then stays in it until the device sends its position. */
        KEPT
    }

    /**
     * How a valve and its bridge behave.
     *
     * @param sleeps whether it takes only one command after each of its regular reports
     * @param travelUs how long it takes to reach a position; it reports on the way too
     */
    public record Habits(Style style, Echo echo, boolean retains, boolean sleeps, long periodUs, long travelUs) {}

    public SimulatedValve(
            VirtualClock clock, RandomGenerator random, SimulatedBroker broker, String base, Habits habits) {
        this.clock = clock;
        this.random = random;
        this.broker = broker;
        this.base = base;
        this.habits = habits;
        broker.serve(commandTopic(base, habits), this::commanded);
        if (habits.style == Style.ZIGBEE) {
            announce(habits.echo != Echo.NONE);
        }
        clock.after(1 + random.nextLong(habits.periodUs), this::wake);
    }

    public static String stateTopic(String base) {
        return base + "/valve";
    }

    public static String commandTopic(String base, Habits habits) {
        return stateTopic(base) + (habits.style == Style.ZIGBEE ? "/set" : "/down");
    }

    /** Publishes the bridge's settings, as Zigbee2MQTT does. */
    public void announce(boolean optimistic) {
        broker.publish(
                base + "/bridge/info",
                "{\"config\":{\"devices\":{\"0x1\":{\"friendly_name\":\"valve\""
                        + (optimistic ? "" : ",\"optimistic\":false") + "}}}}",
                true);
    }

    public int position() {
        return position;
    }

    public void setTemperature(int degrees) {
        temperature = degrees;
    }

    /** By its motor, or by hand. */
    public void moveTo(int to) {
        position = to;
        transmit(true);
    }

    /** It hears and sends nothing, while its bridge goes on. */
    public void die(boolean begins) {
        deaths += begins ? 1 : -1;
    }

    /** After a power cut, in which it has gone to this position, it counts its frames from the start. */
    public void joinAgainAt(int to) {
        frames = 0;
        moveTo(to);
    }

    public void loseCommands(double share) {
        lostShare = share;
    }

    /** The bridge loses its queue, and publishes the state that it had stored. */
    public void restartBridge() {
        queued.clear();
        repeatState();
    }

    public void repeatState() {
        if (frames > 0) {
            publish("\"position\":" + keptPosition + ",\"temperature\":" + keptTemperature);
        }
    }

    public void publishVerbatim(String payload) {
        broker.publish(stateTopic(base), payload, habits.retains);
    }

    private void commanded(String payload) {
        Matcher command = COMMAND.matcher(payload);
        if (!command.matches()) {
            throw new IllegalStateException("a valve was sent " + payload);
        }
        int value = Integer.parseInt(command.group(habits.style == Style.ZIGBEE ? 1 : 2));
        commands.add(new Event(clock.nowUs(), value));
        if (habits.echo == Echo.KEPT) {
            keptPosition = value;
            repeatState();
        } else if (habits.echo == Echo.BARE) {
            publish("\"position\":" + value);
        }
        if (habits.sleeps) {
            queued.add(value);
        } else {
            deliver(value);
        }
    }

    private void deliver(int target) {
        if (deaths == 0 && random.nextDouble() >= lostShare) {
            if (!travel.isEmpty() && target == travellingTo) {
                return;
            }
            travel.forEach(Loop.Timer::cancel);
            travellingTo = target;
            travel = List.of(
                    clock.after(habits.travelUs / 2, () -> moveTo((position + target) / 2)),
                    clock.after(habits.travelUs, () -> {
                        travel = List.of();
                        moveTo(target);
                    }));
        }
    }

    private void wake() {
        clock.after(habits.periodUs, this::wake);
        transmit(habits.echo != Echo.KEPT);
        if (deaths == 0 && !queued.isEmpty()) {
            deliver(queued.remove());
        }
    }

    private void transmit(boolean withPosition) {
        if (deaths > 0) {
            return;
        }
        frames++;
        heardWallUs = clock.wallUs();
        keptTemperature = temperature;
        temperatures.add(new Event(clock.nowUs(), temperature));
        if (withPosition) {
            keptPosition = position;
            positions.add(new Event(clock.nowUs(), position));
        }
        repeatState();
    }

    private void publish(String fields) {
        publishVerbatim(
                habits.style == Style.ZIGBEE
                        ? "{" + fields + ",\"last_seen\":\"" + Instant.ofEpochMilli(heardWallUs / 1_000) + "\"}"
                        : "{\"fCnt\":" + frames + ",\"object\":{" + fields + "}}");
    }
}
