# An ignored write passed for rounding (mended)

**Found by.** The seeded simulation of wired equipment.

**Showed.** A drive at 20.0 acknowledged 20.3 and ignored it. The part was `applied`, since the reading was within 2%.

**Two runs that cannot be told apart.** A drive that keeps whole numbers gives the same answers to the same requests.

| option | why not, or why |
|---|---|
| Demand a `tolerance` | It refuses nearly every site. |
| Exact by default | A drive that rounds shows `override` and refuses a `safety` stop, as [it once did](small-rounding-locks-equipment-out.md). |
| Learn how a point rounds | One more guess. |
| **Say that it is unknown** | The device stays in service, and nothing false is said. |

**Fix.** Without a `tolerance`, a reading near the command counts only if the write moved it. Otherwise the part ends as `dropped`, and its alarm says to give a `tolerance` if the equipment rounds. That is saved, so sending the value again or restarting the gateway does not make it `applied`.

**Cost.** A loop on a drive that rounds raises `dropped` until its point has a `tolerance`. `FailedRequestsTest` expected such a step to be `applied`, and now expects that only with a `tolerance`.

**Tests.** `ModbusLimitsTest.aSmallChangeThatADriveAcceptsAndIgnoresIsNotApplied` and `DoubtfulWritesTest.aSmallChangeThatMovedNothingIsUnshownAgainAndAfterARestart`.
