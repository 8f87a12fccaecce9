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
    /** When it has sent anything. */
    public final List<Long> transmittedUs = new ArrayList<>();

    private final VirtualClock clock;
    private final RandomGenerator random;
    private final SimulatedBroker broker;
    private final String base;
    private final ArrayDeque<Integer> queued = new ArrayDeque<>();
    private final List<String> messages = new ArrayList<>();
    private int messagesOut;
    private List<Loop.Timer> travel = List.of();
    private int travellingTo;
    private int position;
    private int temperature = 20;
    private int keptPosition;
    private int keptTemperature;
    private boolean isAsked;
    private boolean hasDefaults;
    private long frames;
    private long heardWallUs;
    private int deaths;
    private int stops;
    private int cuts;
    private double lostShare;

    /** A value, and when it was sent. */
    public record Event(long atUs, int value) {}

    /** A bridge, and the shape of its messages. */
    public enum Style {
        /** Zigbee2MQTT as the manual has it. A message has only what its frame had, and the position goes only at a change or on request. */
        ZIGBEE,
        /** Zigbee2MQTT with its defaults. Each message has the whole state, with the last command in it. */
        ZIGBEE_AS_SHIPPED,
        /** ChirpStack. Each uplink has every field, a counter and a time. */
        LORAWAN;

        public boolean isZigbee() {
            return this != LORAWAN;
        }
    }

    /**
     * How a valve and its bridge behave.
     *
     * @param sleeps whether it takes only one command after each of its regular reports
     * @param travelUs how long it takes to reach a position; it reports on the way too
     */
    public record Habits(Style style, boolean retains, boolean sleeps, long periodUs, long travelUs) {}

    public SimulatedValve(
            VirtualClock clock, RandomGenerator random, SimulatedBroker broker, String base, Habits habits) {
        this.clock = clock;
        this.random = random;
        this.broker = broker;
        this.base = base;
        this.habits = habits;
        connect();
        configure(habits.style == Style.ZIGBEE_AS_SHIPPED);
        clock.after(1 + random.nextLong(habits.periodUs), this::wake);
    }

    public static String stateTopic(String base, Habits habits) {
        return base + (habits.style.isZigbee() ? "/valve" : "/event/up");
    }

    public static String commandTopic(String base, Habits habits) {
        return base + (habits.style.isZigbee() ? "/valve/set" : "/command/down");
    }

    /** Turns Zigbee2MQTT's cache and echo on or off, and publishes its settings. */
    public void configure(boolean withDefaults) {
        hasDefaults = withDefaults;
        if (habits.style.isZigbee()) {
            broker.publish(
                    base + "/bridge/info",
                    "{\"config\":{\"advanced\":{\"cache_state\":" + withDefaults
                            + "},\"devices\":{\"0x1\":{\"friendly_name\":\"valve\""
                            + (withDefaults ? "" : ",\"optimistic\":false") + "}}}}",
                    true);
        }
    }

    public int position() {
        return position;
    }

    public void setTemperature(int degrees) {
        temperature = degrees;
    }

    /** By its motor, or by hand. */
    public void moveTo(int to) {
        boolean moves = to != position;
        position = to;
        if (moves || !habits.style.isZigbee()) {
            transmit(true, false);
        }
    }

    /** It hears and sends nothing, while its bridge goes on. */
    public void die(boolean begins) {
        deaths += begins ? 1 : -1;
    }

    /** After a power cut, in which it has gone to this position, it counts its frames from the start. */
    public void joinAgainAt(int to) {
        frames = 0;
        position = to;
        transmit(true, true);
    }

    public void loseCommands(double share) {
        lostShare = share;
    }

    /** The bridge loses its queue, and hears nothing meanwhile. If it has a cache, it publishes that as it starts. */
    public void stopBridge(boolean begins) {
        stops += begins ? 1 : -1;
        queued.clear();
        connect();
        if (stops == 0 && cuts == 0) {
            configure(hasDefaults);
            repeatCache();
        }
    }

    /** The bridge keeps its messages until its line to the broker is back. */
    public void cutLine(boolean begins) {
        cuts += begins ? 1 : -1;
        connect();
    }

    /** As after a break that lost the broker's acknowledgements. */
    public void resend(int last) {
        messages.subList(Math.max(0, messagesOut - last), messagesOut).forEach(this::publishVerbatim);
    }

    public void publishVerbatim(String payload) {
        broker.publish(stateTopic(base, habits), payload, habits.retains);
    }

    private void connect() {
        boolean isOnline = stops == 0 && cuts == 0;
        String questions = stateTopic(base, habits) + "/get";
        if (isOnline) {
            broker.serve(commandTopic(base, habits), this::commanded);
            broker.serve(questions, this::asked);
        } else {
            broker.stopServing(commandTopic(base, habits));
            broker.stopServing(questions);
        }
        if (habits.style.isZigbee()) {
            broker.publish(base + "/bridge/state", "{\"state\":\"" + (isOnline ? "online" : "offline") + "\"}", true);
        }
        flush();
    }

    private void commanded(String payload) {
        Matcher command = COMMAND.matcher(payload);
        if (!command.matches()) {
            throw new IllegalStateException("a valve was sent " + payload);
        }
        int value = Integer.parseInt(command.group(habits.style.isZigbee() ? 1 : 2));
        commands.add(new Event(clock.nowUs(), value));
        if (hasDefaults) {
            keptPosition = value;
            repeatCache();
        }
        if (habits.sleeps) {
            queued.add(value);
        } else {
            deliver(value);
        }
    }

    private void asked(String payload) {
        if (!habits.style.isZigbee() || !payload.equals("{\"position\":\"\"}")) {
            throw new IllegalStateException("a valve was asked " + payload);
        }
        if (habits.sleeps) {
            isAsked = true;
        } else if (hears()) {
            transmit(true, false);
        }
    }

    private boolean hears() {
        return deaths == 0 && random.nextDouble() >= lostShare;
    }

    private void deliver(int target) {
        if (!hears()) {
            return;
        }
        if (habits.style.isZigbee()) {
            transmit(false, false);
        }
        if (travel.isEmpty() || target != travellingTo) {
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
        transmit(false, true);
        if (deaths == 0 && !queued.isEmpty()) {
            deliver(queued.remove());
        }
        if (isAsked && hears()) {
            transmit(true, false);
        }
        isAsked = false;
    }

    private void transmit(boolean withPosition, boolean withTemperature) {
        if (deaths > 0 || stops > 0) {
            return;
        }
        frames++;
        heardWallUs = clock.wallUs();
        transmittedUs.add(clock.nowUs());
        List<String> fields = new ArrayList<>();
        if (withPosition || !habits.style.isZigbee()) {
            keptPosition = position;
            positions.add(new Event(clock.nowUs(), position));
            fields.add("\"position\":" + position);
        }
        if (withTemperature || !habits.style.isZigbee()) {
            keptTemperature = temperature;
            temperatures.add(new Event(clock.nowUs(), temperature));
            fields.add("\"temperature\":" + temperature);
        }
        if (hasDefaults) {
            repeatCache();
        } else {
            publish(fields);
        }
    }

    private void repeatCache() {
        if (hasDefaults && frames > 0) {
            publish(List.of("\"position\":" + keptPosition, "\"temperature\":" + keptTemperature));
        }
    }

    private void publish(List<String> fields) {
        String time = "\"" + Instant.ofEpochMilli(heardWallUs / 1_000) + "\"";
        String values = String.join(",", fields);
        messages.add(
                habits.style.isZigbee()
                        ? "{\"last_seen\":" + time + (fields.isEmpty() ? "" : ",") + values + "}"
                        : "{\"time\":" + time + ",\"fCnt\":" + frames + ",\"object\":{" + values + "}}");
        flush();
    }

    private void flush() {
        while (cuts == 0 && stops == 0 && messagesOut < messages.size()) {
            publishVerbatim(messages.get(messagesOut++));
        }
    }
}
