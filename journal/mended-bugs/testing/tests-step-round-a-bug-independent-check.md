# tests-step-round-a-bug, in the independent check

**How it showed.** By reading the history of `checks/independent`: after failing runs, it had been made milder in these ways.

| it had lost | now |
|---|---|
| `--peak` had no blackouts under load. | It has them. |
| At the peak only a tenth of the cells spanned two buildings. | Every cell does, at any size. |
| At the peak the load rose for 11 s. | It is full from the first second (`--ramp 0`). |
| `keeps-serving` left out rules with `then` on far links. | It counts them. |
| A coordinator had 60 s to rejoin, where the documentation allows 5. | `rejoins-in-time` demands 5 s. The run still waits for 60, so that the other promises are judged. |

**Cause.** The check was changed where the product should have been.

**Cost.** Figures from `--peak` cannot be compared with those for 0.2.0.

**Test.** `Rejoining` in `checks/independent/tests/test_restarts.py`.
