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
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;

/** The points are 0, at a.level[1], and the sensors 1, at t, and 2, at state. Payloads are written with single quotes, and {@code @5} is the time 5 ms after the start. */
class MqttPortTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final String CACHE =
            "{'config':{'advanced':{'cache_state':true},'devices':{'0x1':{'friendly_name':'it','optimistic':false}}}}";
    private static final String HOME_ASSISTANT =
            "{'config':{'homeassistant':%s,'devices':{'0x1':{'friendly_name':'it','optimistic':false}}}}";
    private static final String OPTIMISTIC = "{'config':{'devices':{'0x1':{'friendly_name':'it'}}}}";
    private static final String GROUP =
            "{'config':{'groups':{'1':{'friendly_name':'all'}},'devices':{'0x1':{'friendly_name':'it','optimistic':false}}}}";

    private final VirtualClock clock = new VirtualClock(1_000 * START_MS);
    private final Map<String, BrokerLink.Receiver> receivers = new HashMap<>();
    private final List<String> commands = new ArrayList<>();
    private long connections;
    private final MqttAdapter adapter = new MqttAdapter(new Link(), clock);
    private final Port port = adapter.connect(device("one", PointSpec.Role.SENSOR));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "offline",
                "[]",
                "7",
                "{'n':@3,'t':5",
                "{'n':@3,'t':5} x",
                "{'n':@3,'t':5,'t':6}",
                "{'n':@3,'t':'warm','state':'OFF'}",
                "{'n':@3,'t':5,'state':true}",
                "{'n':@3,'t':{}}",
                "{'n':@3,'t':1e999999999}",
                "{'n':@3,'t':1e99999999999}",
                "{'n':@3,'t':NaN}",
                "{'n':'soon','t':5}",
                "{'n':1e999999999,'t':5}",
                "{'n':'+999999999-01-01T00:00Z','t':5}"
            })
    void aBadPayloadChangesNoReading(String payload) {
        publish("{'n':@1}", "{'n':@2,'t':21.50,'state':'ON'}", payload);

        assertThat(read()).isEqualTo("{1=21.5, 2=true}");
    }

    @Test
    void aPayloadThatIsTooLargeOrTooDeepChangesNoReading() {
        publish(
                "{'n':@1}",
                "{'n':@2,'t':1}",
                "{'n':@3,'t':2,'x':'" + "x".repeat(70_000) + "'}",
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
        publish("{'n':@1}", "{'n':@2,'t':" + written + "}");

        assertThat(read()).contains("1=" + reading + ",");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            delimiter = '|',
            value = {
                "'2027-01-15T08:00:00Z'|1=1",
                "'2027-01-15T09:00:00.5+01:00'|1=1",
                "1800000000|1=1",
                "1800000000000|1=1",
                "'2027-01-15T07:59:30Z'|1=1",
                "7,'time':'2027-01-15T08:00:00.123456789+00:00'|1=1",
                "7,'received_at':'2027-01-15T08:00:00Z'|1=1",
                "'2027-01-15T07:59:00Z'|has not reported",
                "7,'time':'2027-01-15T07:59:00Z'|has not reported",
                "'2027-01-15T08:01:00Z'|has not reported",
                "7|a counter tells no report's age",
                "7,'time':12|a counter tells no report's age"
            })
    void aFirstMessageCountsIfItsTimeShowsThatItIsYoung(String stamp, String shows) {
        publish("{'n':" + stamp + ",'t':1}");

        assertThat(read()).contains(shows);
    }

    @Test
    void aRetainedMessageDoesNotCountEvenWithThePresentTime() {
        retain("{'n':@0,'t':1}");
        assertThat(read()).contains("has not reported");

        publish("{'n':@1,'t':1}");
        retain("{'n':@2,'state':'ON'}");

        assertThat(read()).isEqualTo("{1=1, 2=\"NaN\"}");
    }

    /** resent-mqtt-reports-stop-a-rule. Some messages share a stamp, some are out of order, and the bridge's clock may be wrong. */
    @ParameterizedTest
    @ValueSource(ints = {0, -20_000, 20_000})
    void messagesThatComeAgainChangeNoReading(int clockAheadMs) {
        SplittableRandom random = new SplittableRandom(clockAheadMs);
        List<String> sent = new ArrayList<>();
        long stampMs = 1;
        int readings = 0;
        for (int turn = 0; turn < 300; turn++) {
            if (random.nextInt(5) > 0) {
                stampMs = (clock.nowUs() / 1_000 + clockAheadMs - (random.nextInt(10) == 0 ? 9_000 : 0)) | 1;
            }
            sent.add("{'n':@" + stampMs + ",'t':" + random.nextInt(3) + ",'state':'"
                    + (random.nextBoolean() ? "ON" : "OFF") + "'}");
            publish(sent.get(turn));
            String before = read();
            readings += before.matches("\\{1=[0-9], 2=(true|false)}") ? 1 : 0;
            connections += random.nextInt(2);
            for (int again = 0; again < 3; again++) {
                publish(sent.get(Math.max(0, turn - random.nextInt(6))));
                assertThat(read()).as("after %s", sent).isEqualTo(before);
            }
        }
        assertThat(readings).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@-600001", "7"})
    void aMessageThatMayBeNewEndsOnlyTheReadingsThatItContradicts(String stamp) {
        publish("{'n':@1,'t':1,'state':'OFF'}", "{'n':" + stamp + ",'t':1,'state':'ON'}");
        assertThat(read()).contains("1=1").doesNotContain("2=false", "2=true");

        publish("{'n':@300,'t':3,'state':'ON'}");

        assertThat(read()).isEqualTo("{1=3, 2=true}");
    }

    @Test
    void messagesUnderOneStampThatDifferAreNeverTakenForRepeats() {
        SeenMessages seen = new SeenMessages();

        assertThat(IntStream.range(0, 1_000).filter(each -> seen.add(1, Map.of(each / 100, Value.of(each % 100)))))
                .hasSize(1_000);
    }

    @Test
    void threeTransmissionsInOneSecondOfACoarseStampAllCount() {
        publish("{'n':@0,'t':1}", "{'n':@0,'t':2}", "{'n':@0,'t':1}");

        assertThat(read()).contains("1=1");
    }

    @Test
    void aStateThatTheBridgeRepeatsUnderItsLastStampMakesNoFieldYounger() {
        publish("{'n':@0,'t':1}");
        clock.advance(50_000_000);
        publish("{'n':@50001,'state':'ON'}", "{'n':@50001,'state':'ON','t':1}");
        clock.advance(11_000_000);

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=true}");
    }

    @Test
    void aClockThatIsAheadMakesNoBacklogYoungAndMayBePutRight() {
        publish("{'n':@600000,'t':1}", "{'n':@600100,'t':2}");
        assertThat(read()).contains("1=2");
        clock.advance(100_000_000);
        publish("{'n':@601000,'t':3}");
        assertThat(read()).contains("has not reported");

        publish("{'n':@100300,'t':4}");

        assertThat(read()).contains("1=4");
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
    void aReportWithNoStampThatWaitedForAPausedGatewayIsAsOldAsThePause() {
        long[] pausedUs = {0};
        Loop pausing = new Loop() {
            @Override
            public long nowUs() {
                return clock.nowUs() + pausedUs[0];
            }

            @Override
            public long wallUs() {
                return clock.wallUs() + pausedUs[0];
            }

            @Override
            public Timer after(long delayUs, Runnable task) {
                return clock.after(delayUs, task);
            }

            @Override
            public void execute(Runnable task) {
                clock.execute(task);
            }
        };
        DeviceSpec.Builder device = device("two", PointSpec.Role.SENSOR).toBuilder();
        device.getMqttBuilder().clearStamp();
        Port sensor = new MqttAdapter(new Link(), pausing).connect(device.build());
        publishOn("two", "{'t':1}");
        assertThat(read(sensor)).contains("1=1");

        pausedUs[0] = 70_000_000;
        publishOn("two", "{'t':2}");

        assertThat(read(sensor)).contains("has not reported");
    }

    @Test
    void aFieldThatLaterReportsLackHasNoReadingPastItsAge() {
        publish("{'n':@1}", "{'n':@2,'t':1}");
        clock.advance(61_000_000);
        publish("{'n':@61200,'state':'OFF'}");

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=false}");
    }

    /** Without any settings it is mqtt-unread-settings-pass-for-safe. */
    @ParameterizedTest
    @ValueSource(strings = {CACHE, ""})
    void aFieldThatABridgeMayHaveRepeatedFromItsCacheIsAsOldAsItsLastChange(String info) {
        Port fridge = zigbee(PointSpec.Role.SENSOR, info);
        publishOn("z/it", "{'last_seen':@1,'t':3}", "{'last_seen':@2,'t':3}");
        assertThat(read(fridge)).contains("1=\"NaN\"");
        publishOn("z/it", "{'last_seen':@300,'t':4}");
        clock.advance(50_000_000);
        publishOn("z/it", "{'last_seen':@50400,'t':4}");
        assertThat(read(fridge)).contains("1=4");

        clock.advance(11_000_000);
        publishOn("z/it", "{'last_seen':@61500,'t':4}");

        assertThat(read(fridge)).contains("1=\"NaN\"");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            delimiter = '|',
            value = {CACHE + "|cache_state: false", OPTIMISTIC + "|optimistic: false", "``|bridge/info"})
    void anActuatorBehindAZigbee2mqttThatMayEchoIsRefusedWithWhatToChange(String info, String advice) {
        Port valve = zigbee(PointSpec.Role.ACTUATOR, info);
        publishOn("z/it", "{'last_seen':@1}");

        assertThat(read(valve)).contains("Refused", advice);
    }

    /** mqtt-echo-passes-for-a-report */
    @ParameterizedTest
    @CsvSource({"other, false, mqtt_verbatim", "other, true, 0=9", "lora/event/up, false, 0=9"})
    void anActuatorIsBelievedOnlyBehindABridgeThatIsKnownNotToEcho(String topic, boolean isVerbatim, String shows) {
        DeviceSpec.Builder device = device(topic, PointSpec.Role.ACTUATOR).toBuilder();
        device.getMqttBuilder().setVerbatim(isVerbatim);
        Port valve = adapter.connect(device.build());

        publishOn(topic, "{'n':@1,'a':{'level':[0,9]}}");

        assertThat(read(valve)).contains(shows);
    }

    /** zigbee-vacancy-is-a-fault */
    @ParameterizedTest
    @ValueSource(strings = {OPTIMISTIC, GROUP})
    void aChangeThatZigbee2mqttMakesByItselfCountsButIsNoSignOfLife(String info) {
        Port sensor = zigbee(PointSpec.Role.SENSOR, info);
        publishOn("z/it", "{'last_seen':@1,'t':1}");
        clock.advance(30_000_000);
        publishOn("z/it", "{'last_seen':@1,'t':0}");
        assertThat(read(sensor)).contains("1=0");

        clock.advance(31_000_000);

        assertThat(read(sensor)).contains("has not reported");
    }

    @ParameterizedTest
    @ValueSource(strings = {OPTIMISTIC, GROUP})
    void theEchoOfSomebodysCommandIsNoReadingOfASwitch(String info) {
        Port relay = zigbee(PointSpec.Role.SENSOR, info);

        publishOn("z/it", "{'last_seen':@1,'state':'OFF'}", "{'last_seen':@1,'state':'ON'}");

        assertThat(read(relay)).contains("2=\"NaN\"");
    }

    @ParameterizedTest
    @CsvSource({"0x1, Refused", "0x2, 2=true"})
    void aSwitchThatMayBeInAGroupThatEchoesIsRefused(String member, String shows) {
        DeviceSpec.Builder device = zigbeeDevice(PointSpec.Role.SENSOR);
        device.getPointsBuilder(2).setRole(PointSpec.Role.ACTUATOR);
        Port relay = adapter.connect(device.build());
        publishOn("z/bridge/info", GROUP);
        publishOn("z/it", "{'last_seen':@1,'state':'ON'}");
        assertThat(read(relay)).contains("Refused", "bridge/groups");

        publishOn("z/bridge/groups", "[{'id':1,'members':[{'ieee_address':'" + member + "','endpoint':1}]}]");

        assertThat(read(relay)).contains(shows);
    }

    @Test
    void aCommandHasItsExtrasAndItsValueAtTheirPaths() {
        adapter.connect(device("one", PointSpec.Role.ACTUATOR))
                .write(
                        0,
                        Value.of(new BigDecimal("0.00000005")),
                        Port.Urgency.TRANSACTION,
                        Long.MAX_VALUE,
                        reply -> {});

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
        adapter.connect(device("one", PointSpec.Role.SENSOR)).close();
        assertThat(receivers).containsOnlyKeys("one");

        port.close();

        assertThat(receivers).isEmpty();
    }

    @Test
    void aNewerRetainedMessageAfterAnOutageEndsTheReadingsThatItContradicts() {
        publish("{'n':@2,'t':21,'state':'ON'}");
        connections++;
        retain("{'n':@3,'t':5,'state':'ON'}");

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=true}");
    }

    @Test
    void aMessageWithoutItsStampEndsTheReadingsThatItContradicts() {
        publish("{'n':@1}", "{'n':@2,'t':21.50,'state':'ON'}", "{'t':5,'state':'ON'}");

        assertThat(read()).isEqualTo("{1=\"NaN\", 2=true}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "up.f_cnt | {'received_at':@3,'up':{},'t':5} | 1=5",
                "fCnt     | {'time':@3,'t':5}                | 1=5",
                "up.f_cnt | {'received_at':@3,'t':5}         | 1=\"NaN\""
            })
    void aFrameCounterThatIsLeftOutIsZero(String stamp, String payload, String reading) {
        DeviceSpec.Builder device = device("lora", PointSpec.Role.SENSOR).toBuilder();
        device.getMqttBuilder().setStamp(stamp);
        Port lora = adapter.connect(device.build());
        publishOn("lora", "{'time':@1,'fCnt':9,'up':{'f_cnt':9},'t':21}", payload);

        assertThat(read(lora)).contains(reading);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{'enabled':true} | {'last_seen':@0,'t':21} | {'last_seen':@70000} | 1=\"NaN\"",
                "true             | {'last_seen':@0,'t':21} | {'last_seen':@70000} | 1=\"NaN\"",
                "{'enabled':true} | {'last_seen':@0}        | {'last_seen':@70000} | 1=\"NaN\"",
                "{'enabled':true} | {'last_seen':@0,'t':20} | {'last_seen':@70000} | 1=21",
                "{'enabled':false}| {'last_seen':@0,'t':21} | {'last_seen':@70000} | 1=21"
            })
    void aCacheThatIsPublishedForHomeAssistantRenewsNoReading(
            String setting, String first, String heartbeat, String reading) {
        Port sensor = zigbee(PointSpec.Role.SENSOR, HOME_ASSISTANT.formatted(setting));
        publishOn("z/it", first);
        clock.advance(70_000_000);
        publishOn("z/it", heartbeat, "{'last_seen':@70000,'t':21}");

        assertThat(read(sensor)).contains(reading);
    }

    @Test
    void aFirstMessageWithAnOldStampMayBeThatCache() {
        Port sensor = zigbee(PointSpec.Role.SENSOR, HOME_ASSISTANT.formatted("true"));
        publishOn("z/it", "{'last_seen':@-10000,'t':21}");
        assertThat(read(sensor)).doesNotContain("21");

        publishOn("z/it", "{'last_seen':@1,'t':21}");
        assertThat(read(sensor)).contains("1=21");
    }

    private Port zigbee(PointSpec.Role firstPoint, String info) {
        Port connected = adapter.connect(zigbeeDevice(firstPoint).build());
        if (!info.isEmpty()) {
            publishOn("z/bridge/info", info);
        }
        return connected;
    }

    private static DeviceSpec.Builder zigbeeDevice(PointSpec.Role firstPoint) {
        DeviceSpec.Builder device = device("z/it", firstPoint).toBuilder();
        device.getMqttBuilder().setStamp("last_seen");
        return device;
    }

    private void retain(String payload) {
        requireNonNull(receivers.get("one")).received(bytes(payload), true, connections);
        clock.advance(TopicInbox.TURN_US);
    }

    private static byte[] bytes(String payload) {
        return Pattern.compile("@(-?[0-9]+)")
                .matcher(payload.replace('\'', '"'))
                .replaceAll(time -> Long.toString(START_MS + Long.parseLong(time.group(1))))
                .getBytes(UTF_8);
    }

    private void publish(String... payloads) {
        publishOn("one", payloads);
    }

    private void publishOn(String topic, String... payloads) {
        for (String payload : payloads) {
            requireNonNull(receivers.get(topic)).received(bytes(payload), false, connections);
            clock.advance(TopicInbox.TURN_US);
        }
    }

    private String read() {
        return read(port, List.of(1, 2));
    }

    private String read(Port from) {
        return read(from, List.of(0, 1, 2));
    }

    private String read(Port from, List<Integer> points) {
        List<Port.Reply> replies = new ArrayList<>();
        from.read(points, Port.Urgency.POLL, replies::add);
        clock.advance(1);
        return (replies.get(0) instanceof Port.Readings readings ? new TreeMap<>(readings.byPoint()) : replies.get(0))
                .toString();
    }

    private static DeviceSpec device(String topic, PointSpec.Role firstPoint) {
        DeviceSpec.Builder device = DeviceSpec.newBuilder().setName("b/" + topic);
        device.addPointsBuilder().setName("level").setRole(firstPoint);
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
        public void publish(String topic, byte[] payload, Consumer<Delivery> then) {
            commands.add(topic + " " + new String(payload, UTF_8));
        }
    }
}
