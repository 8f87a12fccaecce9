# A shorter hold brought a breach of an interlock forward

Seed 1261 of `soak --plant` found it, through the check `interlocks`. An exempt rule leaves a pump at 80 against a closed valve, and a client holds the pump at 0 for 70 s. Its early release is refused.
But the same owner's `hold … for 3s` committed, took the first hold's place, and let the pump start 3 s later.

`PlayedOutput` asked only of a `release` whether it brings an unsafe value to the output sooner. It now asks that of a timed hold too, by setting its time against what is left of the hold that it replaces.
Setting it against that hold's whole time was passed over, since it would refuse a hold that lengthens the protection.

The cost is one more refusal in a breach. No format changes. `PlantSeedsTest#aTimedHoldThatKeepsAnInterlockIsReplacedOnlyByOneThatEndsNoSooner` failed before.
