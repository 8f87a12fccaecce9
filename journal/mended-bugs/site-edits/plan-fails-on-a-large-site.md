# `rouse plan` failed on a large site

**Found by.** A trial of the tenfold campus, whose `points.csv` has 21 million characters.

**Showed.** "No coordinator answered", every time.

**Cause.** The client's JSON reader kept Jackson's default of 20 million characters for one string, and a site's file is one string. The client took the failure for a lost answer. The API's own reader had been given a higher limit.

**Fix.** The client's reader has no limit of its own on a string.

**The rest of the kind.** Each command that carries a site was then run on that campus: 400,000 devices, 140 buildings, one coordinator with 8 GiB and no gateways, on seven cores of a machine that was asked for twice its cores. One run each:

| command | took |
|---|---|
| `apply`, the first and a second | 52 s and 23 s |
| `rollback`, `replace`, `backup` | 19 s, 5 s and 9 s |
| `restore`, with its comparison | 115 s |
| `keys` | 53 s, and then 22 s |
| `plan` | stopped unfinished after 236 s, and then 100 s |

`plan` and `keys` were slow for a second reason. They paged through the devices of all buildings, and each page asks every building for a page. They now list one building at a time, which gave the second figures. The machine's load was not the same for both.

**Tests.** `AdminRoutesTest.aFileOfTwentyMillionCharactersComesBackWhole`.
