# A fraction is written as a state

**Found by.** An independent test of the connectors.

**Showed.** A command of 1.4 to a multi-state output was written as 1, and was `applied`.

**Cause.** The value was rounded as it was encoded, and the reading was compared with the rounded one.

**Fix.** The gateway votes `nok`, since states are names and have no nearest one.

**Test.** `FailedRequestsTest.aFractionIsRefusedForAnOutputThatHasAListOfStates`.
