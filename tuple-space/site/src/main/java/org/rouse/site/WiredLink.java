package org.rouse.site;

/** How a gateway reaches a piece of wired equipment. */
public sealed interface WiredLink permits ModbusLink, BacnetLink, MqttLink {}
