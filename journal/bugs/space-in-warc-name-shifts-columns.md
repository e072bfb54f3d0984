# A space in a WARC's name moved a CDX line's fields

**Found by** a tester (a model). `length` and `offset` came out as dashes, and `filename` as the length.

**Cause.** A table keeps no header, and the first layout that fitted from the right was taken.

**Fix.** `cdx_columns.cpp` tries each layout with the spare spaces in the URL, the type or a file name, and takes the reading that is least unusual. Trailing spaces are dropped.

**Test.** The case `space-in-warc-name-shifts-columns`, and a property test in `cdx_columns_test.cpp`.

**Cost.** Not measured.

**Left as it is.** A line that is also a well-formed line of a wider layout is read as that, such as `2020 crawl.gz` in the layout of nine columns.
