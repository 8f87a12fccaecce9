# A daily rule fired twice in autumn and not in spring

**Showed.** It happened to rules that take a token, or read their time from a bag.

**Cause.** Only rules that take nothing had a moment, and only a literal hour made a rule daily.

**Fix.** An hour that another line gives counts too, and a commit that ends its own match logs a spent moment. The rule then waits until that minute is over.

**Cost.** Up to two more facts a day for such a rule. The part about tokens needs cluster version 3.

**Tests.** `DailyRuleTest.aRuleThatTakesATokenOrReadsItsTimeFiresOnceWhenSummerTimeBeginsOrEnds`.
