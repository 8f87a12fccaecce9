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

## Trying it on real processes

Those rations had been set by what a radio can carry, and not by what the leader can bear. `checks/demo/lying_gateway.py` showed the difference. The
table has the longest wait of a rule in another cell, from one run each on a busy machine.

| the gateway | before | after | what changed |
|---|---|---|---|
| makes up samples that set off rules, and votes for them | 6.6 s from a cold start, and the leader gave up its building | 0.1 s, once warm | Samples have their own ration, 400 a second. |
| piles up events | 3.0 s | 0.15 s | The same. A string may now have 48 bytes, as on a device, and not 4,096. |
| sends megabytes of empty items or unknown fields | 14.8 s | 0.2 s | The ration had been spent only after parsing, and once for each coordinator that relays. |
| asks for the directory without end | 1.0 s | 0.1 s | Each request counts as 10 kB. |

A coordinator that is only seconds old is slower. There the first burst of samples held the rule up for 0.8 to 7.7 s in four runs, and later bursts for 0.1 s.

No honest cell reached the ration for samples in `outage`, `power-back`, `all-at-once`, `fire-mode`, `daylight`, or `campus-peak` at 16 and 50 times its load (simulated, one seed).

Two gateways were also too few to halt a building. A thief has its cell's secret, so within radio range it can feed forged devices to the
honest backup. The test is now whether one gateway has the secrets of all the witnesses. That was found by reading, and is tested only in `DevicesAheadTest`.

## Details of trust, in 0.5.0

- A gateway cannot have a name like a coordinator's, and its certificate is no good for a server. Gateways listen on no TCP port.
- A node that dials a coordinator checks that it reached the one it meant.
- A gateway reaches only the directory and the shards' cell mailboxes, and a shard hears it only for its own cell and those that
  it backs up. Its messages wait in a queue apart from the coordinators'.
- A coordinator is heard only while the catalog lists it.

Gateways keep a revocation on disk. The command line and the Java client ask the four coordinators next to the one in doubt, and the rest if those are silent.
Each renewal has a higher number than the last, which `authority/` keeps. `checks/demo/test_stolen_gateway.py` tries eleven kinds of lie and flood on a running cluster, while it times a rule of another cell.
