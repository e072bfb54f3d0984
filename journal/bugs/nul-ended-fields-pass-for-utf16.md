# Fields that end in NUL passed for UTF-16

Found by a tester, a model, in a fix that was not yet released.

**How it showed.** ASCII keys with two such fields of fixed width were refused as UTF-16BE.

**Cause.** [The new proof by line ends](utf16-commits-as-keys.md) took each NUL LF for one.

**Fix.** That proof also needs a byte that is not plain ASCII or NUL.

**Test.** `input/nul_ended_fields_pass_for_utf16`.

**Cost.** None.
