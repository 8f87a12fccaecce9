# Rouse as a BACnet device

## The problem

Operators watch a BACnet front end, and would not see wireless points that only Rouse's console shows. BACnet/IP has no authentication.

## Where it runs

Inside a coordinator it could push changes at once, but it would put an unauthenticated parser in the process that has the log. As a client of the API, like the MQTT bridge, it has only its token's role, and a look once a second is the cost.
It needs each point's type and whether it is open. The whole site is for admins, and a copy on its own disk could be out of date, so a viewer may now read `points.csv` alone.

Writers are off by default for the same reason. A write needs a listed address and an opened point, and is only ever a hold that runs out.

## Numbers of objects

| option | |
|---|---|
| The order of the rows | One inserted row would send a front end's writes to other dampers. |
| A column in the site | Safe, but somebody must number 100,000 points before any is seen. |
| A digest of the name | Among 10,000 objects of one type, about 12 pairs collide in 22 bits, and a new point could take an old one's number. |
| **A digest, and a file of all that were given** | Stable with the file, and nearly so if it is lost. The numbers are ugly. |

## Repeats

An invoke id has 8 bits, and some tools begin at the same id each time they run. A key made from the sender, the id and the bytes would survive a restart, but the cluster keeps keys for ten minutes, and "55, NULL, 55" would lose its last write while acknowledging it.
So keys are random, and a repeat is known only until the id is used for something else, or for 30 s.

At first a repeat across a restart was a second hold, which seemed only to restart its time. It could also undo a release or a newer hold that came between, or be refused as busy after it had committed. The service restarts in 2 s, well within a client's retries.
Now each write's transaction is a small file from before it is sent until it is forgotten. One file for all would be rewritten whole at each write, and a log would need compacting. The files are not synced, since no client retries through a machine's boot.

Release 0.5.0 forgets a request once it has ended; see [the design](bacnet-writes-are-judged-at-their-commit.md).

## A paused building

A paused building answers every look with the bags and health that it had as it stopped. On real processes a front end showed 450 ppm with no flag while the sensor stood at 900, and a write got no answer at all.
The server now takes the building's `paused` or `halted` alarm, shelved or not, to mean that its values are unknown, and answers writes with `device-busy`.
