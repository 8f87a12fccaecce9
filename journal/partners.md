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
