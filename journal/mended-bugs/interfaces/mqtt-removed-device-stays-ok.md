# A removed device stayed on MQTT as `ok`

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A smoke detector was removed while the link to the broker was dead. Its retained message stayed for good.

**Cause.** The bridge forgot the device as it sent the deletion, so the next connection had nothing to repeat.

**Fix.** `Broker` keeps each deletion until it is acknowledged or its topic is published again, and repeats it on connecting.

**Cost.** None measured.

**Test.** `UnconfirmedEventsTest.aDeletionThatAConnectionLostIsMadeOnTheNextUnlessItsTopicIsInUseAgain`.
