# A bridge's cache passed for a report

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** A thermometer came back after 20 s and only announced itself. Zigbee2MQTT published its old temperature under a new `last_seen`, and a `rd` committed on it, though the greatest age was 5 s.

**Cause.** Every field of a message with a new stamp was dated anew. By default the bridge repeats them all at any frame.

**Fix.** The gateway reads `advanced.cache_state` from `bridge/info`. While it is on, a sensor's field counts only if it differs from that of the message just before, and the log names the setting.

A device with an actuator shows `fault` and is sent nothing, as under `optimistic`. Counting only its changes was passed over, since a command of the value that it has could then never be confirmed, and would block it for good.

**Cost.** A site that has the cache on must turn it off before it upgrades its gateways. A bridge that keeps a cache and does not say so cannot be told from a device that repeats itself.

**Test.** `MqttPortTest.aFieldThatABridgeMayHaveRepeatedFromItsCacheIsAsOldAsItsLastChange` and `anActuatorBehindACacheIsRefusedWithTheSettingToChange`.
