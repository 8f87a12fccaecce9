# What is owed outlasts an edit

**Problem.** Trials of 0.5.0 had edits throw away a left-out `safety` command, a latch and an operator's order, each with no word. Nothing here was timed.

## A narrower range

| option | verdict |
|---|---|
| Refuse the edit | The usual cause is a new model in place of the dead one, so the old range cannot be served. |
| Clamp when the device joins, as for a delivered command | A delivery is bound before that, and would be refused for its range. |
| Clamp at the edit | A slip of `max`, rolled back at once, would leave a smoke fan at the slip's value. |
| **Clamp at each edit, from the value that was committed** | Chosen. It costs one field. |

## A removed device

The plan was only that a removed unit keeps its latches. It does, but a shard cannot know a unit that comes back in another building, or with no `hardware_id`
under another name. So removing a latched device is also refused, unless `--abandon-holds` is given.

Its left-out commands could have become its standing values. But they would then reach it in a snapshot, without the judge, and perhaps while it is out of service.
So they are treated like pending commands: the edit is refused without that flag.

An order is kept under the unit's own name, and removal is not refused, since taking a dead device out of service and then out of the site is the usual way.
A move to another building in two edits still loses the order.
