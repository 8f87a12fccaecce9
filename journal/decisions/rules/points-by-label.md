# Naming a point by its label

**Problem.** The 238 boxes of the EBU3B Brick model have 3,845 points, each with a name of its own. One rule for all of them needed a script that renamed the points, and two boxes that lacked one made the whole site invalid.

| Option | |
|---|---|
| A loop over points, whose variable is filled into the name | It needs no new place in a line, but cannot serve `put floor/vav-* (…)`, which a smoke rule wants. |
| A glob as the point's name | It works only where names follow a pattern, and says nothing of meaning. |
| **`(label = "value", …)` as a line's first field, and `where has point`** | Chosen. The name is filled in when the site is checked, so no shard knows of it. |

The label is part of the bracket's token. A new alternative in the grammar would have spoiled the message for a string that lacks its quotes.

A line never guesses between two points, and never drops a device by itself. Only `has point` leaves one out, with a warning that lists it.
That mattered at once: in two boxes the model calls an exhaust fan's command a zone temperature sensor, beside the real one.

An aggregate and an interlock's `any` have one name for all their devices at run time, so they refuse a label.

**Tests.** `PointLabelsTest`. The manual's example was checked on the real model.
