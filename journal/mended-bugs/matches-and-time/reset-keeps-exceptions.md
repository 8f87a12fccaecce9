# A reset left a schedule's exceptions

An independent test of the console found it. Reset said that the schedule follows the site's files again. It was one `drop` of an order of two fields, and exceptions have three.

The shard now adds a `drop` for each exception that the bag has, in the same commit. The API cannot count them, since a repeated key must have the same lines. Changing the console's words was passed over: the manual and `--help` say the same.

The cost is that a script which resets a week must set its exceptions again. `ScheduleExceptionsTest#aResetTakesBackTheWeekAndEveryException` shows it.
