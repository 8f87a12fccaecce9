/** Devices behind an MQTT bridge, such as Zigbee2MQTT or a LoRaWAN server. They report when they like, and cannot be asked. */
@NullMarked
package org.rouse.mqttdevices;

import org.jspecify.annotations.NullMarked;
