# A rename kept an exempt rule's last stage waiting for ever

A `safety` rule was exempt from an interlock, and had committed. Its stage after `then` was still waiting when an edit renamed the rule. The edit needed no consent, since the catalog knew it for the same rule.
But the stage had the old name, and the interlock the new, so the stage was refused from then on. The scenario `interlock-exempt` [found it](../../decisions/testing/two-checks-of-the-shard.md).

From cluster version 6, a plan's `Inheritance` lists the renamed `safety` rules that name the building's devices, and waiting stages take the new names.
So do latches. Otherwise the rule that `resets` one, which the edit has given the new name too, could never end it. The scenario `latch` shows that.

Logging the exemption with the commit would have needed no names. But an edit that binds the rule must also bind its waiting stages.
