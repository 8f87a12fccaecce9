# A client crashed another building's leader

**Showed.** A glob followed by 1,998 lines on a store bag passed the limit of 2,000 lines, and the other shard threw as it read them.

**Cause.** The limit was checked only at lines on devices.

**Fix.** The home counts all lines before it expands any, and also bounds the text that globs come to, which could have been a message of 256 MB. A shard that is sent too many by a 0.2.0 home fails that branch as `invalid`.

**Cost.** Globs that expand to over 2,097,152 characters are refused.

**Test.** `LanguageTest.linesThatAGlobMakesTooManyAreRefused` and `aGlobCannotMakeAMessageOfAnySize`.
