# A large post was refused for repeats that the table did not have

Found by a tester, a model, in release 0.8.0.

**How it showed.** A post that flooded a range and repeated one line got "table has repeated lines" on every try.

**Cause.** The guard acted on a count of removed keys that was only a bound.

**Fix.** [That count is now exact](changed-count-too-high.md).

**Test.** `appends/large_post_refused_for_false_repeats`.

**Cost.** None.
