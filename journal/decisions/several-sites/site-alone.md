# A site that works alone

## The problem

Once a building's replicas were all at its site, its rules needed nothing more: the first 24 seeds of `rouse soak --sites` passed with no change to shards, Raft or gateways.
What remained was around them, and was found by reading.

| with a line down | before |
|---|---|
| `apply` | waited 120 s for the site, and after eight such waits the catalog took no edit at all |
| A new zone in any clinic | was refused, since every building with that template was asked about disabled rules |
| Each status, and each request for all buildings | waited 1 to 3 s |
| `why`, `disable`, `history` and the look-up of a key | failed or waited, because some building did not answer |
| A stolen token | could not be revoked at the site |

## Out of reach

One test serves all of these: a group is out of reach if it has no leader that is heard, and half of its holders are at other sites of which no coordinator is heard. A call to it fails at once.
A cluster without sites never meets that test, so it waits as it did.

Whether a site lacks an edit must be known without asking it. The catalog's leader knew only what it had asked in its own term, so after a failover every `apply` would
have failed for as long as any line was down. The directory now notes what each site's building has installed, at the cost of one more change for each edit.

An edit that must first ask the site, such as the removal of a bag, is refused whole. Storing it and letting the shard judge later would need every check of harm in two places,
and a version that one building has refused is in force nowhere in a known way.

## Revoking at the site

| option | result |
|---|---|
| A replicated group for each site | Not built. It is a third kind of group, with its own founding, moves and recovery, for a list that is nearly always empty. |
| A file on each node, spread by gossip | Not built. A node with an old disk would need its own rule for when it may trust that file, which Raft has already. |
| A fact in each of the site's shards | Built. The shards already log the tokens and check each request. Nodes learn from their replicas, and one with none asks once a second while it is alone. |

A node passes the revocation to the catalog under the barred token's own warrant. So it needs no new field, and cannot hit a later token of the same name.

The command exits with 1 on both sides, since a revocation that has succeeded must hold everywhere.

## Found by an outside test

With the line down, `apply` of a move out of the site exited with 0 and said that the site had all it needed, since a move changes no plan. The status then called the data centres
out of reach, from within them, since it went by where the building was to be. It also said that the loss of a room at the site would stop nothing. All three are mended.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### A data centre, two lines and a machine at each site

Three data centres and four sites have three coordinators each, with 16 cells and about 110 firings a second. All the faults come at once, and last for 30 of the 60 s.

```sh
./rouse generate health-system-failover bad-day --cells 16 --sites 4 --seed 7     # or health-system, for a calm day
./rouse sim bad-day --out record
```

| p99 of the wait, simulated | calm | with the faults | lost |
|---|---|---|---|
| `hospital-01` | 216 ms | 220 ms | its line and a machine |
| `hospital-02` | 233 ms | 227 ms | a machine |
| `hospital-03` | 151 ms | 150 ms | a machine |
| `hospital-04` | 165 ms | 165 ms | its line and a machine |
| The clinics, 40 ms from their leaders | 267 ms | 272 ms | a data centre |

Each is one run, and both served all 6,478 firings. The one with faults **failed one check**: a part showed `pending` for 6.5 s after its device had acted.

On real processes, **only one of three pairs of runs kept every site within the target of 10%.** They were alternated on a 32-core AMD EPYC virtual machine, with `rouse run` and `--seed 31 --seconds 40`.
The calm runs are of `20e347ad` and the others of `bcea0db8`. Each served all 4,313 firings and passed every check. The host was busiest in the first pair, and quietest in the third.

| p99 of the wait, ms | calm | with the faults |
|---|---|---|
| `hospital-01` | 267, 285, 267 | **323**, 309, 281 |
| `hospital-02` | 248, 277, 258 | **301**, 250, 248 |
| `hospital-03` | 254, 246, 254 | **294**, **286**, 247 |
| `hospital-04` | 209, 211, 208 | **253**, 200, 201 |
| The clinics | 321, 308, 299 | 397, 395, 358 |

In a smaller real run, a site's three coordinators were killed with its line down. It committed again 5.5 s after they were started, and lost no event.

### A site alone for 96 hours

`benchmarks/site-alone` simulates that, with a power cut of the site halfway. All 49,355 badges were counted, and every check passed.
The 34,536 puts that had waited were added up at the head office within 3.4 s of the line's return. The virtual clock charges nothing for processor time.
