# A takedown shifted pinned pages

Found by a tester, a model. **It is fixed.**

**How it showed.** A takedown of a site's first lines made a paging client miss 1,000 other captures.

**Cause.** Pages were counted from the first line that is shown.

**Fix.** They are counted from the first stored line. If no line is shown there are still no pages, so that nobody can spell out a hidden key.

**Test.** The case `takedown-shifts-pinned-pages`, which shows the bug on 0.8.0.

**Cost.** The first pages may be empty, as later ones could be.
