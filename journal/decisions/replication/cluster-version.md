# The cluster version

Log entries are protobuf messages, and a parser keeps a field that it does not know without a word. An old follower would apply a
new leader's entry, skip the new part, and hold another state than the others. 0.1.0 stamped each entry with a format, but nothing
made a new field change the stamp.

| option | verdict |
|---|---|
| A follower stops at any unknown field | Nothing is silent, but the first new entry stops every old follower, which is an outage in mid-upgrade. Looking for unknown fields is also a reflective walk of every entry on every replica, for ever. |
| Raise the version by a command | It keeps the way back open, but a cluster whose owner forgets the command never gets the new features. Leaving one node old does the same job. |
| **Raise it when all coordinators say that they can, and check at the leader** | The walk is made only while the cluster's version is below the node's own, so it costs nothing between upgrades. |

The first two were reasoned about and not built.

The check needs to know when each field came. An option on each field in the `.proto` files would be forgotten by exactly the person
who forgets the version, so the fields are in a list that a test compares with the descriptors. That test also catches a field
that is removed or renumbered.

A rolling upgrade cannot be tried against a real next release yet. `UpgradeTest` plays one with today's code, by declaring a known
field to be new. The test on real processes restarts today's release in turn.

Version 1 is read and never written. Rolling from 0.1.0 would have meant two radio protocols in one gateway and every new fact
behind a switch, for one use.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Figures

From `checks/demo/test_upgrade.py`, with six simulated devices. Five runs, on a 32-core machine whose other work asked for about
twice its cores:

```sh
cd checks/demo && ROUSE_0_1_0=/path/to/0.1.0/rouse python3 -m unittest test_upgrade
```

| upgrade | result |
|---|---|
| Five coordinators and two gateways, restarted in turn | None of 925 firings was lost. The median wait was 0.11 to 0.13 s, and the longest of a run 0.62 to 1.10 s. |
| Five coordinators go to a stand-in for the next release, and one goes back and forth on the way (two runs) | The cluster version held until the last had it, and a site that needed the next version was refused. None of 574 firings was lost, and the longest wait was 1.4 s. |
| From 0.3.0, five coordinators and two gateways in turn (one run, with `ROUSE_0_3_0`) | None of 365 firings was lost. The median wait was 0.15 s, and the longest 1.65 s. |
| From 0.1.0, with a lock, a pending part, a hold and an unlogged event | From the stop to the first firing: 4.0 to 8.9 s, with the devices restarted on their new firmware at once. The lock and the pending part were settled by then. |
