# A view counted equal takedowns twice

Found by a tester, a model.

**How it showed.** A table's first takedown was refused at 60% of the limit, because another table of a view had the same one.

**Cause.** A view's reader holds the lists of all its tables, and the check added them up even if they were equal.

**Fix.** Equal lists count once. Different lists still share the limit, since one reader must hold them all. The message names the view, and the manual says so.

**Test.** The case `takedowns/view_shares_takedown_limit`.

**Cost.** None.
