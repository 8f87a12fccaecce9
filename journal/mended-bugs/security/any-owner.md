# A token could hold under anybody's name

**Found by.** A review of people and scopes. The manual then stated it as a limit.

**Showed.** Any operator's token could write `hold … as client:ann`, which replaced Ann's hold and showed as hers. The person `ann` could also hold as `ann@h.org`, whose owner lies below her own.

**Cause.** Only a person's `as` was checked, and only against their own name.

**Fix.** The API refuses a hold whose owner is named after [a known person](identity-by-name.md) or another unexpired token. Rules' names were refused already. A release already needed the hold's priority, and was audited.

| passed over | why |
|---|---|
| A token holds only in its own name | It breaks `as client:janitor`, and the BACnet server's owners. |
| A prefix of their own for people | Holds that stand would lose their owner. |

**Cost.** A search of the people and tokens for each hold with `as`. A name is free until its person first signs in under version 5, and a hold that was made in it before is then theirs.

**Tests.** `HoldNamesTest`, and `checks/demo/test_people.py` with a real provider.
