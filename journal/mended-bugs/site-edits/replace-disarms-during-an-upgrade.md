# During an upgrade, `replace` disarmed a safety rule unasked

**Found by.** An independent test of the operator's tools.

**Showed.** With a coordinator of 0.4.0 or 0.3.0, the new `rouse replace` shut out a working detector for good with no flag. With 0.4.0, `replace --disarm` was refused, and `apply` loosened an interlock unasked.

**Cause.** The command screened edits itself only below cluster version 4, and never screened `replace`. These guards are newer than that.

**Fix.** `HarmScreen` judges `apply`, `rollback` and `replace` below cluster version 5. If the coordinator does not know `disarm`, `replace` asks again without it.

**Cost.** Until the upgrade ends, these commands fetch and compile the site themselves.

**Tests.** `EditsDuringAnUpgradeTest`. Since 0.5.0 the command refuses every edit of such a cluster, and `HarmScreen` is gone.
