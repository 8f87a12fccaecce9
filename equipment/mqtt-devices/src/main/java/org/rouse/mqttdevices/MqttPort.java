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
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One device over MQTT. A reading asks it nothing: it gives the last reports, or no answer if those are too old or the broker is away. */
final class MqttPort implements Port {
    private static final Logger LOG = LoggerFactory.getLogger(MqttPort.class);
    private static final long BROKER_TIMEOUT_US = 1_000_000;
    private static final long COMPLAIN_EVERY_US = 60_000_000;
    private static final String CACHES =
            "Zigbee2MQTT repeats old values as if they were new; set cache_state: false under advanced there";

    private final String name;
    private final MqttSpec spec;
    private final List<MappedField> fields;
    private final BrokerLink link;
    private final ZigbeeSettings zigbee;
    private final Loop loop;
    private final DeviceReports reports;
    private final Runnable unfollow;
    private final Map<Integer, Sent> sent = new HashMap<>();
    private final Map<String, Long> complainedUs = new HashMap<>();
    private final ReportQueue queue = new ReportQueue();
    /** What each sensor will show once the queue has been taken. */
    private final Map<Integer, Value> queued = new HashMap<>();

    private IntConsumer listener = point -> {};
    private long heardOnConnection = -1;
    private long requests;
    private long answered;
    private boolean closed;

    /** A command, with how many reports there had been before it. */
    private record Sent(Value value, long reports, long connection) {}

    MqttPort(
            DeviceSpec device,
            List<MappedField> fields,
            BrokerLink link,
            StateTopics topics,
            ZigbeeSettings zigbee,
            Loop loop) {
        name = device.getName();
        spec = device.getMqtt();
        this.fields = fields;
        this.link = link;
        this.zigbee = zigbee;
        this.loop = loop;
        reports = new DeviceReports(spec, fields);
        zigbee.watch(spec);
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

    /**
     * A bridge queues commands for a sleeping device, which may take one at each wake. So a command goes out again only after a report
     * or a break of the connection, and its repeats never pile up before the next.
     */
    @Override
    public void write(int point, Value value, Urgency urgency, long untilUs, Consumer<Reply> then) {
        long request = ++requests;
        Sent command = new Sent(value, reports.count(), link.connection());
        Optional<Reply> unsent = loop.nowUs() > untilUs
                ? Optional.of(new NotSent())
                : link.outage().map(Unanswered::new);
        if (unsent.isPresent() || command.equals(sent.put(point, command))) {
            loop.execute(() -> answer(request, then, unsent.orElse(new Accepted(true))));
            return;
        }
        reports.forget(point);
        Loop.Timer late = loop.after(BROKER_TIMEOUT_US, () -> answer(request, then, new Accepted(true)));
        link.publish(
                spec.getCommandTopic(),
                payload(fields.get(point), value),
                refusal -> loop.execute(() -> {
                    late.cancel();
                    if (refusal.isPresent()) {
                        sent.remove(point, command);
                    }
                    answer(
                            request,
                            then,
                            refusal.<Reply>map(why -> new Refused(
                                            "the broker does not take it on " + spec.getCommandTopic() + ": " + why))
                                    .orElse(new Accepted(true)));
                }));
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
        if (outage.isPresent() || !reports.isHeard(loop.nowUs())) {
            return new Unanswered(outage.orElseGet(() -> "it has not reported on " + spec.getStateTopic()
                    + (reports.count() == 0 ? " yet" : " within its mqtt_max_age_s, by this gateway's clock")));
        }
        Map<Integer, Value> byPoint = new HashMap<>();
        Map<Integer, Value> mayBeEchoes = new HashMap<>();
        ZigbeeSettings.Stated bridge = zigbee.of(spec.getStateTopic());
        for (int point : batch) {
            MappedField field = fields.get(point);
            if (field.isActuator() && bridge.echoes()) {
                return new Refused(
                        "Zigbee2MQTT publishes its commands as if they were its state; give it the option optimistic: false there");
            }
            if (field.isActuator() && bridge.caches()) {
                return new Refused(CACHES);
            }
            reports.possibleEcho(point, loop.nowUs()).ifPresent(value -> mayBeEchoes.put(point, value));
            reports.reading(point, loop.nowUs())
                    .or(() -> field.isActuator() ? Optional.empty() : Optional.of(field.noReading()))
                    .ifPresent(value -> byPoint.put(point, value));
        }
        queued.entrySet()
                .removeIf(each -> !each.getValue().equals(byPoint.getOrDefault(each.getKey(), each.getValue())));
        return new Readings(byPoint, Map.of(), mayBeEchoes);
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
        try {
            switch (reports.take(message, atUs, loop.nowUs(), loop.wallUs(), zigbee.of(spec.getStateTopic()))) {
                case REPORT -> passOn();
                case PARTLY_CACHED -> {
                    passOn();
                    complain("counts only for the fields that have changed", CACHES);
                }
                case KEPT_ECHO ->
                    complain(
                            "is the bridge's echo of a command",
                            "the bridge keeps that value, so no report of it will confirm a command; turn its echo off, and restart this gateway");
                case FIRST ->
                    complain(
                            "does not count",
                            "nothing shows that its " + spec.getStamp() + " is new, so Rouse waits for the next");
                case UNSTAMPED ->
                    complain("is no report", "it has no " + spec.getStamp() + ", which is the device's mqtt_stamp");
                case REPEAT -> {}
            }
        } catch (BadPayloadException bad) {
            complain("is ignored", String.valueOf(bad.getMessage()));
        }
    }

    private void passOn() {
        Map<Integer, Value> changes = new TreeMap<>(reports.lastBelieved());
        changes.entrySet()
                .removeIf(each -> fields.get(each.getKey()).isActuator()
                        || each.getValue().equals(queued.get(each.getKey())));
        queued.putAll(changes);
        queue.add(changes, reports.lastStamp(loop.nowUs(), loop.wallUs()));
        IntStream.range(0, fields.size()).forEach(listener);
    }

    private void complain(String verdict, String why) {
        Long lastUs = complainedUs.get(verdict);
        if (lastUs == null || loop.nowUs() - lastUs >= COMPLAIN_EVERY_US) {
            complainedUs.put(verdict, loop.nowUs());
            LOG.warn("{}: a message on {} {}: {}", name, spec.getStateTopic(), verdict, why);
        }
    }
}
