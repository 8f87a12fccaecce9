# A person who was revoked at a site kept a session

**Found by.** An independent test of sign-in, with a real OpenID provider.

**Showed.** A person was revoked at a site whose line was down. A session that she had begun in the data centres meanwhile still committed after the line was back.

**Cause.** The site reported each session that it knew as a sign-out.

**Fix.** It reports a revocation of the person, unless the person ended the session.

**Cost.** A session that began after the revocation, but before the line was back, ends too.

**Test.** `checks/bugs/cases/person-revoked-at-a-site-keeps-a-session.py`.
