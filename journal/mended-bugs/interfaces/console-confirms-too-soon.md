# The console said "Confirmed" while a part was pending

**How it showed.** A commit to dampers in two buildings was listed as confirmed while one building's devices were stopped. Parts after `then` were missing from Locked and pending.

**Cause.** The list used the home's time of confirmation, which covers only its own devices. The list of locks did not look at owed stages.

**Fix.** The list gives no time of confirmation for a commit with devices in other buildings; its timeline has each. `/v1/locks` lists a part after `then` as `waiting`.

**Test.** `InspectionTest.aCommitIsNotListedAsConfirmedWhileAnotherBuildingsDeviceIsPending` and `aPartAfterThenIsListedAsWaiting`.

**Cost.** Such a commit's confirmation is one click further away. Readers of `/v1/locks` meet a new state.
