# `init` failed on a long gateway name

**Showed.** A name that `check` accepts gave a folder's name of over 255 bytes.

**Cause.** Each byte that is not ASCII takes three in that name.

**Fix.** Such a name is cut short, and ends in a digest of the whole. Shorter ones are as they were.

**Cost.** None.

**Tests.** `CredentialsTest`.
