# An event of a withheld part is taken twice

Open. **Found by** reading, and shown on real processes at two sites.

**Shows.** A transaction in `b` takes an event from `a/pump`, stores its value, and starts that pump. An exempt rule overtakes it, and the pump's part is `dropped`, with its alarm.
The stored value stands, and the event is still in the pump's bag. A second transaction takes it, and both answers show a `get` of the same id. This breaks "No tuple is taken twice".
It needs a `get` and an unsafe command on one device.

**Cause.** A device has one part for all its lines. Withholding releases that part, and `TransactionFacts.resolve` drops all its ops, the `get` too.
The checks also leave all those ops out of the commit, so they do not see it.

| Option | Why it was not done |
|---|---|
| Remove the event from the store alone. | The device would keep it, and one that never expires would fill its room. |
| Refuse such transactions. | They are valid in 0.4.1, and nearly always safe. |
| Keep the tuple claimed, and take it in a transaction of its own. | It looks right, but needs a new logged debt. |

**Test.** `OvertakenByExemptTest#anEventOfAWithheldPartIsNotTakenAgain`.
