# A shared counter kept a `when for` rule from ever firing

**Found** by an independent test of [an earlier fix](next-tuple-inherits-a-when-for-timer.md), on real processes. A `safety` rule waited for 5 s of smoke and took a counter, which a client raised every 2 s.
It did not fire in 18 s, and left no record or alarm. A token that was taken and put back did the same. Release 0.4.0 fired after 5 s.

**Cause.** That fix restarts the timer for each tuple that is newer than the match, and a tuple that is put back has a new id.

**Fix.** In a rule with other lines to wait for, a tuple that replaces another in one step takes over its age. A request that is rewritten still waits the whole time: its values differ, and the rule sends them on and puts nothing in its place.
Exempting all `safety` rules was passed over, since their "unless cancelled" delays matter most.

**Cost.** A request that one commit renews, beside other lines, keeps its age if its values are the same or unused. Tokens that are lent and returned in separate commits still restart the timer, unless one stays from the start.
That run is the same as one of overlapping requests that are each cancelled in time. The manual says to take such a token in `do`.

**Tests.** `TimedTokenTest`, of whose six cases four failed before, and the case `shared-counter-starves-a-when-for`.
