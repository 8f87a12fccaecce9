# The console showed a part as the whole

**How it showed,** and the fix for each:

| showed | cause | now |
|---|---|---|
| Eight of 39 tuples as "The bag holds", in `rouse why` too. | The answer did not say that it was cut. | It has `more_tuples`, shown as "and 31 more". |
| After a failover, a timeline lacked devices, and "in 5 min" lacked counts. | A new leader has nothing from before it took over, and did not say when that was. | `/v1/waits` and `/v1/timelines/ID` name such buildings in `new_leaders`, and the pages say so. Such a timeline has no `done_us`. |
| The history card was 15 s old. | It is fetched that seldom. | It gives its age. |
| "Go on at" offered a dead node. | It kept every address that it had seen. | It offers those that were up at the last answer. |
| A date inside a user's text was rewritten. | Every date in a leader's sentence was moved to the site's zone. | Only the decision's own time is. |

**Tests.** `test_console_states` for the pages; `ConsoleTest` and `InspectionTest` for the answers. The history card's age has none.

**Cost.** A failover in any building takes `done_us` from the timelines that began before it.
