# A coordinator that had been frozen carried out old orders

**Found by.** A tester of the operator's tools, and separately one of the clients and connectors, on real processes.

**Showed.** A command got no answer from a frozen node, went on to the next, and exited with 0. When the first thawed it carried out its copy: a building was paused again, a `safety` rule was disabled again, an older
site came back and deleted a committed tuple, and a backup was restored a second time.

**Cause.** The client repeats these orders as if that were safe, and nothing told a late copy from a new order. A copy can lie in the node's socket, in the middle of its work, or on the link to the leader.

**Fix.** An order is carried out only while it is awaited.

| where it lay | what stops it |
|---|---|
| In the socket, or in the network before it | The node waits 50 ms, and drops an order whose connection has been closed. |
| In a node that stood still | `PauseDetector` notices over 5 s on either clock. Orders from before then, or from the 2 s after, get a 503. |
| Between two steps of a restore | Each request to a leader asks both questions again. |
| Between the node and the leader | The node first draws a stamp from the leader, which drops the order if that is 3 s old. The node gives up no sooner. |

A transaction has a key, so only a standstill of a minute stops it. That is well within the time for which keys are kept.

Weighed and not built: an id from the client, kept in the log. It needs a logged field in each of the catalog and the shards, does nothing for `curl`, and does not stop an order whose every try was given up.

**Cost.** Each order takes 50 ms and one round trip between coordinators longer. A client that hangs up in the middle of a restore now leaves it unfinished, and paused. A leader of 0.2.0 gives no stamp.

**Test.** `LateOrderTest`, `PauseDetectorTest` and `AdminRoutesTest.anOrderIsNoLongerAwaitedOnceItsClientHasHungUp`.
