# Keys from other indexers

**The problem.** Browsertrix indexes with warcio.js, whose keys keep a last slash and escapes. Look-ups and takedowns made only pywb's key, so a look-up missed such pages, and `takedown add --url` exited with 0 and left them visible.

We read `getSurt` in warcio.js 1.6.2, 2.2.1 and 2.4.12. The first two write a query anew as a form, so `q=a/b%20c` becomes `q=a%2Fb+c`. One URL can thus have three keys.

## Look-ups make the other keys

A query has only a URL, so it makes each key that warcio.js could give it, and looks whether the table has lines there. With one key left it seeks as before. With several it reads them all, and puts the captures in the order of their times, since `limit=-1` must be the latest.
A URL whose keys all agree costs nothing more. Any other costs a read for each further key, on any table.
With 5,000 look-ups one after another, on three nodes of a busy machine and three times in turn, the nodes took 180 to 250 µs of CPU for a plain URL (0.9.0: 200 to 250), and 234 to 302 µs for one with a last slash (188 to 224).

To put keys into the standard form at `submit` would cost nothing at a look-up. But a table is exactly its input, and tables that are stored already would stay wrong.

## Takedowns go the other way

A takedown must also hide spellings that nobody typed, and those that are stored no longer know their URLs. So making more prefixes would not do. A reader instead puts a line's key into the standard form, and asks whether a takedown's prefix starts that.
This replaced the rule for POST requests, which did the same by the `url` field for lines with a query. It looks only at hosts that have such a takedown, and one pass over a key shows most to be standard already.
A tester, a model, then found that a page's text and screenshot, which Browsertrix keys as `urn:text:URL` and `urn:view:URL`, stayed visible. The URL in such a key is now matched too.

Release 0.9.0 did not record which prefixes came from `--url`. So all of its prefixes count as such, and those of a new `--prefix` do not. Its nights had "applied" these takedowns and left the lines, so readers of those versions are told of them again, and the next night drops the lines.

## Check

4,985 URLs of the End of Term 2024 seed lists (Apache-2.0), half of them drawn from those with a query, an escape or another odd character, were indexed by warcio.js itself. Each was looked up as its own line gives it, and then all were taken down by `--url`.

| Keys by | 0.9.0: not found | left visible | Now: not found | left visible |
|---|---|---|---|---|
| warcio.js 2.4.12 | 1,320 | 553 | 0 | 0 |
| warcio.js 2.2.1 | 3,185 | 553 | 1 | 0 |

One URL ends in `*`, which a query takes for a wildcard. It is the one miss, and was not taken down.

## What is left

- `example.org/a` does not find the captures under `org,example)/a/`. That would cost every look-up a second read.
- A host with a last dot has keys that start with a comma. A pattern for the host without the dot does not cover them.
- The count that `takedown add` prints looks only near each URL's key, so it can miss a key that escapes a plain letter, and leaves `urn:` lines out.
