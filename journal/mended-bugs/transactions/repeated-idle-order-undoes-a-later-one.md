# The repeat of an order that had done nothing undid a later one

**Found** by a trial of 0.5.0 on real processes.

**Showed.** `out-of-service --for 0` found nothing to do, and its answer was lost. Somebody took the device out, and the repeat put it back.

**Cause.** A building knew an order only by the action that it logged.

**Fix.** One place holds back the success of any order that logged nothing, until its id is logged as an action that no list shows. That covers `hand-back`, acknowledging and unshelving too. The same mistake was in two more places. An `apply` that changes nothing now logs its id. The repeat of a `vouch` no longer overrules a witness that has spoken since, for as long as the node runs.

**Cost.** Such an order waits for one more entry, and takes one of the 10,000 places for actions. A building does so from cluster version 7.

**Tests.** `RepeatedOrderTest#…ThatHadNothingToDo…` (two), and `AccusedDiskTest#aVouchAgainstNoWitnessServesAtOnceAndSilencesNoLaterOne`.
