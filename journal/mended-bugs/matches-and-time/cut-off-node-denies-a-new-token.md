# A node that had just been cut off denied a new token

**Found by.** The independent check (`tokens-expire`), in one of 16 runs.

**Showed.** A coordinator that had been cut off for about 1.5 s answered 401, not 503, to a token that had been made 22 ms before.

**Cause.** The catalog stops waiting for a node after 1.5 s of silence, and the node began to doubt itself after the same time. But the two silences can begin a heartbeat apart.

**Fix.** To deny a token or a building, a node counts only heartbeats that are two beats younger than that.

**Cost.** A node whose peers' heartbeats are 0.9 s late answers 503 to a wrong token.

**Test.** `ReturningNodeTest.aNodeDeniesNoTokenOnceTheCatalogHasStoppedWaitingForIt`.
