# A key in the query was changed in silence

**Showed.** `?key=Tür-1` and the same key in JSON both committed. `m%FCller` and `m%F6ller` were one key.

**Cause.** Raw bytes were read as Latin-1, and bad UTF-8 as U+FFFD.

**Fix.** A query is UTF-8, percent-encoded or not, and anything else gets a 400. A path with a name in it must be percent-encoded UTF-8.

**Cost.** Such requests are now refused.

**Test.** `TransactionRoutesTest.aKeyInTheQueryIsUtf8WhetherOrNotItIsPercentEncoded` and `anAddressThatIsNotUtf8IsRefused`.
