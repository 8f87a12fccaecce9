# The manual gives each fact one home

**Problem.** The manual had 64,900 words by `wc -w`. The promises, the rules and the guides repeated one another, and a review found passages that a controls engineer could not predict.
The aim was under 50,000, with no fact lost.

| Option | Result |
|---|---|
| Keep one home for each fact, and link to it | Done. The guides say how, and the promises give the exact conditions. |
| Leave to `--help`, `/metrics` and the OpenAPI document what they say | Done. The tables of commands, requests and metrics went. |
| Move maintainers' details to the decisions that they belong to | Done, for about 3,300 words. Most of their headings end in "in 0.5.0". |
| Rewrite the hard passages around an example | Done for a superseded stage, a held `rd`, a token beside `when for`, an overtaken proof and numbers in alarms. Most got longer. |
| Drop the edge cases of the guides | No. Each is something that a site can meet. |
| Move the radio protocol out, at 5,500 words | No. It is what a maker of hardware needs. |
| Shorten the sentences | No. Density was the complaint. |

**The aim was missed.** The manual has about 56,000 words. The wrong guess was that repetition made up a fifth of it. The guides shrank by only a tenth, since most of their length is behaviour that
stands nowhere else. A much shorter manual needs a product with fewer cases.

**The check.** A script listed each number and code word of an old page that the new one lacked. Each was then found on another page, in `--help`, in the OpenAPI document or in the journal, or was part of an
example or the name of a module or class. That cannot notice a lost fact that has neither.
