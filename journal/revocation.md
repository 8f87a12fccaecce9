# Shutting out a thief

**Problem.** A node's certificate was good for ten years whatever happened, a cell's secret followed from its gateway's name, and three
made-up votes from one gateway halted its building.

None of the losing options was built; they were ruled out on paper.

| how to end a certificate | why not |
|---|---|
| A revocation list signed by the authority | The authority's key is kept off the cluster, so revoking would need it fetched and the list carried to every node. |
| Certificates that last days | Renewal would need the authority on line, and a gateway may boot with its clock at 1970. |
| The catalog pins each node's certificate | A first start would make hundreds of changes to the catalog, and nothing says which of two certificates is the newer. |
| **A count of renewals in the serial number, and the least good count in the catalog** | Chosen. Certificates of 0.1.0 read as count 0. An admin token is enough to revoke, and a renewal orders itself with no clock. |

**Halting.** The halt protects against a log that has lost its end: giving a device a number twice could commit the wrong lock. Only
gateways can report that, and no device signs what it says to the shard. So the harm of believing one gateway is confined to what that
gateway could spoil anyway, its own cells. The price is that a building with a single gateway goes on serving its store bags after all its
members were rolled back. The alarm is raised as before.

**Floods** were the other way to stop a building: each sample is logged, each new session costs a roster, and all gateways share one queue.
Each now has a ration above what a radio can carry.
