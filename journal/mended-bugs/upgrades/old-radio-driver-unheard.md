# A radio driver written for 0.2.0 would have gone unheard

**Showed.** By reading. It was never released.

**Cause.** Dating frames had added a time to the datagrams `Attach` and `Arrived`, in place. An old driver and a new gateway would have dropped each other's as malformed.

**Fix.** The dated ones are kinds of their own. A gateway sends both greetings until it has had a dated frame, and takes both kinds of frame.

**Cost.** With a driver that dates nothing, a paused gateway cannot tell that a frame has waited for it, as in 0.2.0. Such a driver is sent two datagrams a second that it does not know.

**Test.** `RemoteRadiosTest.aDriverThatKnowsOnlyThePlainGreetingServesAGatewayWithFramesOfTheFirstKind`.
