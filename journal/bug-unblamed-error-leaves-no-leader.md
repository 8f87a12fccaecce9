# An error that meets every leader's tick leaves its building without one (open)

An internal error in a tick, or in a gateway's message, has no input to set aside. Each leader gives up its term, once a second, and the building
serves nothing while the error repeats. Its nodes and the other buildings go on. It takes a second bug to bring this about, and none is known.

No fix was tried. Leaving out the part of the tick that throws would serve transactions while holds do not end or deadlines do not pass, which is a wrong answer in place of none.

`InternalErrorTest.norDoesItKeepItsBuildingFromServing` is the expected failure.
