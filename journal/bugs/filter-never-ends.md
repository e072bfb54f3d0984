# A reader's filter ran for good, or took ten times `--memory`

**Found by** independent testing of 0.6.0, by a model. `(?>(*ACCEPT)^)+` kept a thread busy until the node was restarted, and a recursive pattern took 628 MiB.

**Cause.** Users' patterns went to Boost.Regex, whose own limits cover neither.

**Fix.** PCRE2 matches them (`src/http/cdx/pattern.cpp`), with a limit on its heap, and a callout at every step that ends a line's filters after 250 ms of CPU. A look-up that has used half a second of CPU becomes a transfer, which ends when its client leaves.
RE2 is bounded by design, but lacks the lookaheads and back references that Python and Java have and that 0.6.0 took. PCRE2's `match_limit` alone is not enough, since one step can pass over a megabyte.

**Test.** `tests/cases/cdx/filter_never_ends.py`, `tests/cases/cdx/filter_takes_memory.py`, and `tests/test_http_limits.py`.

**Cost.** A new library, linked statically. Callouts slow each match; that was not measured. `^` and `$` no longer match at a line end inside a field, as in Python.

**A tester's try at this fix.** Java's `\p{Digit}`, which Boost took, silently matched nothing; such classes are now translated, and an expression with a backslash that does not compile gets a 400. A repeated group needed more than 2 MiB on a URL of 8 KB, so the limit is 4 MiB, as Boost's was.
