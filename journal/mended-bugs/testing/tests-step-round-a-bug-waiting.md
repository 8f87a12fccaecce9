# A rule lost its turn at a promised point

**Showed.** `WaitingTest` took its sample at 5.5 s. At 2.5, 3, 7.5 and 8 s, in 0.2.0, a younger match promised the fan again, and the older committed at 54 s.

**Cause.** A place in the line belonged to one attempt. When its deadline fell just as the point came free, the next attempt had no place, and was passed while it met its sleeper.

**Fix.** The place belongs to the rule. Keeping it for the usual 1.2 s was tried first, and mended 2 of 9 failing cases: an attempt whose last look starts a round is followed by a pause of seconds. So a place now outlasts that pause, once for each time that the point was found kept.

**Cost.** If the match ends during that pause, a later `then` on the point can wait up to 7.2 s for nobody. At another building's point the place still lasts 1.2 s.

**Tests.** `WaitingTest`, with 96 mixes of wake period, sample time and a gateway's restart. Nine failed before the fix. Its hog used to promise a put into a full slot, which is now refused, so a device that dies at the decision keeps the point promised instead.
