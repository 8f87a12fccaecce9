# A restored mark hid a new fire

An independent test of the operator's tools found it. A backup was taken during smoke, which cleared. After the restore, new smoke sounded no siren and left no record.

The backup says that the match has fired. A device that joined after a pause counted as having observed all along, which after a restore includes all the time that the backup has lain.

A restored sensor's first sample now follows a blind time, as after a power cut. So a `safety` rule fires again with `may_be_repeat`, and any other gets `may_have_missed`.
On an aggregate, a `safety` rule or another building's fires again with no such mark, since [the aggregate lost its value](restored-reading-moves-plant.md).

The first try reused the flag of a wiped device. That erased the sensor's trend back to its last contact, which `SeededTrendsTest` caught. Dropping the backup's marks was passed over, since every dose would be given again.

The cost is one logged flag of cluster version 5, and those repeats and records for each match that stands through a restore. The six cases of `RestoredReadingsTest#aMatchThatHadFiredInTheBackupIsInDoubt` failed before.
