# A rule saw a new reading beside an aggregate of the old one

A rule shut a pump's valve if that pump had stopped and the count of running pumps was at least 1. The only running pump stopped, and the rule saw that beside the old count.

An aggregate's bag changes by a transaction of its own. That starts after the rules which the reading sets off, may be spaced by 100 ms, and waits for whoever has read the old value. All options were judged by reading.

| option | result |
|---|---|
| Start the aggregate's transaction first | It still waits for readers, and the rule's match is seen before either starts. |
| Change the bag in the reading's own fact | The cleanest. But an aggregate would change under a transaction that has read it, and the history and both checkers know it as a store bag. |
| Put off the rule's review | A brief reading would be missed in silence. |
| Show every rule the newest value | Any sensor of a wide aggregate could then cancel a firing, again and again. |
| **Show it only to a rule that reads the changed device, and keep that from binding** | Chosen. |

`AggregateLags` has, for each device whose change the bag lacks, the value as of that change. So what a rule sees never goes backward. Matches, loops and `watch only` rules read through it. `AggregateReads` stops a branch, of any home, until the bag has caught up.
Nothing is logged. A new leader counts again, and if the bag differs it takes every device to be lacking.

The scenario `aggregate-beside-a-reading` fails without the fix.

## What is left

A rule whose home is another building follows copies of both bags, and gets the two changes one after the other. It cannot commit on that view.
But by reading, it can record a miss for a match that never was, or take a true match for two. Mending that needs both changes in one step of the feed.
