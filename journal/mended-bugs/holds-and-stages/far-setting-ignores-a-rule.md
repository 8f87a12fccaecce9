# A rule's out-of-range order to a setting at another site committed, and was ignored

**Found** by reading. A put to another site travels after its commit, so the setting's building cannot refuse it. A constant order is checked with the site's files, but one that the rule works out was checked nowhere.

**Fix.** The site's check refuses such a rule, and names the two ways that are checked: a rule at the other site, or `across sites`. Clamping on arrival was passed over, since the commit would record a value that never stood.

**Left, by reading.** A site that was stored with such a rule runs as before until its next edit. An order that is on its way while an edit narrows the range is still passed over.

**Test.** `BuildingTableTest#aRuleSendsASettingAtAnotherSiteOnlyAnOrderThatIsKnownToBeSound`.
