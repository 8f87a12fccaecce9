# Rules with two homes served one device's events out of order

`events-of-two-homes-are-not-ordered` was left by [the order of events](stop-is-overtaken-by-an-older-start.md), which each shard keeps only among its own rules.
It reproduced at the first try. The scenario `events-in-order` was given a reading of another building above the start rule's `get`.
Start, start, start, stop then committed as stop, start, start, start, and the fan ran on. With the two lines swapped, the fan stopped.

| option | result |
|---|---|
| Order events between shards | Each would have to know whether the other's rule is due. A stop would wait for a building that may be cut off. |
| Give such rules one home unasked | A rule's home would depend on other rules, so an edit of one would move another, and the upgrade would move stored ones. |
| **Refuse them, with the line to write** | Chosen. Nothing changes at run time. |

`EventHomes` refuses rules with different homes that take one device's events and command the same output at the same priority. It names each rule that has to move, and the `get` to put first.
Rivals that share several devices are sent to the building of the same one. If the `get` uses a variable from a line above it, that test has to become an `if`.

A stored site keeps such rules, with a warning, and their events stay unordered until it is edited. The soak draws again when its rules, or those of an edit, are refused.
`EventHomesTest` has the cases.
