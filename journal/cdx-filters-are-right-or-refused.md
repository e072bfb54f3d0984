# A filter's expression is answered rightly or refused

## The problem

Users write Python's expressions for pywb's `~FIELD:`, which calls `re.match`. They write Java's for the plain `FIELD:` of OpenWayback and OutbackCDX, which call `Matcher.matches`.
Release 0.7.0 gave both to PCRE2 nearly as they came. If PCRE2 could not compile a plain filter that had no backslash, it was taken as text, and silently matched nothing (`cdx-filter-too-large-matches-nothing`).

A comparison with Python 3.11 and Java 17 showed that much of what did compile meant something else: `a{,2}`, `[a-z&&[^b]]`, `\Z`, `\v`, and `.` or `\w` on a letter that is not ASCII.

## The rule

`pattern_syntax.cpp` lists the syntax that is known to mean the same to PCRE2, or can be respelt so. All else gets a 400. Matching is on characters, with Unicode's classes for Python and ASCII's for Java.
Where the engines differ only on rare characters, a line that has one gets the 400, and other lines are answered.

## Options

| Option | Verdict |
|---|---|
| Refuse the known differences | Not built. Each one that nobody has thought of is a wrong answer |
| Stay on bytes, and refuse lines that are not ASCII | Not built. One such URL would fail `.*\.pdf` for its whole host |
| `PCRE2_MATCH_INVALID_UTF` for stray bytes | Not built. Nothing matches such a byte, so `.*` would miss a URL in Latin-1. They become U+FFFD instead |
| Refuse every plain filter that does not compile | Not built. To pywb it is text, and `urlkey:)/a` is a sound one |
| The list, with `\p{Digit}` as `[:digit:]` | 99 wrong answers. In PCRE2 10.42, `[\W[:digit:]]` loses the characters above U+00FF |
| The list, with those classes as ranges | Chosen |

The trial had 40,000 random expressions, made mostly of awkward syntax, on up to 50 awkward values. Those that the real engine rejects are left out.

| | 0.7.0: right, refused, wrong | Now |
|---|---|---|
| Python | 4,178, 479, 1,280 | 3,684, 2,253, 0 |
| Java | 9,985, 9,277, 2,746 | 6,409, 15,599, 0 |

`tests/test_cdx_filters.py` repeats a smaller comparison with Python. Speed was not measured.

## Cost and limits

- Syntax that only PCRE2 has, such as recursion, and flags other than `i` and `s` are now refused.
- Whether a plain filter that does not compile was meant as text cannot be known. It is text if it has no sign of an expression, such as `*` or `|`, and is then answered as pywb would. Text with such a sign must be escaped.
- `~original:a.*` is text to OpenWayback and OutbackCDX, and an expression to pywb. With a sign of an expression it gets a 400 that says what to send. Matching either way would be wrong for one of them.

## A tester's try

A model that did not write the rule sent some 75 filters to this program and to 0.7.0. It wrote them in the style of the clients' manuals, and ran no client. The usual ones, such as `!statuscode:[45]..`, `!mimetype:warc/revisit` and `~url:.*\.php$`, are answered as before, and no filter that both answer gave another count. Nothing was changed.

Seventeen rarer ones now get a 400. The likeliest are the texts `mime:*/*` and `urlkey:org,example)/a?b[0]=1`, Python's `[^[]`, Java's `[-\p{Alnum}]`, and Java's `\b` on a URL that is not ASCII.
`~mimetype:text/.*` matched nothing without a word, which led to the last limit above.
