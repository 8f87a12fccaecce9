# `apply` dropped a full bag

**Found by.** A trial of daily use.

**Showed.** Renaming a bag lost a pump's run-hours, and a rollback did not bring them back. So did removing a slot, or a device with events that never expire.

**Fix.** [Such edits are refused](../../decisions/site-edits/edits-that-do-harm.md) unless `--drop-tuples` names the bag, and a loss raises `discarded`. Tuples that are committed during the edit are kept.

**Tests.** `HarmfulEditTest`, and `test_edits` for the commands.

**Puts from another site.** The look at the bag cannot see a put that waits behind a line that is down. At first such a put was given up as `superseded`, with its tuple in the history,
which lost a confirmed commit with no flag asked for. Refusing the edit while any site is out of reach would have left the same race, only shorter. Now the put brings the bag back as a kept one,
and the code that gave puts up is gone.
