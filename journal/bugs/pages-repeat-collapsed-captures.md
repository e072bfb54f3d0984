# Pages gave captures that one long query collapses

Found by a property test, which a model wrote.

**How it showed.** With `collapse` or `collapseTime`, each page began afresh. So the pages together had captures that the same query without `page` leaves out.

**Cause.** `collapse` saw only the page's own lines.

**Fix.** Such a page is a stretch between two keys, and looks back as a seek does, until `collapse` is in the state that a whole scan would have. A page without a match does not look back. Resume keys were right already, since they name a line that is kept.

**Test.** `tests/test_cdx_paging.py`, which compares pages and resumed answers with one long query, on tables and views.

**Cost.** Such a page reads back to the last match before it, or with several fields to the last change of the first.
