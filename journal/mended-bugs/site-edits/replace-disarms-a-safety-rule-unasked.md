# `replace` disarmed a safety rule unasked

**Found by.** An independent test of edits to a running site.

**Showed.** `rouse replace` shut out a working smoke detector with no flag. A `rollback` then exited with 0 and undid nothing.

**Cause.** The guard counted only a new `hardware_id` in the files, and took `replace` as word that the old unit was dead. `rollback` did not look at whether anything had changed.

**Fix.** Any new unit counts. A silent one still needs no flag, and `replace --disarm` shuts out one that is heard. A bare `rollback` that changes nothing says so, and exits with 2.

**Cost.** A unit that has only just died needs the flag until it is `silent`.

**Tests.** `HarmfulEditTest#aWorkingUnitOfASafetyRuleIsReplacedOnlyWithConsentAndASilentOneWithout`.
