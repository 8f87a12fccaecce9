# Equipment that had not kept a write was still written to

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A drive took a speed of 90 and showed 60, so its health was `override`. The end of a hold then started its fan, and no command could stop it. A part's later line was written too.

**Cause.** Two pieces of code said what an override is. The one that holds writes back left this kind out, so that a new value for the point could be tried.

**Fix.** It holds writes back too, unless another value is owed to that very point.

**Cost.** The rest of a part waits while one of its writes is not kept.

**Test.** `OverrideTest.nothingElseIsWrittenWhileTheDriveShowsAnotherValueThanItTook` and `aLaterLineWaitsForAWriteThatTheDriveDidNotKeep`.
