# Collisions collapsed a cell

**How it showed.** Eighty `safety` rules fired at once in a cell of far links with hidden pairs. Locks lasted 44 to 63 s.

**Cause.** Both ends saw congestion only as waiting, and frames that collide do not wait. A release is given up after its blind copies, and the device then asked about once in four seconds, in one copy.

**Fix.** The gateway [counts loss as congestion](lean-radio.md#where-frames-collide). That left a tail: under one rule of 96 dampers, the longest lock of ten runs was 16 s to over 30 s. So a device whose lock is
12 to 30 s old now asks every 1.5 s, in several copies. Few locks get so old, and it stops at the bound, where the gateway is more likely gone. The longest lock of 16 such runs was then 16 to 26 s,
and of the eighty rules 9 to 19 s.

**Still open.** With hidden pairs the bound is likely, and not certain.

**Cost.** In an outage each locked device sends about 20 more frames, once.

**Test.** `WideRulesTest.eightyRulesWhoseFramesCollideKeepEveryBound`, `JammedCellTest`, and `ListeningTest.aDeviceAsksInSeveralCopiesOnlyWhileItsLockNearsItsBound`.

Of 160 rough seeds from 7000001, four still fail. Seed 7000086 has hidden pairs, and a lock of 32 s. In 7000041 a read of 66 far sensors on a colliding channel never commits. The other two were not looked at.
