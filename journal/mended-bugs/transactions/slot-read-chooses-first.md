# An `rd` of a slot chose before the line above it

**Found by.** The tester of the fix for [early-line-chooses-first](early-line-chooses-first.md).

**How it showed.** With (4) and (3) in a bag, and 4 and 5 in a device's slot, `rd first (?x); rd box ("t", ?y); if ?y > ?x` committed with 3 and 4. With a store bag in place of the slot it had 4 and 5, as it should.

**Cause.** `BindingPhases` counted a line on a device as a choice only if it was a `get`. A slot holds several tuples, so an `rd` chooses too.

**Fix.** A shard that describes a device names its slots and events (`Meaning.queues`), and an `rd` of one is a choice. Counting every `rd` of a device would have held a counter through the votes wherever an `if` compares it with a sensor.

**Cost.** The upper line's tuple is held while the devices vote. A leader of 0.2.0 names no such points, so the bug lasts for its devices until it is upgraded.

**Test.** `BagOrderTest.theUpperOfTwoLinesThatAnIfTiesTogetherGetsItsOldestThoughTheLowerReadsASlot`.
