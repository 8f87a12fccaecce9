# `apply` disarmed a safety rule

**Found by.** A trial of daily use.

**Showed.** A fan's `max` was narrowed from 100 to 90. `apply` took it, the fan became a `mismatch`, and it ran on in smoke.

**Cause.** The catalog asked what an edit would do to holds and parts, and never to the rules that need a device.

**Fix.** [Such edits are refused](../../decisions/site-edits/edits-that-do-harm.md) unless `--disarm` names the rule.

**Tests.** `HarmfulEditTest`, and `test_edits` for the commands.
