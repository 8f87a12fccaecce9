# A safety request took its permit after just over 1.5 s (open)

**Found by.** The test suite, once the fixes of 0.3.0 were merged.

**How it showed.** Of twelve `safety` requests that wait for a permit and then command devices six hops out at 20% loss, the first misses the test's limit of 1.5 s. In a shortened run it committed 1,525 ms after its permit, and the second after 377 ms.

**Cause.** Not established. Its three far devices had all locked within 570 ms, and none was let go before the decision, so it did not give way. That points to votes lost on the path rather than to its rank. The frames were not traced.

**Tried.** Nothing more, for lack of time. It fails with and without the fix of `waiting-safety-loses-to-comfort`.

**Test.** `WaitingTest.andOneWhoseBagHasChangedManyTimesWithoutBringingItsTuple` is expected to fail, for the first permit alone.
