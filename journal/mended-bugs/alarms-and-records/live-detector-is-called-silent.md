# "May have missed a match" is raised though no detector died (meant)

**Found by.** The tester of the alarm for [dead-detector-hides-the-next-fire](../matches-and-time/dead-detector-hides-the-next-fire.md).

**Showed.** One fire reached a second detector while the gateway of both was down. The alarm was raised, though the first detector was back moments later with the same smoke.

**Why it stays.** When the second detector's reading comes, nothing says that the first will return. The alarm says "may", and the manual now names this case.
