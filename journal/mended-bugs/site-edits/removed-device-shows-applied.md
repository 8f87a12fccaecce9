# A removed device's part showed applied

**Showed.** The fan had lost power after its vote, and never moved.

**Cause.** Forgetting a device settled its parts, and `apply` did not look at them.

**Fix.** `plan` lists such parts, and `apply` refuses if one stays pending for 5 s. With `--abandon-holds`, or if it was committed after that look, the part is `dropped`, with an alarm.

**Cost.** A refusal takes 5 s.

**Tests.** `AppliedTest`.
