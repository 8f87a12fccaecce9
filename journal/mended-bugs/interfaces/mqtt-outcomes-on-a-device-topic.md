# Outcomes were published on a device's topic

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** After some outcomes that were over the broker's `max_packet_size`, three small ones arrived on `rouse/readings/b1/l5`.

**Cause.** The MQTT library gives topics aliases by default. It seems to hand an alias on before it finds the message too large, so the broker never hears of the change.

**Fix.** The bridge uses no aliases.

**Cost.** Each message carries its topic.

**Test.** `UnconfirmedEventsTest.whatIsOverTheBrokersLimitIsPublishedAsMissedOrCutDownAndNoTopicHasAnAlias`.
