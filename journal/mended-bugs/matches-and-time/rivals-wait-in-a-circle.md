# Rules that take two events each waited for each other for ever

**Found by** soak seed 132000720, under `no-match-forgotten`. It came with the order of events, so 0.4.1 lacks it.

**Showed.** Three `safety` rules each took two events of one button, and could command one output. Each got one attempt that ended with `deadline`, and none ever fired.

**Cause.** An event waits for an older one that a rival is due to serve. Each rule's second event was newer than the others' first, so each waited for the others.

**Options.** Passing over the older events that the rule takes itself mends only this seed: rules with events 1 and 4, and 2 and 3, would still wait. Comparing only the oldest event of each would leave circles over several devices.

**Fix.** A rule does not wait for a rival that waits for it, directly or through others. Whichever commits first supersedes the older events of the rest, as it does beside any rival that cannot act.
A chain of firings with one event each stays on one device and gets ever older, so only a firing with several events looks for a circle. Other rules pay nothing.

**Tests.** `EventOrderTest` has the same pair of events, and circles of two and three rules over as many switches. All three fail without the fix. It was not tried on real processes.
