# An old hold's timer cancelled its renewal

**Showed.** A committed renewal that waited after `then` never took effect.

**Cause.** The release that ends a hold superseded waiting parts, as any later command does.

**Fix.** The end of a hold supersedes nothing.

**Cost.** None known.

**Tests.** `LongHoldTest.aLongHoldsEndLeavesAloneARenewalThatWaitsAfterThen`.
