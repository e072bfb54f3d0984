# A CDX field is right or unknown

## The problem

Indexers leave spaces in the values of CDX lines, and a table keeps no header that would name the layout. Release 0.7.0 scored every reading of a line by how unusual it was, and took the best.
Each bug had added a weight, and three more cases failed:

- `cdx-status-not-a-number`: a sound line of 11 columns with the status -1 lost all its fields.
- `cdx-redirect-with-spaces`: the offset and file were dashes or wrong, in an answer with status 200.
- `url-loses-its-end-to-mime`: the last word of a URL went to its type.

The other servers' sources were read, not run. All split at spaces and go by position. pywb's `CDXObject` checks no value, and refuses a count of columns that it does not know.
OpenWayback's `FieldSplitLine` pads a short line with dashes. OutbackCDX's `Capture` wants numbers in the status, length and offset, and its default status is -1.

## The rule

Find the digest, and count columns from there. What follows it is read by position or not at all. What precedes the status is split where the line's key says that the URL ends, or else at the only place where a type can begin.
Anything else is unknown, and a query that names an unknown field gets a 400. So does a negated filter, which used to let such a line pass.

## Options

| Option | Verdict |
|---|---|
| More weights | Not built. The best score is still a guess |
| Position only, as in pywb | Not built. `text/html; charset=utf-8` makes 12 columns, which is a layout too, with another offset |
| Try all places for spaces in the redirect and file name, and keep what agrees | Not built, for it would keep little. `- - 1043 333 my crawl.gz` is also a line of 10 columns with the file `333 my crawl.gz` |
| The rule, taking any number in a line without a hash for a possible status | 15 more wrong offsets and 55 wrong heads in the trial below. The true status may be any word, so the usual place must always count as a rival |
| The rule | Chosen |

The trial had 1,920 lines: every mix of 4 layouts, 4 statuses, a hash or none, 6 redirects, a length or none, and 5 file names. It compared the offset and file.

| | 0.7.0: right, none, wrong | Now |
|---|---|---|
| 128 lines without spaces | 80, 34, 14 | 128, 0, 0 |
| 1,792 with spaces in the redirect or file name | 352, 522, 918 | 32, 1,712, 48 |

Both read all 1,812 real lines of the National Library of Norway (from webarchive-commons) as a plain split does. Speed was not measured.

## Cost and limits

- A file name with spaces, which 0.7.0 often guessed rightly, now hides the fields after the digest. The line is still served as stored, which is how pywb asks for it.
- The 48 are narrower lines that their spaces make into sound lines of 11 columns, such as a line of 10 with the file `2020 crawl.warc.gz`. Nothing in the line can show that.
- The key proves nothing if it was made by other rules. Then `http://a.org/x odd/type, text/html` is read as a URL with a space, since only a known top-level type is taken to start a list of types.

## A tester's try

A model that did not write the rule gave 22 other lines to this program and to 0.7.0. No offset or file was wrong. Three things had got worse, and are fixed:

- A line without spaces lost its fields, or got a wrong type and status, if its digest was in Base64 or a number. The key now proves that nothing has moved.
- With a dash for the digest, a file that is named by its hash was taken for the digest. A moved digest cannot be the last word.
- `resolveRevisits` gave dashes, with status 200, for an original's unknown offset and file. That is now a 400.

**The replaced tests.** Both old ones demanded a guess, or that certain fields be withheld, so they were rightly replaced. But `AFieldIsRightOrLeftOut` compared only the offset and file of a tail with spaces. It now compares `length` and `orig.*` too.
