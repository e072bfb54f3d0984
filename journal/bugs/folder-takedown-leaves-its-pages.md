# A folder's takedown left its own page

Found by a tester, a model. **It is fixed.**

**How it showed.** After `example.org/blog/*`, `/blog/` and `/blog/?p=7` were still served.

**Cause.** Keys lose a path's last slash, and the prefix had it.

**Fix.** The pattern also gives the prefixes of the folder's page and of its queries. Not covered: an exact URL's POST requests ([tried and undone](page-takedown-hides-other-posts.md)), a DNS record under a Java indexer's key, and other ports of an IPv6 address. No prefix names just those.

**Test.** The case `folder-takedown-leaves-its-pages`, which shows the bug on 0.8.0.

**Cost.** None.
