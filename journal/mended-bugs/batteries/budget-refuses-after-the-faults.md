# A device with a tiny allowance refused work before its account was empty

**Found by.** The seeded simulation, seeds 9516792 and 9524297. Both fail alike at 95a32ad4.

**Showed.** After the last fault, every probe of one device was refused with `budget`. Each device had 0.1 µA, and had spent 1.2 and 1.7 days of that by its meter. The check excuses only an empty account.

**Cause.** Not traced, and no fix was tried, for lack of time.

**Shrunk.** Seed 9524297 needs no fault, sample or request but the probes: two rules fight over an actuator, and both read the sensor. It draws the textbook protocol, and 3 of 16 streams of
losses fail. In some the probes end with `unreachable` instead. A like case with the wake-aware protocol was refused in 8 of 12 streams, but there the account was nearly empty, so that proves nothing.

## How it was mended

The account was empty: the device itself reported 2.75, most of it spent before the meters start. The two fighting rules shared one kept vote, so none of their firings had asked for a part, and the ration slows only
firings that have. The level rose all the same. Now a firing on readings also counts when the device's own level has risen since the last commit. `ShrunkSeedsTest` holds in all 80 streams.

## The check guessed

A change of the radio's timing made stream 2 fail. The device said that its level was 2.706, so its account was empty and it refused rightly. Its meter had 0.77 of that, and the check added a fixed 12,000 µC for the time before the meters start.
The meter now keeps what was really spent by then, as `earlier_uc`, and the check adds that.
