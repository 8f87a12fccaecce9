# The console released a newer hold than it showed

**Found by.** An independent test of the console, in a browser.

**Showed.** Release was opened on a hold at 60. Its owner then held the fan at 0, and confirming ended that stop. Override likewise covered a hold that was made while its form was open.

**Cause.** A `release` names an owner and a priority, not one hold.

**Fix.** Both forms send [stamps](console-erases-anothers-change.md). A hold's is made from its id and value, since its times are worked out from the wall clock at each look.
Override compares only `manual` and `safety` holds, or a rule that renews an ordinary hold would turn every form away.

**Cost.** A hold that is renewed while the form is open has to be chosen again.

**Test.** `checks/demo/test_console_forms.py`.
