package org.rouse.mqttdevices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.platform.VirtualClock;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;

/** The points are 0, an actuator at a.level[1], and the sensors 1, at t, and 2, at state. Payloads are written with single quotes. */
class MqttPortTest {
    private final VirtualClock clock = new VirtualClock(1_800_000_000_000_000L);
    private final Map<String, BrokerLink.Receiver> receivers = new HashMap<>();
    private final List<String> commands = new ArrayList<>();
    private long connections;
    private final MqttAdapter adapter = new MqttAdapter(new Link(), clock);
    private final Port port = adapter.connect(device("one"));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "offline",
                "[]",
                "7",
                "{'n':3,'t':5",
                "{'n':3,'t':5} x",
                "{'n':3,'t':5,'t':6}",
                "{'n':3,'t':'warm','state':'OFF'}",
                "{'n':3,'t':5,'state':true}",
                "{'n':3,'t':{}}",
                "{'n':3,'t':1e999999999}",
                "{'n':3,'t':1e99999999999}",
                "{'n':3,'t':NaN}",
                "{'n':'soon','t':5}",
                "{'n':1e999999999,'t':5}",
                "{'n':'+999999999-01-01T00:00Z','t':5}",
                "{'t':5}"
            })
    void aBadPayloadChangesNoReading(String payload) {
        publish("{'n':1}", "{'n':2,'t':21.50,'state':'ON'}", payload);

        assertThat(read()).isEqualTo("{1=21.5, 2=true}");
    }

    @Test
    void aPayloadThatIsTooLargeOrTooDeepChangesNoReading() {
        publish(
                "{'n':1}",
                "{'n':2,'t':1}",
                "{'n':3,'t':2,'x':'" + "x".repeat(70_000) + "'}",
                "{'x':" + "[".repeat(30_000));

        assertThat(read()).contains("1=1");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "'21.5', 21.5",
                "2e1, 20",
                "1e-999999999, 0",
                "0.12345678901234567800001, 0.123456789012345678",
                "null, \"NaN\""
            })
    void aNumberIsReadAsDecodersWriteIt(String written, String reading) {
        publish("{'n':1}", "{'n':2,'t':" + written + "}");

        assertThat(read()).contains("1=" + reading + ",");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "'2027-01-15T08:00:00Z', true",
                "'2027-01-15T09:00:00.5+01:00', true",
                "1800000000, true",
                "1800000000000, true",
                "'2027-01-15T07:59:00Z', false",
                "7, false"
            })
    void aFirstMessageCountsOnlyIfItsStampIsThePresentTime(String stamp, boolean counts) {
        publish("{'n':" + stamp + ",'t':1}");

        assertThat(read()).contains(counts ? "1=1" : "has not reported");
    }

    @Test
    void aRetainedMessageDoesNotCountEvenWithThePresentTime() {
        requireNonNull(receivers.get("one")).received("{\"n\":1800000000,\"t\":1}".getBytes(UTF_8), true, 0);

        assertThat(read()).contains("has not reported");
    }

    @Test
    void anEchoWithTheStampOfAReportThatABreakLostDoesNotCount() {
        publish("{'n':1}", "{'n':2,'t':1}");
        connections++;
        publish("{'n':3,'a':{'level':[0,9]}}");
        assertThat(read()).doesNotContain("0=");

        publish("{'n':4,'a':{'level':[0,9]}}");

        assertThat(read()).contains("0=9");
    }

    @Test
    void aCounterThatStartsAgainCountsFromItsSecondMessage() {
        publish("{'n':80}", "{'n':81,'t':1}", "{'n':0,'t':2}");
        assertThat(read()).contains("1=\"NaN\"");

        publish("{'n':1,'t':3}");

        assertThat(read()).contains("1=3");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 81})
    void aMessageThatMayBeNewEndsOnlyTheReadingsThatItContradicts(int stamp) {
        publish("{'n':80}", "{'n':81,'t':1,'state':'OFF'}", "{'n':" + stamp + ",'t':1,'state':'ON'}");

        assertThat(read()).contains("1=1").doesNotContain("2=false", "2=true");
    }

    @ParameterizedTest
    @CsvSource({"0, 10", "0, 80", "81, 80"})
    void aSecondMessageUnderOneStampEndsTheReadingThatItContradicts(int stamp, int level) {
        publish("{'n':80}", "{'n':81,'t':1,'a':{'level':[0,10]}}", "{'n':" + stamp + ",'t':1}");
        assertThat(read()).contains("1=1");

        publish("{'n':" + stamp + ",'t':2,'a':{'level':[0," + level + "]}}");

        assertThat(read()).contains("1=\"NaN\"");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aMessageFromABridgeWhoseClockWasSetBackEndsTheReadingThatItContradicts(int breaks) {
        publish("{'n':1800000000,'t':1,'state':'OFF'}");
        connections += breaks;
        publish("{'n':1799999400,'t':1,'state':'ON'}");
        assertThat(read()).contains("1=1").doesNotContain("2=false", "2=true");

        publish("{'n':1799999401,'t':2}");
        assertThat(read()).contains("1=\"NaN\"");

        publish("{'n':1800000001,'t':3,'state':'ON'}");
        assertThat(read()).isEqualTo("{1=3, 2=true}");
    }

    @Test
    void aBacklogIsAsOldAsItsTimeStampsSay() {
        publish("{'n':1799999800,'t':1}", "{'n':1799999900,'t':2}");
        assertThat(read()).contains("has not reported");

        publish("{'n':1799999950,'t':3}");
        assertThat(read()).contains("1=3");
        clock.advance(15_000_000);
        assertThat(read()).contains("has not reported");
    }

    @Test
    void aFieldThatLaterReportsLackHasNoReadingPastItsAge() {
        publish("{'n':1}", "{'n':2,'t':1}");
        clock.advance(61_000_000);
        publish("{'n':3,'state':'OFF'}");

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=false}");
    }

    @Test
    void aFieldThatABridgeMayHaveRepeatedFromItsCacheIsAsOldAsItsLastChange() {
        Port fridge = behindACache(PointSpec.Role.SENSOR);
        publishOn("z/fridge", "{'n':1,'t':3}", "{'n':2,'t':3}");
        assertThat(read(fridge)).contains("1=\"NaN\"");
        publishOn("z/fridge", "{'n':3,'t':4}");
        clock.advance(50_000_000);
        publishOn("z/fridge", "{'n':4,'t':4}");
        assertThat(read(fridge)).contains("1=4");

        clock.advance(11_000_000);
        publishOn("z/fridge", "{'n':5,'t':4}");

        assertThat(read(fridge)).contains("1=\"NaN\"");
    }

    @Test
    void anActuatorBehindACacheIsRefusedWithTheSettingToChange() {
        Port valve = behindACache(PointSpec.Role.ACTUATOR);
        publishOn("z/fridge", "{'n':1}", "{'n':2}");

        assertThat(read(valve)).contains("Refused", "cache_state: false");
    }

    @Test
    void aCommandHasItsExtrasAndItsValueAtTheirPaths() {
        port.write(0, Value.of(new BigDecimal("0.00000005")), Port.Urgency.TRANSACTION, Long.MAX_VALUE, reply -> {});

        assertThat(commands).containsExactly("one/down {'down':[{'id':'a\\\\b','set':0.00000005}]}".replace('\'', '"'));
    }

    @Test
    void aFloodIsCutToItsNewestMessagesWhichSayThatSomeWereMissed() {
        List<TopicInbox.Message> taken = new ArrayList<>();
        TopicInbox inbox = new TopicInbox(clock, taken::add);
        IntStream.range(0, 100_000)
                .forEach(number -> inbox.received(Integer.toString(number).getBytes(UTF_8), false, 0));
        clock.advance(10 * TopicInbox.TURN_US);

        assertThat(taken).hasSize(TopicInbox.MOST_WAITING);
        assertThat(taken.get(0).followsGap()).isTrue();
        assertThat(taken.get(taken.size() - 1).payload().toStringUtf8()).isEqualTo("99999");
    }

    @Test
    void aTopicStaysSubscribedUntilTheLastOfItsDevicesHasGone() {
        adapter.connect(device("one")).close();
        assertThat(receivers).containsOnlyKeys("one");

        port.close();

        assertThat(receivers).isEmpty();
    }

    @Test
    void aNewerRetainedMessageAfterAnOutageEndsTheReadingsThatItContradicts() {
        publish("{'n':1}", "{'n':2,'t':21,'state':'ON'}");
        requireNonNull(receivers.get("one"))
                .received("{\"n\":3,\"t\":5,\"state\":\"ON\"}".getBytes(UTF_8), true, ++connections);
        clock.advance(TopicInbox.TURN_US);

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=true}");
    }

    @Test
    void theEchoOfACommandToAZigbeeGroupIsNoReportOfItsMember() {
        DeviceSpec.Builder device = device("z/valve").toBuilder();
        device.getMqttBuilder().setCommandTopic("z/valve/set");
        Port valve = adapter.connect(device.build());
        publishOn(
                "z/bridge/info",
                "{'config':{'groups':{'1':{'friendly_name':'all'}},'devices':{'0x1':{'friendly_name':'valve','optimistic':false}}}}");
        publishOn("z/valve", "{'n':1}", "{'n':2,'a':{'level':[0,10]}}", "{'n':2,'a':{'level':[0,80]}}");

        assertThat(read(valve)).contains("0=10");
    }

    private Port behindACache(PointSpec.Role firstPoint) {
        DeviceSpec.Builder device = device("z/fridge").toBuilder();
        device.getPointsBuilder(0).setRole(firstPoint);
        device.getMqttBuilder().setCommandTopic("z/fridge/set");
        Port connected = adapter.connect(device.build());
        publishOn(
                "z/bridge/info",
                "{'config':{'advanced':{'cache_state':true},'devices':{'0x1':{'friendly_name':'fridge','optimistic':false}}}}");
        return connected;
    }

    private void publish(String... payloads) {
        publishOn("one", payloads);
    }

    private void publishOn(String topic, String... payloads) {
        for (String payload : payloads) {
            requireNonNull(receivers.get(topic))
                    .received(payload.replace('\'', '"').getBytes(UTF_8), false, connections);
            clock.advance(TopicInbox.TURN_US);
        }
    }

    private String read() {
        return read(port);
    }

    private String read(Port from) {
        List<Port.Reply> replies = new ArrayList<>();
        from.read(List.of(0, 1, 2), Port.Urgency.POLL, replies::add);
        clock.advance(1);
        return (replies.get(0) instanceof Port.Readings readings ? new TreeMap<>(readings.byPoint()) : replies.get(0))
                .toString();
    }

    private static DeviceSpec device(String topic) {
        DeviceSpec.Builder device = DeviceSpec.newBuilder().setName("b/" + topic);
        device.addPointsBuilder().setName("level").setRole(PointSpec.Role.ACTUATOR);
        device.addPointsBuilder().setName("t");
        device.addPointsBuilder().setName("on").setType(PointSpec.Type.BOOLEAN);
        MqttSpec.Builder mqtt = device.getMqttBuilder()
                .setStateTopic(topic)
                .setCommandTopic(topic + "/down")
                .setStamp("n")
                .setMaxAgeMs(60_000);
        mqtt.addExtrasBuilder().setPath("down[0].id").setValue(Protos.data(Value.of("a\\b")));
        mqtt.addFieldsBuilder().setPoint("level").setPath("a.level[1]").setCommandPath("down[0].set");
        mqtt.addFieldsBuilder().setPoint("t").setPath("t");
        mqtt.addFieldsBuilder()
                .setPoint("on")
                .setPath("state")
                .setForTrue(Protos.data(Value.of("ON")))
                .setForFalse(Protos.data(Value.of("OFF")));
        return device.build();
    }

    private final class Link implements BrokerLink {
        @Override
        public Optional<String> outage() {
            return Optional.empty();
        }

        @Override
        public long connection() {
            return connections;
        }

        @Override
        public void subscribe(String topic, Receiver receiver) {
            receivers.put(topic, receiver);
        }

        @Override
        public void unsubscribe(String topic) {
            receivers.remove(topic);
        }

        @Override
        public void publish(String topic, byte[] payload, Consumer<Optional<String>> refusal) {
            commands.add(topic + " " + new String(payload, UTF_8));
        }
    }
}
