# A page's takedown hid other pages' POST requests

Found by a tester, a model. **It is fixed.**

**How it showed.** `--url a.org/index.php` also hid the POST captures of `index.php?id=7`.

**Cause.** [An earlier fix](folder-takedown-leaves-its-pages.md) added the prefix `?__wb_method=`. A key sorts the URL's query and the body together, so that prefix names other URLs too.

**Fix.** That prefix is undone, since the next `submit` leaves hidden keys out for good. A URL's POST captures are now [told by their `url` field](page-takedown-leaves-its-posts.md).

**Test.** The case `page-takedown-hides-other-posts`, which failed with that prefix.

**Cost.** None.
