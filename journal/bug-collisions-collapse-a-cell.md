# Collisions collapsed a cell

**How it showed.** Eighty `safety` rules fired at once in a cell of far links with hidden pairs. Locks lasted 44 to 63 s.

**Cause.** Both ends saw congestion only as waiting, and frames that collide do not wait. A release is given up after its blind copies, and the device then asked about once in four seconds, in one copy.

**Fix.** The gateway [counts loss as congestion](lean-radio.md#where-frames-collide). That left a tail: under one rule of 96 dampers, the longest lock of ten runs was 16 s to over 30 s. So a device whose lock is
12 to 30 s old now asks every 1.5 s, in several copies. Few locks get so old, and it stops at the bound, where the gateway is more likely gone. The longest lock of 16 such runs was then 16 to 26 s,
and of the eighty rules 9 to 19 s.

That was not enough six hops out. In a cell of 26 rooms with calls of 50 ms and six pairs in ten hidden, four runs of six had a lock of 46 to 71 s, and 145 of 330 firings went unserved.
With [reservations](bug-jammed-far-cell-misses-firings.md) all six keep every promise that `rouse verify` checks, and one firing goes unserved. `WideRulesTest.locksEndInADeepCellWhereMostPairsAreHidden` guards that.

**Still open.** Reservations order only what the gateway draws. When a whole deep cell joins at once, the devices' own joins and first reports jam it for over a minute. In one of six runs with bursts of loss and slow calls, a lock lasted 30.8 s.
The long lock that was traced in that run had been taken during the joining. `WideRulesTest.andInOneWhoseLossesComeInBursts` is expected to fail.

**Cost.** In an outage each locked device sends about 20 more frames, once.

**Test.** `WideRulesTest.eightyRulesWhoseFramesCollideKeepEveryBound`, `JammedCellTest`, and `ListeningTest.aDeviceAsksInSeveralCopiesOnlyWhileItsLockNearsItsBound`.

Of 160 rough seeds from 7000001, four still fail. Seed 7000086 has hidden pairs, and a lock of 32 s. In 7000041 a read of 66 far sensors on a colliding channel never commits.
Of 330 from 7000087, 18 fail:

| check | seeds | what they are |
|---|---|---|
| `slow-recovery` | 10 | A read of 70 to 99 far sensors in a cell. In 7000162 its rounds run out of time or are turned away, as in [wide-read-never-commits](bug-wide-read-never-commits.md). |
| `slow-recovery`, `starved`, `battery-bound` | 2, 1, 1 | One rule for 87 to 177 far actuators in a cell, whose frames collide. |
| `slow-recovery` | 2 | Power comes back to far devices, with hidden pairs. |
| `slow-recovery`, `lock-bound` | 1, 1 | Six hops, hidden pairs and slow calls. In 7000286 a sensor's lock was 29 s old when its rule's committing attempt began. |
