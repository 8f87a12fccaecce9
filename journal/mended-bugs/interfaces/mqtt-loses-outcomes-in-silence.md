# The bridge lost outcomes and did not say so

**Showed.** Outcomes were lost when the broker's connection broke, and while the bridge restarted, with nothing on `rouse/missed`.

**Cause.** A failed publication was only logged, and a new bridge has no place in the stream.

**Fix.** `UnconfirmedEvents` keeps each outcome until the broker acknowledges it, and sends the rest first on the next connection. A bridge that starts publishes an uncounted gap for each building.

**Cost.** An outcome may come twice. The first start of all also tells of a gap.

**Tests.** `UnconfirmedEventsTest`, `test_mqtt`.
