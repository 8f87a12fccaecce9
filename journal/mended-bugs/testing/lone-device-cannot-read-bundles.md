# A simulated device in its own process could be deaf for good

**Found by.** `checks/independent/run --peak --blackouts --seed 81004`, on 16 cores, at `a6a2618af`.

**Showed.** A valve of the wing was killed and started again, as it is every few seconds. This time it took no frame for the last 160 s of the run, through two new leaders. Its flash still had the lock from before the kill.
`left-out-is-delivered`, `left-out-is-told` and `recovers` failed.

**How it was traced.** Its alarm `silent` closed for 1.5 s about every 7 s, so it was heard. A locked device repeats itself every 1.5 s, and every 6.9 s if each frame seems to queue for 300 ms. That is how long
`RemoteDevice` waits for the cell's report on a frame. So nothing at all reached it from the cell's process, while the other two lone devices were served.

The first guesses were a spent battery, a stuck journal in flash and a wrong epoch. The valve is on mains, and its flash had a whole record of that boot.

**Cause.** `HubPort` answers an address in bundles, for good, once two radios have sent from it. A process that is given the port of a killed one is such a second radio. A gateway reads both forms, and a lone device read only plain datagrams.
The run kept no list of ports, so that this valve had such a port is inferred.

**Fix.** A lone device reads bundles too. Only the test bench had this bug.

**Test.** `RemoteRadiosTest#aLoneDeviceHearsAHubThatAnswersInBundles`, which fails without the fix.
