# Aggregates and loops moved plant on a backup's readings

An independent test of the operator's tools found it. A room at 20 started its chiller on the backup's 35, after a plain `resume`.

A restore loads readings and health. An ordinary rule needs the sensor's vote, and so its rejoining. Aggregates and loops take no vote, and went by health alone.

A reading from an earlier incarnation of its device now meets no line of a loop. An aggregate has no value until each of its sensors has been heard again or has failed, and a match that had fired outlasts that wait.
Leaving the unheard out was passed over: every count would begin at 0, and every default would act, after each pause.

## The cost

Such rules rest after a resumption until their slowest sensor has joined. An aggregate that a `safety` rule or another building reads waits only after a restore, and for 15 s at most. It then leaves out the unheard.
After a mere pause it keeps the newest logged readings, as before.

The five cases of `RestoredReadingsTest#nothingActsOnTheBackupsReading` failed before.
