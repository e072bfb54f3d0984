# Resuming dropped resolved revisits

Found by a tester, a model. **It is fixed.**

**How it showed.** With `resolveRevisits` and `statuscode:200`, a search ended after 1,000 of 3,000 captures.

**Cause.** Each answer began with a resolver that knew no originals.

**Fix.** Before a page or a resume key, the resolver reads from the first capture of the URL that lies 16,384 lines back. One MiB back would not do, since each revisit keeps its original in mind. Reading from the query's start would be exact, but would make a long listing quadratic. So an original of another URL, further back than that, can still resolve a revisit in one long query and not in a resumed one.

**Test.** The case `resume-key-drops-resolved-revisits`, which shows the bug on 0.8.0.

**Cost.** Each later answer with `resolveRevisits` reads those lines again.
