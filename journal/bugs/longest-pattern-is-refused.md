# A pattern of 4,096 bytes was refused

Found by a tester, a model, in release 0.8.0.

**How it showed.** It failed as "not an absolute path".

**Cause.** The limit was off by one, and shared another message.

**Fix.** It allows 4,096 bytes, and has a message of its own.

**Test.** `input/longest_pattern_is_refused`.

**Cost.** None.
