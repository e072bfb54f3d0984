# An emptied collection refused posts

Found by a tester, a model.

**How it showed.** After `/delete` had emptied a collection, a post with one line twice was refused on every try.

**Cause.** That of [the large post](large-post-refused-for-false-repeats.md), since an empty range is sorted anew.

**Fix.** The same.

**Test.** The case `cdx/emptied_collection_refuses_posts`.

**Cost.** None.
