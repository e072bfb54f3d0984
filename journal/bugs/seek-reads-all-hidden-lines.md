# Seeks read all hidden lines

Found by a tester, a model. **It is fixed.**

**How it showed.** With a URL's early years taken down, each one-line answer cost 8 to 10 MB.

**Cause.** A read jumped only over the prefixes that a step had ended in.

**Fix.** It also jumps over the first 16 taken-down prefixes within its bounds. Jumping over all would cost a call for each of a long takedown's prefixes.

**Test.** The case `seek-reads-all-hidden-lines`, which shows the bug on 0.8.0.

**Cost.** Up to 16 more calls for a query that spans takedowns.
