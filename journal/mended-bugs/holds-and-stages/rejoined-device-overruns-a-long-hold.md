# A device that joined again overran a long hold

**Found** by an independent test on real processes. After a wipe in its last minute, with the gateway then down, a hold of 65 s lasted 107 s.

**Cause.** A snapshot gave at least 60,001 ms, since firmware told long holds from brief ones by their length alone.

**Fix.** Firmware says in its nameplate that it takes short remainders. It is then given the true time plus 2^30 ms, which no hold can last. A flag in the frame was passed over, since
0.4.0's gateways would not pass it on.

**Cost.** Two more bytes for such a hold in a snapshot. Older firmware is served as before.

**Tests.** `HoldThroughPowerCutTest`, and `checks/bugs/run rejoined-device-overruns-a-long-hold`.
