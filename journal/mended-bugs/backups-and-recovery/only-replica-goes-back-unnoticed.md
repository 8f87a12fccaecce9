# A site's only coordinator served from an old disk, if its building had not moved

**Showed.** only-replica-goes-back-unnoticed: a token was taken, the coordinator was put back to an image from just before, and the token was taken again. Its line and its gateway were both up, and both vouched.

**Cause.** The witnesses knew who holds a building, and nothing of its log.

**Fix.** A building's only member at a site gives out a **mark**: the term and index that it has committed, a number for this life, and where its log ended when this life began.
A witness keeps the latest, writes it to disk at most every 5 s, and tells it back in the very message that vouches. A mark of another life, beyond where the log ended, speaks against the disk.

| Question | Answer |
|---|---|
| Why is an honest start never accused? | A mark names only an applied entry, and that has been synced. |
| Who is told? | The catalog's leader and the gateway that was heard last, ahead of a turn's first answer and again after its last. The others get it with their next heartbeat. |
| And a building with no gateway? | The gateways that may vouch for it keep its marks too. |
| What if the line knows less than a gateway? | A building with gateways waits for the first of them, for up to the 3 s that it would give its line. A later witness makes it resign. |
| Could the old disk overwrite the evidence? | No. A witness takes a new life's mark only if that life began at or beyond the mark that it has. |
| After `rouse vouch`, a new epoch or a forced recovery? | That life's marks replace any other, so the next start is not held up. A witness that misses that whole life can still object later, and the operator then vouches once more. |

| Passed over | Why |
|---|---|
| The term in the gateway's high-water marks | An image of a running node has the same term as the commits after it. |
| Marks in heartbeats alone | They leave up to half a second unseen, and the case kills the node straight after its answer. |
| Answering only once a witness has the mark | That is a second replica. A site would stop whenever its witnesses did, though its one disk is sound. |

The first version did not count a new epoch. gateway-clings-to-a-lost-directory caught that: it follows the manual's steps for old disks, and its gateway then stopped the building.

It also told only one witness, and after the answer. The case failed once in two runs that way, since the node is killed straight after its answer and either witness may be heard first.

That case then showed a second fault: a gateway that had given up a lost directory could not take back its word of a move, which stayed until the next directory. Its agreement now withdraws it.

## What no witness can know

Work after the last mark that any witness heard and kept. Take two runs in which the line and the gateways are cut off from time T.
In the first, nothing is committed after T, and the node restarts on its own disk. In the second, a token is taken after T, and the node is put back to its disk of T.
The disk and every witness are then the same in both. The first must serve, or no site could start after a power cut. So the second serves too.
The same holds for a commit whose mark was still on its way when the node died, and for the last 5 s of a witness that loses power.

A witness that cannot be reached is no better than one that knows nothing. If one that knows less vouches first, the building serves until the better one is heard, and then stops.
By then it has led a later term, so that witness may no longer object after one more restart. Waiting for every witness would keep a clinic down for one dead gateway.

A cluster of one coordinator, and a building of one replica in the data centres, have no such witnesses. Nodes of 0.4.1 keep no marks.

## A second reading

The two runs above are alike in everything that Rouse can see, so the argument stands for work that no witness heard. Three of the other limits did not need to be there.

| Limit | Now |
|---|---|
| A late witness no longer objects after a restart. | [It does.](restart-silences-an-old-disks-witness.md) |
| A building of one replica in the data centres has no witness. | The other coordinators are its witnesses. It costs a small message to the catalog's leader for each turn's commits. `LaterWorkTest#theOtherCoordinatorsSpeakAgainst…` |
| A cluster of one coordinator has none. | **Still so, and a fix is possible:** its gateways could keep its marks, as a site's do. Each start would then wait up to 3 s for one, and the catalog would still have no witness. It has not been tried. |

**Tests.** `LaterWorkTest`, `DirectoryMemoryTest`, and the case on real processes.
