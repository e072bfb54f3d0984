# A table's token took other names

Found by a tester, a model. **It is fixed.**

**How it showed.** A token for one table made a view under the name of a removed table, whose readers then got its keys.

**Cause.** [A view's rights](view-rights-go-by-its-name.md) had just been made to go by its tables alone.

**Fix.** A name that is not yet a view needs the right to that name too, as in 0.8.0.

**Test.** The case `table-token-takes-other-names`, which failed after that earlier fix.

**Cost.** One more call for such a token.
