# A cleared place kept a removed URL

A tester, a model, found it.

**How it showed.** After `merge --remove-prefix URL` and `backup --from-scratch --keep 1`, the list of spans still had the URL.

**Cause.** Spans start at the table's splitters, which are starts of keys that it once had.

**Fix.** With `--from-scratch`, empty spans are left out, and a start that shows over one byte more than the span's first key is replaced by a start of that key. A segment whose metadata names other keys is not copied as it is. The table's text model is still copied, although it was learnt from the removed keys too.

**Test.** The case `cleared-place-keeps-removed-url`.

**Cost.** One look-up a span. The next backup reads the chains of the spans whose starts have moved.
