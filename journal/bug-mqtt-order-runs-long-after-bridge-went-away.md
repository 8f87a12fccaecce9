# An order ran 42 s after it was published

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The bridge was paused, an order to open a door was published, and the broker called the bridge `offline`. The door was shut through the API. When the bridge went on, the door opened.

**Cause.** The message lay in the socket, and its 5 s began when it was read.

**Fix.** The bridge notices, as [a coordinator does](bug-frozen-coordinator-replays-admin-orders.md), that it has stood still for over 5 s. What it reads in the next 2 s is answered `unavailable`.

**Cost.** Fresh orders in those 2 s must be published again. An order that a failing link holds up can still be as late as the keep-alive allows, which is 20 s: MQTT dates no message.

**Test.** `UnconfirmedEventsTest.anOrderThatIsReadJustAfterTheBridgeStoodStillIsNotRun`.
