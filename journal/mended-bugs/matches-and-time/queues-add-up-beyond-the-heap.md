# The transport's queues together could exceed the heap

**Found by.** A reading of every queue that a peer can fill. It has not been seen on real processes.

**Showed.** In a test, mailboxes whose loops stood still took in as many bytes as the heap has, and dropped none.

**Cause.** Each queue had its own bound: 128 MiB for each coordinator and each mailbox, and 4 MiB for each gateway. The campus's 300 gateways alone come to 1.2 GiB.

**Fix.** What waits from or for coordinators may take a quarter of the heap. For gateways it is an eighth, and at most 128 MiB. Beyond that, only a queue of under 128 KiB takes another message, so heartbeats and quiet buildings go on.

**Passed over.** A shared counter. Every message would pay for it, and a connection that closes during a send would leave its bytes on it for good.

**Cost.** One comparison a message. A node with long queues adds them up once for each MiB, and may drop sooner than before, which the protocols mend as any loss. Each queue can still hold its 128 KiB and one message beyond the share.

**Test.** `TlsTransportTest.manyStuckMailboxesTogetherTakeOnlyAShareOfTheHeapAndAnotherStillGetsItsMessage`.
