# A restless sensor paid for votes that nobody used

**Found by.** The author of the fix for [wide-rule-waste-is-underbooked](wide-rule-waste-is-underbooked.md).

**How it showed.** At a round trip of 700 ms between coordinators, a rule on a reading that changes every second never commits. In five minutes its sensor spent 1.7 days' allowance beyond its reports.
It needs no slow network: with quick outcomes and a rule that never matches, the same sensor spent 0.05 of a day in five minutes, where the table allows 0.25 in an hour.

**Cause.** The sensor offers a vote with each report, and listens for its outcome. A device cannot tell an offer that was used from one that was not, and the shard's rations book only rules' attempts.

**Fix.** The shard marks the release of a number that served no part. The gateway books how long each such offer was held, and past a fortieth of a day's allowance briefs the device to make none. That works on firmware of 0.2.0 too.
A device that has only offers, and whose reports have gone unanswered for a second, now counts its listening with its reports, as it does without offers. Seed 8015537 had overspent that way in an outage.

**Tried.** Ending the offers alone doubled what the sensor spent in all, from 0.38 to 0.77 of a day in five minutes at a round trip of 200 ms: it then listened for its slow "logged" instead. So the brief also has it nap
through that wait, and it spends 0.28. The first version also trusted its blind copies of the brief, which a sleeping device had missed. An offer now shows that.

**Cost.** While its offers are off, a firing that the sensor sets off needs a prepare. That lasts about half an hour at a time. If the log was slow, a lost report is repeated after up to 255 ms.

**A second cause.** Once merged with other fixes, the test at 700 ms spent 144,229 µC of 129,600. A reader whose pinned reading has changed moves to a new part within its round, and a round that failed was booked for its
last part alone. Three of the parts that it had left cost 5,600 to 9,200 µC each. A claim now carries the cost of the parts that it has left, and a failed round books that too. The test spends 121,874 µC.

**A third cause.** At a round trip of 900 ms the sensor still spent 180,119 µC of 129,600 in five minutes. A pinned sensor that holds readings back listens for nearly all of its lock: one of 2.3 s cost 13,500 µC and was booked at 6,900.
It is now booked so, with the time for which its release waits for the log. And a round whose reader had moved to a new part was not seen to have failed of a restless reading, so it was not held back early. It now is. That run spends 71,018 µC.

**A fourth cause.** At 720 ms the sensor spent 141,604 µC in half an hour. Once its reports are a day ahead it sleeps after each, and is called for its "logged". The firmware put those calls on the account
of transactions, about 12,000 µC in each ten minutes with no round at all. One call after each such report now counts with the reports, as the listening that it replaces does. That saves no charge, but no longer raises the
device's level. The hour at 720 ms now has 87,547 µC of waste, and those at 640, 680, 800, 860 and 900 ms keep to the table too, the worst with 126,165.

**What is left.** Two of eight hours still broke the table.

- At 940 ms the sensor took 44 locks unasked in four minutes, for 257,837 µC. The shard declined them all, and the gateway booked none as an offer. They seem to be votes at the calls that bring "logged".
  To stop those would also change how crowds vote when a log is slow, and was not tried.
- At 530 ms the rule commits now and then, and each commit clears its failures. The sensor spent 1,190,406 µC, where a rule on readings and its waste may take 1,166,400.

**Tests.** Those in `PacingLimitsTest` with a restless sensor.

## How it was mended

In one hour a valve had 123 wake calls for seven rounds. By reading, a release that comes seconds late needs a call, the device answers a call with a new vote, and that is declined as late.
The gateway now books a vote at a call that is declined after 200 ms or more with the unused offers, and briefs the device to give none while the log is slow. With that and [the breaker](../../decisions/devices/breaker.md), the hours at 720 and 940 ms hold. That at 530 ms was run again after 0.4.0, and holds too. `PacingLimitsTest` keeps it.
