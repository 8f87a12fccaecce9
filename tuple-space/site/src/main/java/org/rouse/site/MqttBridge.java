package org.rouse.site;

/** The kind of bridge that a device's row names, which says how Rouse learns whether it publishes what the device has not sent. */
public enum MqttBridge {
    /** It does not. The row says so, or has the uplink topic of a LoRaWAN server. */
    VERBATIM,
    /** Its own settings say. */
    ZIGBEE2MQTT,
    /** Nothing says, so its echo of a command could pass for a report. */
    UNKNOWN;

    public static MqttBridge of(String stateTopic, String stamp, boolean saysVerbatim) {
        if (saysVerbatim) {
            return VERBATIM;
        }
        return stamp.equals("last_seen") ? ZIGBEE2MQTT : stateTopic.endsWith("/up") ? VERBATIM : UNKNOWN;
    }
}
