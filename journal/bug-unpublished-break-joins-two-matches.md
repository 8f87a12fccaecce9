# Two matches may count as one when the break between them comes late or never

Open. Three soak seeds failed at cc4abc46. In each, the check may be wrong and not the product. That is not proved, so
the checks are unchanged.

| Seed | Check | What the record shows |
|---|---|---|
| 10113032 | `no-silent-miss` | The rule had fired. The sensor published the break 0.8 ms before it was wiped, and rejoined with the old reading. The second match has no attempt. |
| 10110975 | `no-silent-miss` | Two brief matches lie around a power cut of 21 ms. The sample between them lasted 1.5 ms and was never published. The check finds no attempt for the second. |
| 10113549 | `no-match-forgotten` | A locked sensor held back a match, a break and a match, taken by 2,691 ms, until 5,165 ms. The rule was not tried from 6 s to 98 s. `RuleWatch` dates a break by its publication, so it would not credit an earlier `superseded` attempt to the second match. |

`OpenSeedsTest` replays the three seeds.
Seed 10113032 still failed at 47ec65c3 but passes in that test. Why is not known.
