# A part shows `pending` for over 5 s after its device has acted (open)

**How it showed.** A check of the 5 s (P18) was written for [verify-is-blind](bug-verify-is-blind.md). It failed 15 of the first 60 rough seeds, and 2 of about 5,100
others. Most lags were 5 to 9 s, and the longest was 20 s. The answer errs on the safe side: nothing shows `applied` early.

**Cause.** In a busy cell a rule's acknowledgement goes alone after 3.6 s. If that frame is lost or held up, the gateway polls at its lowest rank, and on three poor hops
only one poll in four comes back. A device without a wake-up receiver can be polled only in its next window.

**Tried,** on the same 60 rough seeds:

| change | seeds that miss the 5 s | aborts |
|---|---|---|
| none | 15 | 427 |
| acknowledge within 1.4 s, and 0.7 s in a quiet cell | 2 | 426 |
| that, and poll at the normal rank | 1 | 651 |

Neither keeps the bound, and both spend airtime in the cells that have least of it, so neither was kept.

**Left to try.** Let the device repeat its acknowledgement until the gateway confirms it, and send one with its boot report. Then add the check to `rouse verify`.

**Test.** `AcknowledgementTest`, as an expected failure.
