# Spaces shifted the seven columns

Found by a tester, a model. **It is fixed.**

**How it showed.** With `showResumeKey=true`, a type with a space made a client read `200` as the digest.

**Cause.** The values were joined by spaces, with their own left in.

**Fix.** In those seven columns a space is written as `%20`. `fl` and `output=text` still give the text itself, since they may name a file; `output=json` is unambiguous.

**Test.** The case `spaces-shift-seven-columns`, which shows the bug on 0.8.0.

**Cost.** None.
