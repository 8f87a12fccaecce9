package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.mqttdevices.BridgeHabits.Repeats;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What each Zigbee2MQTT says of itself under {@code BASE/bridge}. Until its settings have come, it is taken to have its defaults. */
final class ZigbeeBridges {
    private static final Logger LOG = LoggerFactory.getLogger(ZigbeeBridges.class);

    /** The fields that it copies from a group's command to the group's members, with or without an endpoint's name. */
    private static final Pattern SWITCHED = Pattern.compile("(state|brightness|color)(_.*)?");

    private static final String CACHES =
            "Zigbee2MQTT repeats old values as if they were new; set cache_state: false under advanced there";
    private static final String ECHOES =
            "Zigbee2MQTT publishes its commands as if they were its state; give it the option optimistic: false there";
    private static final String GROUP_ECHOES =
            "Zigbee2MQTT may publish a group's commands as if they were its state; give the group the option optimistic: false there,"
                    + " or, if it is in none, let the gateway read bridge/groups";
    private static final BridgeHabits UNREAD = new BridgeHabits(
            Optional.of(
                    "no settings have come on Zigbee2MQTT's bridge/info, so it may repeat old values as if they were new;"
                            + " let the gateway read that topic, and leave force_disable_retain off."
                            + " For another kind of bridge that repeats nothing, write yes under mqtt_verbatim in devices.csv"),
            field -> Optional.empty(),
            Repeats.PUBLISHED);

    private final StateTopics topics;
    /** By the base topic with its slash. */
    private final Map<String, Bridge> bridges = new HashMap<>();

    private final Set<String> followed = new HashSet<>();

    private static final class Bridge {
        @Nullable
        Settings settings;

        /** The addresses of each group's members, by its number. */
        @Nullable
        Map<String, Set<String>> members;

        long announcements;
    }

    /**
     * @param servesHomeAssistant it then publishes its cache whenever that starts, whatever {@code cache_state} says
     * @param entities the devices and groups, by name
     */
    private record Settings(
            boolean caches,
            boolean servesHomeAssistant,
            Map<String, Entity> entities,
            Entity unlisted,
            Set<String> echoingGroups) {}

    private record Entity(String address, boolean echoes) {}

    private interface Reader {
        void read(JsonNode message);
    }

    ZigbeeBridges(StateTopics topics) {
        this.topics = topics;
    }

    void watch(MqttSpec spec) {
        for (String base : bases(spec.getStateTopic())) {
            Bridge bridge = bridges.computeIfAbsent(base, first -> new Bridge());
            followJson(base + "bridge/info", info -> takeSettings(base, bridge, info.path("config")));
            if (!spec.getCommandTopic().isEmpty()) {
                follow(base + "bridge/state", (message, atUs) -> bridge.announcements++);
            }
        }
    }

    /** It grows when the device's bridge starts or connects again, having lost the commands that it had. */
    long announcements(String stateTopic) {
        return bases(stateTopic).stream()
                .map(bridges::get)
                .mapToLong(bridge -> bridge == null ? 0 : bridge.announcements)
                .sum();
    }

    BridgeHabits habits(String stateTopic) {
        BridgeHabits habits = UNREAD;
        for (String base : bases(stateTopic)) {
            Bridge bridge = bridges.get(base);
            Settings settings = bridge == null ? null : bridge.settings;
            if (bridge != null && settings != null) {
                Entity entity = settings.entities.get(stateTopic.substring(base.length()));
                habits = habits(bridge, settings, entity != null ? entity : settings.unlisted);
                if (entity != null) {
                    break;
                }
            }
        }
        return habits;
    }

    /** It cannot be told which of a device's other fields take commands, so one that the site calls a sensor is taken for one. */
    private static BridgeHabits habits(Bridge bridge, Settings settings, Entity entity) {
        Map<String, Set<String>> members = bridge.members;
        boolean isInAnEchoingGroup = settings.echoingGroups.stream()
                .anyMatch(group ->
                        members == null || members.getOrDefault(group, Set.of()).contains(entity.address));
        return new BridgeHabits(
                Optional.of(CACHES).filter(advice -> settings.caches),
                field -> {
                    boolean isSwitched = SWITCHED.matcher(field.steps().get(0)).matches();
                    return entity.echoes && (isSwitched || field.isActuator())
                            ? Optional.of(ECHOES)
                            : Optional.of(GROUP_ECHOES).filter(advice -> isSwitched && isInAnEchoingGroup);
                },
                settings.servesHomeAssistant
                        ? Repeats.EVERYTHING
                        : settings.caches ? Repeats.PUBLISHED : Repeats.NOTHING);
    }

    private void takeSettings(String base, Bridge bridge, JsonNode config) {
        if (!config.isObject()) {
            return;
        }
        boolean usuallyEchoes = config.path("device_options").path("optimistic").asBoolean(true);
        Map<String, Entity> entities = new HashMap<>();
        Set<String> echoingGroups = new HashSet<>();
        for (Map.Entry<String, JsonNode> group : config.path("groups").properties()) {
            boolean echoes = group.getValue().path("optimistic").asBoolean(true);
            entities.put(group.getValue().path("friendly_name").asText(), new Entity(group.getKey(), echoes));
            if (echoes) {
                echoingGroups.add(group.getKey());
            }
        }
        for (Map.Entry<String, JsonNode> device : config.path("devices").properties()) {
            entities.put(
                    device.getValue().path("friendly_name").asText(),
                    new Entity(
                            device.getKey(),
                            device.getValue().path("optimistic").asBoolean(usuallyEchoes)));
        }
        JsonNode homeAssistant = config.path("homeassistant");
        bridge.settings = new Settings(
                config.path("advanced").path("cache_state").asBoolean(),
                homeAssistant.isObject() ? homeAssistant.path("enabled").asBoolean(true) : homeAssistant.asBoolean(),
                entities,
                new Entity("", true),
                echoingGroups);
        bridge.announcements++;
        if (!echoingGroups.isEmpty()) {
            followJson(base + "bridge/groups", groups -> bridge.members = members(groups));
        }
    }

    private static Map<String, Set<String>> members(JsonNode groups) {
        Map<String, Set<String>> members = new HashMap<>();
        for (JsonNode group : groups) {
            members.put(
                    group.path("id").asText(), Set.copyOf(group.path("members").findValuesAsText("ieee_address")));
        }
        return members;
    }

    private void followJson(String topic, Reader reader) {
        follow(topic, (message, atUs) -> {
            try {
                reader.read(JsonFields.parseAny(message.payload()));
            } catch (BadPayloadException bad) {
                LOG.debug("a message on {} is ignored, because {}", topic, bad.getMessage());
            }
        });
    }

    private void follow(String topic, StateTopics.Reader reader) {
        if (followed.add(topic)) {
            var unused = topics.follow(topic, reader);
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
