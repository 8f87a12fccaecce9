# A sign-out reported success while its session worked at a site

**Found by.** An independent reading of the clients.

**Showed.** With a site's line down, a sign-out at a data centre succeeded. The session went on working at the site.

**Cause.** The catalog answered once the coordinators that it heard had the change. Only a revocation waited for the shards and named the sites out of reach.

**Fix.** A sign-out is a revocation. It fails with the names of the places where it does not hold yet, and the client forgets the session all the same.

**Cost.** A sign-out takes up to 5 s, and exits with 1, while a building has no leader or a line is down.

**Test.** `SiteAloneTest.aSignOutNamesTheSiteWhereItsSessionStillWorks`.

**Beside it.** After `rouse logout`, commands use the folder's own token if it has one. That is as designed, since whoever runs them can read the file, and `test_people.py` asserts it. `logout` now says so.
