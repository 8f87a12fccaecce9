# A form of the console erased another person's change

**Found by.** An independent test of the console, in a browser.

**Showed.** Two tabs opened Change on one schedule. One added Saturday, and the other then Sunday. Both said "committed", and Saturday was gone.

**Cause.** A form sent only its new value, which replaced whatever stood by then.

**Fix.** Each listed setting, exception and hold has a stamp. A form sends those that it was opened on, and the leader compares them with its state in the turn in which it decides the commit (`Stamps`).
A request that is out of date is aborted with what stands now, and the console does not offer that form again.

| passed over | why |
|---|---|
| The console looks again before it sends | Two tabs can both look before either commits. |
| `rd` and `none` lines in the request | The language cannot read a hold or a declaration, and such a line waits for its deadline instead of failing. |
| One stamp for a whole setting | A new week would turn away an exception for some date, which erases nothing. |

**Cost.** A hash and 16 characters for each listed row. Nothing new is logged. A leader of 0.4.0 compares nothing, and an API of 0.4.0 refuses the field.

**Test.** `checks/demo/test_console_forms.py`, in Chromium, for Change, Add exception, Remove and Reset.
