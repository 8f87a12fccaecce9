# A new device inherited a latch

**Found by.** Reading, while moving holds and latches into one record.

**Showed.** A `safety` put latched a fan at 0, and the fan was renamed. A new device then got the old name, with the initial value 0. It was latched by a commit that had never named it.

**Cause.** A rename copied the device's state, and cleared its holds under the old name. The latches were in another field, and stayed.

**Fix.** From cluster version 6 on, a rename leaves no `LoggedOutput` behind.

**Test.** `OutputFuzzTest.aNewDeviceTakesNoLatchFromTheOneThatHadItsName`.
