# A BACnet subscriber keeps an old value

**Found by.** An independent test of the connectors, in part by reading.

**Showed.** A subscriber to an object that an edit removed was told nothing. A confirmed notification whose four tries were all lost was never sent again.

**Cause.** A subscription ended silently with its object, and a value counted as told once it had been sent.

**Fix.** The last value of a removed object is sent with the fault flag. An unanswered notification is tried again after 30 s, for as long as its subscription lasts.

**Cost.** A dead client whose subscription has no lifetime is sent four packets for each object every 42 s.

**Test.** `SiteDeviceServerTest.aSubscriberToAnObjectThatIsRemovedIsToldOfAFault` and `aConfirmedNotificationWhoseTriesAllFailedIsSentAgainLater`.
