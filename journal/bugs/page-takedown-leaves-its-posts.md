# Page takedown leaves its posts

Found by a tester, a model. **It is open.**

**How it showed.** After `takedown add --url` of a URL with a query, or of an ASP.NET form, that URL's POST captures are still served, with no warning.

**Cause, by the tester's reading.** src/http/cdx/surt.cpp:249 covers POSTs only if the URL has no query and `__wb_method` sorts first. `api?id=7` has `api?__wb_method=post&id=7&q=x`, and `__VIEWSTATE` sorts before `__wb_method`.

**Fix.** None yet. A prefix for them was [tried and undone](page-takedown-hides-other-posts.md).

**Test.** The case `page-takedown-leaves-its-posts`, which is expected to fail.
