package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The settings, as a Zigbee2MQTT publishes them on {@code BASE/bridge/info}, that put into a device's messages what the device has not sent.
 */
final class ZigbeeSettings {
    private static final Logger LOG = LoggerFactory.getLogger(ZigbeeSettings.class);
    private static final String INFO = "bridge/info";

    private final BrokerLink link;
    private final Loop loop;
    /** By the base topic with its slash, and then by the device's name there. */
    private final Map<String, Map<String, Stated>> stated = new HashMap<>();

    /**
     * What a bridge has said of one device.
     *
     * @param echoes it puts each command among the device's state
     * @param caches it repeats the last value of every field whenever the device transmits anything
     */
    record Stated(boolean echoes, boolean neverEchoes, boolean caches) {
        static final Stated NOTHING = new Stated(false, false, false);
    }

    ZigbeeSettings(BrokerLink link, Loop loop) {
        this.link = link;
        this.loop = loop;
    }

    /** Other kinds of broker may end a connection over a topic that they do not know, so it looks only where a row has Zigbee2MQTT's forms. */
    void watch(MqttSpec spec) {
        if (spec.getStamp().equals("last_seen") || spec.getCommandTopic().equals(spec.getStateTopic() + "/set")) {
            for (String base : bases(spec.getStateTopic())) {
                if (stated.putIfAbsent(base, Map.of()) == null) {
                    link.subscribe(base + INFO, new TopicInbox(loop, message -> take(base, message)));
                }
            }
        }
    }

    Stated of(String stateTopic) {
        return bases(stateTopic).stream()
                .flatMap(base ->
                        Stream.ofNullable(stated.getOrDefault(base, Map.of()).get(stateTopic.substring(base.length()))))
                .findFirst()
                .orElse(Stated.NOTHING);
    }

    private void take(String base, TopicInbox.Message message) {
        try {
            JsonNode config = JsonFields.parse(message.payload()).path("config");
            boolean usual = config.path("device_options").path("optimistic").asBoolean(true);
            boolean caches = config.path("advanced").path("cache_state").asBoolean();
            Map<String, Stated> byName = new HashMap<>();
            // A command to a group is echoed for its members too, and the settings do not say who those are.
            boolean aGroupEchoes = false;
            for (JsonNode group : config.path("groups")) {
                boolean echoes = group.path("optimistic").asBoolean(true);
                aGroupEchoes |= echoes;
                byName.put(group.path("friendly_name").asText(), new Stated(echoes, false, caches));
            }
            for (JsonNode device : config.path("devices")) {
                boolean echoes = device.path("optimistic").asBoolean(usual);
                byName.put(device.path("friendly_name").asText(), new Stated(echoes, !echoes && !aGroupEchoes, caches));
            }
            if (!byName.isEmpty()) {
                stated.put(base, byName);
            }
        } catch (BadPayloadException bad) {
            LOG.debug("a message on {}{} is ignored, because {}", base, INFO, bad.getMessage());
        }
    }

    /** Both a base topic and a device's name may have several levels. */
    private static List<String> bases(String topic) {
        return IntStream.range(0, topic.length())
                .filter(at -> topic.charAt(at) == '/')
                .mapToObj(at -> topic.substring(0, at + 1))
                .toList();
    }
}
