# One URL broke an XML answer

Found by a tester, a model. **It is fixed.**

**How it showed.** A URL with U+FFFF made the answer for its site unparsable.

**Cause.** XML forbids U+FFFE and U+FFFF, though they are valid UTF-8.

**Fix.** Both become U+FFFD, in every element.

**Test.** The case `one-odd-url-breaks-xml-answer`, which shows the bug on 0.8.0.

**Cost.** None.
