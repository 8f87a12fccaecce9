# A tuple inherited another's `when for` timer

An independent test on real processes found it. A rule took a request after 2 s of its 10, because an older request had been cancelled meanwhile. Only a device's events told matches apart.

`TimedTuples` now ends the match when a tuple comes to stand in that was not there when the match began, just as the rule's own commit does. Restarting only the timer was passed over, since two requests that are each cancelled in time would count as a missed match.
Ending the match at every change of tuple would let the borrowers of one token hold up a rule for which another has always been there.

The cost is that the newcomer's time counts from the other's going, and not from its own coming. 13 of the 14 cases of `TimedTupleTest` failed before.
