# An override that nobody saw is written over (open)

A fan is stopped at its panel while its gateway is down, and the gateway comes back without its files. The fan is written the shard's value, once.

The gateway sees only that the register differs from its snapshot. So does one that owes a commit which was never written, since a snapshot does not say
which of its values have been applied. Taking every difference for an override would leave such a commit unmade: dampers open and the fan off.
A fix needs the last applied value of each point in the snapshot. None was tried.

`OverrideTest.aGatewayThatWasDownAndHasLostItsFilesLeavesItToo` is the expected failure.
