# A new loop ran twice in a period

An independent test on real processes found it: a loop with `every 5m` ran again after 2.9 s. A loop's name fixes its phase. A first or late run was followed by the next slot, however near.

A turn now comes no sooner than a period after the last step, less a tenth of the period or a second, whichever is less. That slack absorbs late ticks, and lets the loop drift back to its phase.
Skipping the near slot was passed over, since a daily loop could then pause for two days.

The cost is that busy loops which are added together spread out only gradually, by at most a second a run. `LoopPeriodTest` shows it.
