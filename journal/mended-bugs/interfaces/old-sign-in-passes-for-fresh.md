# An old `auth_time` passes for a fresh sign-in

**Found by** comparing Rouse with OpenID Connect's rules, against a mock.

**Showed.** A provider that ignored `prompt=login` signed the next person at a shared computer in as the last, with an `auth_time` eight hours old.

**Fix.** The request has `max_age=300`, which obliges a provider to send `auth_time`. Rouse refuses a token without it, or one that was issued over five minutes after it. Both times are the provider's,
so no clocks are compared. No coordinator remembers when a sign-in began, so the bound cannot be exact: within it, only the prompt protects.

**Test.** `OpenIdClientTest`.
