# A device with a tiny allowance spent more than the table allows

**Found by.** The seeded simulation, seed 9504444. It fails alike at 95a32ad4.

**Showed.** A sensor with 0.3 µA, a twentieth of the default, spent 69,943 µC in 91 s of faults. `battery-bound` allows it 62,292.

**Cause.** It takes three things. A slow answer from the shard teaches the sensor to listen long for each receipt. It then holds a lock that it was asked for, and has a sample to report. And its gateway
dies. `RetransmitTimer.listensForOutcome` books that listening on transactions, about 250 ms for each repeat, until the meter stops the device at 2.75 days. No fix was tried.

**Wrong guesses.** The seed's written scenario, which lacks its other faults, holds in all of 48 streams of losses. So do a gateway that dies under a lock with no slow answer before it,
and one that dies while it seeks devices that have no receiver. The meter gave it away: 21 s awake for 84 frames.

## How it was mended

Once a report has had to be repeated and the lock is a second old, the listening counts with the reports, as it does with no lock or only an offer. That saves no charge, since the device would listen just the same,
but an outage no longer empties the account of transactions. `TinyAllowanceTest` holds.

## Two seeds that were the check's fault

Seeds 31100567 and 131004989 failed `battery-bound` with 4.9 and 6.8 days of a tiny allowance, against three. In the first, a sensor waited under its lock for a slow log, round after round. In the second, two rules
chased each other on one actuator. I looked for a leak in the rationing. But both had commits of small rules on conditions, which the table allows sixteen days. An edit had added those rules, and the check
knew only the scenario's own. It now judges an added rule by its text, and `SmallRulesBatteryTest` has the case.
