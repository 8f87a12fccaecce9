# The console offers a release that the token lacks

**Found by** a review, by reading.

**Showed.** A person with `operator@ward` and `safety@office` was offered the release of a `safety` hold in the ward.

**Cause.** `/v1/me` said only whether the token may use `safety` anywhere.

**Fix.** It lists `safety_zones`, and the console goes by those.

**Tests.** `test_a_safety_hold_has_a_release_only_where_the_token_may_use_safety` in `checks/demo`.
