# Pages shift when their table changes

A limit that a model took from the manual. **It is open.**

**How it shows.** A client reads page 0, lines are added before the page's end, and its page 1 then repeats captures. After a removal it skips some.

**No fix is possible** for a client that names no version. One client has read page 0 of version 1, and another, with the same token, page 0 of version 2, which has a page of new lines in front. Both now send the same bytes for page 1.
The first needs the lines after version 1's first page, which are version 2's page 2. The second needs version 2's page 1. Any answer is wrong for one, and to refuse both is to refuse all paging by the clients that it is meant for.
Going on with version 1 for everybody would hide confirmed lines from the second.

A client that can say what it has read is safe. `NAME@VERSION` pins a table, resume keys hold in any version, and `If-Match` gets a 412 after a change, on a view too.

**Test.** The case `pages-shift`, marked. `tests/test_cdx_paging.py` shows `If-Match`.
