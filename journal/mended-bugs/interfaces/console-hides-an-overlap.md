# console-hides-an-overlap

**Showed.** A new exception overrode an overlapping one that another tab had just added, and both stayed listed as in force.

**Cause.** The stamps of a form covered only exceptions with the same text for their dates.

**Fix.** The form also sends the stamps of all the exceptions that it showed. The leader aborts if the new one shares a day with any other (`ScheduleDates`). Lists mark an exception that a newer one overrides.
The stamps have a field of their own. In `shown`, they would have made a leader of 0.4.1 abort every new exception beside an old one, and changed the rule for programs.

**Test.** `test_an_exception_overrides_only_what_was_shown_and_the_list_says_so` in `checks/demo/test_console_seen.py`, which fails on 0.4.1, and `ScheduleDatesTest`.
