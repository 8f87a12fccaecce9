package org.rouse.mqttdevices;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.MqttExtraSpec;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port;
import org.rouse.proxy.ReportQueue;
import org.rouse.site.MqttBridge;
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One device over MQTT. A reading asks it nothing: it gives the last reports, or no answer if those are too old or the broker is away. */
final class MqttPort implements Port {
    private static final Logger LOG = LoggerFactory.getLogger(MqttPort.class);
    private static final long BROKER_TIMEOUT_US = 1_000_000;
    private static final long COMPLAIN_EVERY_US = 60_000_000;
    private static final String WRONG_TIME = "it was held up, or the clock of the bridge or of this gateway is wrong";
    private static final String UNTIMED =
            "a counter tells no report's age; name the field that has the time of the report as its mqtt_stamp,"
                    + " or write none there if its bridge never holds a message up or repeats one";

    private final String name;
    private final MqttSpec spec;
    private final List<MappedField> fields;
    private final BrokerLink link;
    private final MqttBridge kind;
    private final ZigbeeBridges zigbee;
    private final Loop loop;
    private final DeviceReports reports;
    private final Runnable unfollow;
    private final PublishedCommands sent = new PublishedCommands();
    private final Map<String, Long> complainedUs = new HashMap<>();
    private final ReportQueue queue = new ReportQueue();
    /** What each sensor will show once the queue has been taken. */
    private final Map<Integer, Value> queued = new HashMap<>();

    private IntConsumer listener = point -> {};
    private long heardOnConnection = -1;
    private long requests;
    private long answered;
    private boolean isUntimed;
    private boolean closed;

    MqttPort(
            DeviceSpec device,
            List<MappedField> fields,
            BrokerLink link,
            StateTopics topics,
            ZigbeeBridges zigbee,
            Loop loop) {
        name = device.getName();
        spec = device.getMqtt();
        this.fields = fields;
        this.link = link;
        this.zigbee = zigbee;
        this.loop = loop;
        reports = new DeviceReports(spec, fields, loop.nowUs());
        kind = MqttBridge.of(spec.getStateTopic(), spec.getStamp(), spec.getVerbatim());
        if (kind == MqttBridge.ZIGBEE2MQTT) {
            zigbee.watch(spec);
        }
        unfollow = topics.follow(spec.getStateTopic(), this::take);
    }

    @Override
    public List<List<Integer>> batches(Collection<Integer> points) {
        return List.of(List.copyOf(points));
    }

    @Override
    public void read(List<Integer> batch, Urgency urgency, Consumer<Reply> then) {
        long request = ++requests;
        loop.execute(() -> answer(request, then, readings(batch)));
    }

    @Override
    public void write(int point, Value value, Urgency urgency, long untilUs, Consumer<Reply> then) {
        long request = ++requests;
        Optional<Reply> unsent = loop.nowUs() > untilUs
                ? Optional.of(new NotSent())
                : link.outage().map(Unanswered::new);
        boolean isRepeat = sent.isAwaited(point, value);
        PublishedCommands.Way way = new PublishedCommands.Way(
                link.connection(), kind == MqttBridge.ZIGBEE2MQTT ? zigbee.announcements(spec.getStateTopic()) : 0);
        if (unsent.isPresent() || !sent.send(point, value, way, reports.count())) {
            loop.execute(() -> answer(request, then, unsent.orElse(new Accepted(true))));
            return;
        }
        if (!isRepeat) {
            reports.commanded(point, loop.nowUs());
        }
        Loop.Timer late = loop.after(BROKER_TIMEOUT_US, () -> answer(request, then, new Accepted(true)));
        link.publish(
                spec.getCommandTopic(),
                payload(fields.get(point), value),
                delivery -> loop.execute(() -> {
                    late.cancel();
                    answer(request, then, delivered(point, value, delivery));
                }));
    }

    private Reply delivered(int point, Value value, BrokerLink.Delivery delivery) {
        if (delivery instanceof BrokerLink.Passed) {
            askForAReport(fields.get(point));
            return new Accepted(true);
        }
        sent.lost(point, value);
        if (delivery instanceof BrokerLink.Denied denied) {
            return new Refused("the broker does not take it on " + spec.getCommandTopic() + ": " + denied.why());
        }
        complain(spec.getCommandTopic(), "has reached nobody", "its bridge is away, so it is repeated");
        return new Accepted(true);
    }

    /** A Zigbee device reports changes, so one that has the value already would not confirm it for hours. */
    private void askForAReport(MappedField field) {
        if (kind != MqttBridge.ZIGBEE2MQTT || closed) {
            return;
        }
        String topic = spec.getStateTopic() + "/get";
        JsonNode question = JsonFields.with(MissingNode.getInstance(), field.steps(), Value.of(""));
        link.publish(topic, question.toString().getBytes(UTF_8), delivery -> {
            if (delivery instanceof BrokerLink.Denied denied) {
                loop.execute(
                        () -> complain(
                                topic,
                                "is refused",
                                denied.why()
                                        + "; let the gateway publish there, or a command that moves nothing waits for the device's next report"));
            }
        });
    }

