# A drive that answered a write after 1.2 s was written for ever

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The first line of a part was written once a second without end, and the second never.

**Cause.** A write counted only once the drive had answered it within 1 s, whatever the register showed.

**Fix.** A write whose try got no answer counts as made when a survey shows it, and all the writes before it.

**Cost.** None.

**Test.** `CommittedWritesTest.aWriteThatIsAnsweredTooLateIsNotRepeatedOnceItShows`.
