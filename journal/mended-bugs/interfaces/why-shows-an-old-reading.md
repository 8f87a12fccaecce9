# why-shows-an-old-reading

**Showed.** With a gateway down, `why` said that a line "is not met" by a reading of 640 while the sensor read 1,240, and that the device's health was ok.

**Cause.** It read the bags, and the bag `health`, which waits before it gives a cell up. The lists already went by the logged outage.

**Fix.** `BagDoubts` says why a bag may not be what is so now: a device that is not observed or has a command pending, an aggregate or `health` that does not yet show an outage, or a copy from another building.
The answer begins with those, and each line carries its own in `doubt`. The field `verdict` keeps its words, since programs read them.

**Limits.** An outage is known only once the leader has missed the gateway. A copy is always marked, since its feed does not carry the health of its device.

**Test.** `test_nothing_passes_for_the_present_while_a_gateway_is_down` in `checks/demo/test_console_seen.py`, which fails on 0.4.1, and `SiteListsTest`.
