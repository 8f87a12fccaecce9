# At a campus's size, the bridge misses removed devices

**Found by.** A trial of connectors at several sites, on real processes.

**How it showed.** With 40,000 retained readings and Mosquitto's default limits, the bridge found about half at its start. Those of removed devices in the other half stayed on the broker as `ok`.

**Cause.** `LeftoverReadings` makes one subscription to `readings/#`. The broker sends all at once, and drops what fits neither the socket nor its queue of 1,000 messages.

**Weighed, and not built.**

| option | why it falls short |
|---|---|
| Subscribe again after each round of deletions | Live devices' readings fill the queue each time, and hide the same ones. |
| Subscribe to each known zone in turn | MQTT has no filter for "the other zones", so a zone that was removed whole stays hidden. |
| Delete every reading that is seen until none comes, and then publish | Every subscriber sees every device vanish at each start. |
| Retain a list of the devices, in pieces | It would be complete from then on, and is the one to try. It adds topics, which brokers' access lists must allow. |

**Meanwhile.** `max_queued_messages 0` avoids it.

**Test.** `checks/bugs/run bridge-misses-removed-devices-at-campus-size` is the expected failure.
