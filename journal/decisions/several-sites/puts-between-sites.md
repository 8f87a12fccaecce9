# Transactions between sites

## The problem

A branch that has promised keeps its locks until its home tells the outcome. Between buildings that is a failover's time. Over a line it can be 96 hours, and no rule
that names another site could fire meanwhile.

## Options

| option | result |
|---|---|
| Use the machinery of `then` as it is | Not built. Later stages still bind and promise before the decision, which is the very lock. Each owed part is also reviewed at every tick and repeated every second, which days of backlog would not bear. |
| Rewrite the put into a hidden bag at home | Not built. Snapshots and backups would have come free, but a tuple's id is drawn when it is bound, not in the order of commits, so the receiver could not tell new from old by one number. |
| A queue of parcels for each building, and one number for each sender | Built. |

A parcel's number is drawn at the decision, from the ids that rise over all leaders and epochs. The queue is always sent from its head, one shipment at a time.
The receiver carries each parcel out as an ordinary transaction, since a put that went straight into the log could break a `none` that another branch has promised.
A backup's cut already travels in the batches between shards, so the queue and the receipts agree in it with no further work.

## Only store bags

A command to a device at another site is refused, not queued. Queued, "dampers here, fan there" would commit and then stand half applied for days, which is the fault that Rouse exists to prevent.
A command from last week would also undo whatever the site had decided since, and no clock orders the two. A rule at the far site that takes the tuple has none of these troubles.

## Knowing a bag without the line

A client's put must be refused if its bag does not exist, and accepted with the line down. Asking the other shard and remembering fails after a change of leader.
A list in each plan would change a thousand plans for one new bag. So the directory has a hash of each store bag's name, 8 bytes each, and only if some building is at a site.

## A wrong guess

The first receipt was a number alone, so a put whose bag had been removed showed as `applied` at its home. A receipt now reaches no further than its shipment, and names what was given up.

## Found by an outside test

Six coordinators ran as real processes, with the line between them cut and mended under load.

- **A put passed those that waited.** A move brought the sender to the receiver's site, so its new puts were bound at once while the backlog still drained: 6 steps backwards in 1,293 puts.
  With the manual's way to share a signal, an old value could then stand for good. New puts now join the queue until it is empty. Making them wait for that instead would have held up `safety` rules for a whole backlog.
- **A put outran the edit that added its bag.** Both wait for the line. The receiver took a bag that it did not have for one that was removed, and gave up a confirmed put: 1 of 10.
  It now gives one up only once its directory is as new as the sender's and has no such bag. A plan's version cannot tell, since it rises only when that building changes.
