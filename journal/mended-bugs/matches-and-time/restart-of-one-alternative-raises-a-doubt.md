# The restart of one alternative raised a doubt

**Found by** soak seed 86012289, under `honest-doubt`. It was listed as restart-of-one-alternative-raises-a-doubt.

**Showed.** A rule committed just after one alternative's sensor had restarted. It recorded `may_have_missed`, and named a healthy alternative as unheard, which it had never asked.

**Fix.** `MissRecorder` asks the carriers first, as it does for a takeover after a commit. One that answers has kept the match up, and no doubt is left.

**Test.** `UnseenReadingsTest#aHealthyAlternativeVouchesForAMatchThroughAnothersRestart`. The seed passes.
