# An `EventSource` would stop for good at a coordinator that was cut off

**Found by.** A tester of the clients and connectors, by reading.

**Showed.** The docs say that an `EventSource` reconnects by itself. By its standard it does so only after a 200, and a node that is cut off, catching up or full answered 503.

**Fix.** A request that looks like its reconnection gets a 200 with one `error` event, which repeats its id. Other clients still get the 503.

**Cost.** A program of one's own that sends both headers sees the event, and not the status.

**Test.** `ReadersTest.anEventSourceThatReconnectsToANodeThatIsCutOffIsNotMadeToGiveUp`. It checks the answer; no real `EventSource` was run.
