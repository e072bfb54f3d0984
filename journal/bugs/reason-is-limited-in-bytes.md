# A takedown's reason was limited in bytes

Found by a tester, a model.

**How it showed.** A reason of 600 Cyrillic letters got 400, though the API allows 1,000 characters.

**Cause.** The check counted bytes.

**Fix.** It counts the characters of UTF-8.

**Test.** The case `reads/reason_is_limited_in_bytes`.

**Cost.** A reason may take 4,000 bytes.
