# Page takedown leaves its posts

Found by a tester, a model.

**How it showed.** After `takedown add --url` of a URL with a query, or of an ASP.NET form, that URL's POST captures are still served, with no warning.

**Cause.** A takedown had only prefixes, and a POST's key has the request's body sorted into the URL's query. `api?id=7` has `api?__wb_method=post&id=7&q=x`, and `__VIEWSTATE` sorts before `__wb_method`.

**Fix.** A prefix for them was [tried and undone](page-takedown-hides-other-posts.md), since none names just one URL's. A takedown now has a third list, of URLs (`src/delta/hidden_urls.h`).
Among the lines whose key has that URL's path and any query, it hides those whose `url` field is that URL. Readers and jobs share the matcher, so the code that reads CDX lines moved from `src/http/cdx` to `src/cdx`.

**Test.** The case `page-takedown-leaves-its-posts`.

**Cost.** A new field in a takedown's record. Under a takedown of a page, each line with that page's path and a query is parsed when it is read. A takedown that 0.8.0 stored has only its prefixes, so it must be added again to cover POST captures.
