# One outcome that was too large for the broker stopped all the rest

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** With Mosquitto's `message_size_limit`, an outcome of 160 KB broke the connection 34 times in 33 s, and no later one was published. With `max_packet_size` it was lost with no `missed`, and too long a list of alarms left the old one standing.

**Cause.** Whatever a connection lost was sent again without limit, and whatever was refused was only logged.

**Fix.** An outcome that is refused, or that is first in line on three connections that break, is published as `missed`. The list of alarms is halved until the broker takes it; its `total` stays true.

**Cost.** A link that breaks three times running can turn a sound outcome into a `missed`.

**Test.** `UnconfirmedEventsTest.anOutcomeThatBreaksEachConnectionIsPublishedAsMissed` and `whatIsOverTheBrokersLimitIsPublishedAsMissedOrCutDownAndNoTopicHasAnAlias`.
