# A token with an at sign could not override

**Found by.** It was among the known issues of 0.4.0.

**Cause.** The console names a plain token's holds `client:NAME`, and left the `@` in, which no owner may have.

**Fix.** It writes a colon, as the API does for people. This costs nothing.

**Test.** `checks/demo/test_console_forms.py` signs in with such a token.
