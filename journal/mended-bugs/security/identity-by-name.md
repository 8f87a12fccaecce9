# Two people with one name were one person

**Found by.** A reading of the manual, which asked for a claim that is unique and fixed, but defaulted to `preferred_username`.

**Cause.** A session had only a name. Namesakes shared their holds, their records in the audit and their revocation, and whoever could edit their name could become another.

**Fix.** A person is a digest of the provider's issuer and subject. The directory remembers each one's first name (`People`), and gives a later namesake a digest after it. Backups keep the list, since they keep holds.

| passed over | why |
|---|---|
| The subject as the name | Nobody can read it, and holds that stand would lose their owner. |
| Comparing only live sessions | Holds outlast them. |
| Following a changed label | The person's holds would stay behind. |

**Cost.** About 50 bytes of the directory for each of up to 5,000 people, from cluster version 5. A name from before goes to the first who signs in with it. A new issuer makes everybody a namesake.
Somebody who signs in to an empty cluster before its restore keeps that name, whoever had it in the backup.

**Tests.** `PeopleTest`, `SignInSettingsTest`, and `checks/demo/test_people.py` with a real provider.
