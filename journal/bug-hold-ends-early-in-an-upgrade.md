# Until an upgrade is finished, a wrong clock still ends a long hold early

**Open.** It is what is left of [hold-ends-early](bug-hold-ends-early.md), and breaks P48 while the cluster version is 2.

**Showed.** `checks/independent/run --seed 12 --cells 4 --firings 6 --clients 12 --seconds 40 --upgrade-from 0.2.0/rouse --mixed --clocks` failed `long-hold-lasts` once.
One coordinator was still on 0.2.0. After a power cut of all three, one on 0.3.0 whose date was 40 days ahead took a building over, and within two seconds ended a hold of 61 s, 11 s early.

**Cause.** At version 2 a new leader logs the gap between its date and the last entry's as an outage (`SteadyClock.takeOver`), and every replica ages holds by it, as 0.2.0 does.

**Why it stays.** Version 2 cannot say that an outage's length is unknown. A new leader could log less than the gap, but the same figure ages the events of a device that has restarted,
and a leader on 0.2.0 would end the hold anyway. There was no time to try a fix. It ends when the last coordinator is upgraded.

**Test.** `ReplayedHoldTest.norDoesOneInTheMiddleOfAnUpgrade`, an expected failure.
