# `apply` dropped a full bag

**Found by.** A trial of daily use.

**Showed.** Renaming a bag lost a pump's run-hours, and a rollback did not bring them back. So did removing a slot, or a device with events that never expire.

**Fix.** [Such edits are refused](edits-that-do-harm.md) unless `--drop-tuples` names the bag, and a loss raises `discarded`. Tuples that are committed during the edit are kept.

**Tests.** `HarmfulEditTest`, and `test_edits` for the commands.
