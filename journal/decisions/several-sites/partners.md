# A coordinator talks only to its partners

**Problem.** Each coordinator sent every other a heartbeat every 300 ms and a link beat every 50 ms. That is 23,000 messages a second for each node of 1,000, so the limit was 100.

**Design.** Partners, who share a group or a site, go on as before. Every node also sends its heartbeat to the catalog's leader, which needs them all anyway. It answers with the heartbeats that
have changed since that node last asked, less the fields that change all the time. A node that needs a building whose leader it does not know visits the building's members.

| option | verdict |
|---|---|
| Rarer heartbeats between strangers | Still grows with the cluster, and a death would show after a minute. Not built. |
| Gossip, as in SWIM | No centre, but a revocation waits for every node that is up, and the catalog's leader must know that at first hand. Not built. |
| **A hub, and visits without it** | Chosen. The hub takes 3,300 small messages a second at 1,000 nodes, by arithmetic. |

**Result.** `LargeClusterTest` holds the median node of 48 to under 1.5 times the messages of one of 12, on the virtual clock. No cluster of 1,000 was run.

**Traps.**

- A heartbeat has its directory's version, so each change of the directory would have changed all 1,000 for all 1,000. The hub leaves that out but for its own.
- A new hub has heard nobody yet. So its silence about a node unsays nothing that the last hub said, which stands for 3 s.
- A node that starts empty knows only the founders, who may be gone. The hub calls those that it misses, eight at a beat.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Who talks to whom

A coordinator's **partners** are those of its site, and those with which it holds a group. In a cluster of up to nine, or one that still has a node of 0.3.0, all are partners.

| between | goes | so a death shows in `rouse status` after |
|---|---|---|
| partners | a heartbeat every 300 ms, which says what the node leads and how fit it is | 1.5 s, or 2 s in a cluster of over nine |
| any node and the catalog's leader | the same heartbeat. The answer has only what has changed among all the others. | 2 s; 3 s if the catalog's leader cannot be reached either |
| others | a transaction's own messages. A node that needs a building and knows of no leader also asks its members for their heartbeats, for 5 s. | |

So only the catalog's leader has work that grows with the number of coordinators, and requests find their buildings without it.
