# An order ran 42 s after it was published

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The bridge was paused, an order to open a door was published, and the broker called the bridge `offline`. The door was shut through the API. When the bridge went on, the door opened.

**Cause.** The message lay in the socket, and its 5 s began when it was read.

**Fix.** The bridge notices, as [a coordinator does](frozen-coordinator-replays-admin-orders.md), that it has stood still for over 5 s. Whatever then comes on that connection is answered `unavailable`, and it makes a new one.

An order that a failing link held up could still be as late as the keep-alive allows, which is 20 s. MQTT dates no message, but one connection keeps its order. So the bridge makes a round trip each second, by unsubscribing from an unused topic, and an order's 5 s count from when the last answered one was sent. Time in the broker's own queue is not seen.

**Cost.** Orders in the 2 to 3 s after a pause must be published again. The bridge sends one more small packet a second, and an order may wait a second less for its turn.

**Test.** `UnconfirmedEventsTest.anOrderIsNotRunOnAConnectionThatTheBridgeHadBeforeItStoodStill` and `anOrderThatASilentLinkHasHeldUpIsNotRun`.
