# Hurried acknowledgements spent a device that clients command often

**Found by** `PacingLimitsTest#aRuleOnReadingsIsNotSlowedForWhatClientsHaveSpentThoughItsLeaderChanges`, after [acknowledgements that are awaited](../../decisions/holds-and-stages/stage-radio.md) began to come in copies. It was never released.

**Showed.** Clients commanded a valve four times a second, over two lossy hops. With the copies it reached its limits sooner, and its rule was slowed.

| eight runs | days' allowance spent | runs in which the rule fired all ten times |
|---|---|---|
| copies for every awaited acknowledgement | 2.27 to 2.47 | 6 |
| none | 1.82 to 2.10 | 8 |
| copies within a share | 1.75 to 1.90 | 8 |

**Mended.** Below `safety`, a gateway hurries a device's acknowledgements only within a tenth of a day's allowance an hour (`HurryRation`). At the default allowance that is
about a thousand over two hops. The rest come as they did before. Hurrying only for stages was the other way, and would have cost every waiting client the gain.
