# A failover lost the alarm `exempted`

An exempt rule at home in one building commanded a fan in another, against an interlock. If the fan's leader changed between its promise and the commit, nothing raised `exempted`.

The names of the passed interlocks were only in the leader's `Branch`. From cluster version 6 they are in `Prepared`, and a promise is made again if they change.
The new leader could instead have judged the command again, but the outputs may have moved by then.

The scenario `interlock-exempt` [showed it](../../decisions/testing/two-checks-of-the-shard.md) with a snapshot after its fourth entry. While a cluster is at version 5, the alarm can still be lost.