    @Override
    public void follow(IntConsumer changes) {
        listener = changes;
    }

    @Override
    public ReportQueue reports() {
        return queue;
    }

    @Override
    public void hurry(Urgency urgency) {}

    @Override
    public long timeoutUs() {
        return BROKER_TIMEOUT_US;
    }

    @Override
    public void close() {
        closed = true;
        unfollow.run();
    }

    private void answer(long request, Consumer<Reply> then, Reply reply) {
        if (!closed && request > answered) {
            answered = request;
            then.accept(reply);
        }
    }

    private Reply readings(List<Integer> batch) {
        Optional<String> outage = link.outage();
        if (outage.isEmpty() && isUntimed && !reports.isHeard(loop.nowUs())) {
            return new Refused(UNTIMED);
        }
        if (outage.isPresent() || !reports.isHeard(loop.nowUs())) {
            return new Unanswered(outage.orElseGet(() -> "it has not reported on " + spec.getStateTopic()
                    + (reports.count() == 0 ? " yet" : " within its mqtt_max_age_s, by this gateway's clock")));
        }
        Map<Integer, Value> byPoint = new HashMap<>();
        BridgeHabits bridge = habits();
        for (int point : batch) {
            MappedField field = fields.get(point);
            Optional<String> objection = field.isActuator() ? bridge.objectionTo(field) : Optional.empty();
            if (objection.isPresent()) {
                return new Refused(objection.get());
            }
            reports.reading(point, loop.nowUs())
                    .or(() -> field.isActuator() ? Optional.empty() : Optional.of(field.noReading()))
                    .ifPresent(value -> byPoint.put(point, value));
        }
        queued.entrySet()
                .removeIf(each -> !each.getValue().equals(byPoint.getOrDefault(each.getKey(), each.getValue())));
        return new Readings(byPoint);
    }

    private byte[] payload(MappedField field, Value value) {
        if (!field.rating().takes(value)) {
            throw new IllegalStateException(name + " was to be sent " + value + ", which "
                    + field.rating().name() + " does not take");
        }
        JsonNode command = MissingNode.getInstance();
        for (MqttExtraSpec extra : spec.getExtrasList()) {
            command = JsonFields.with(command, JsonFields.steps(extra.getPath()), Protos.value(extra.getValue()));
        }
        return JsonFields.with(command, JsonFields.steps(field.spec().getCommandPath()), field.written(value))
                .toString()
                .getBytes(UTF_8);
    }

    private void take(TopicInbox.Message message, long atUs) {
        // A break of the connection has made its gap already, as a silence.
        if (message.followsGap() && link.connection() == heardOnConnection) {
            queue.lose();
        }
        heardOnConnection = link.connection();
        String topic = spec.getStateTopic();
        try {
            BridgeHabits bridge = habits();
            DeviceReports.Verdict verdict = reports.take(message, atUs, loop.nowUs(), loop.wallUs(), bridge);
            switch (verdict.kind()) {
                case REPORT -> passOn(verdict);
                case PARTLY_CACHED -> {
                    passOn(verdict);
                    complain(
                            topic,
                            "counts only for the fields that have changed",
                            bridge.cache().orElseThrow());
                }
                case BEFORE_A_COMMAND -> {
                    passOn(verdict);
                    complain(topic, "is too old to say where an actuator stands", WRONG_TIME);
                }
                case OUT_OF_ORDER -> complain(topic, "is out of order, and does not count", WRONG_TIME);
                case UNTIMED -> {
                    isUntimed = true;
                    complain(topic, "has no time, and does not count", UNTIMED);
                }
                case UNSTAMPED ->
                    complain(
                            topic,
                            "is no report",
                            "it has no " + spec.getStamp() + ", which is the device's mqtt_stamp");
                case REPEAT -> {}
            }
        } catch (BadPayloadException bad) {
            complain(topic, "is ignored", String.valueOf(bad.getMessage()));
        }
    }

    private BridgeHabits habits() {
        return switch (kind) {
            case VERBATIM -> BridgeHabits.VERBATIM;
            case ZIGBEE2MQTT -> zigbee.habits(spec.getStateTopic());
            case UNKNOWN -> BridgeHabits.UNKNOWN;
        };
    }

    private void passOn(DeviceReports.Verdict report) {
        isUntimed = false;
        Map<Integer, Value> changes = new TreeMap<>();
        report.believed().forEach((point, value) -> {
            if (fields.get(point).isActuator()) {
                sent.reported(point, fields.get(point), value);
            } else if (!value.equals(queued.put(point, value))) {
                changes.put(point, value);
            }
        });
        queue.add(changes, report.stamp());
        IntStream.range(0, fields.size()).forEach(listener);
    }

    private void complain(String topic, String verdict, String why) {
        Long lastUs = complainedUs.get(verdict);
        if (lastUs == null || loop.nowUs() - lastUs >= COMPLAIN_EVERY_US) {
            complainedUs.put(verdict, loop.nowUs());
            LOG.warn("{}: a message on {} {}: {}", name, topic, verdict, why);
        }
    }
}
