# A takedown of a www domain hid other sites

Found by a tester, a model. **It is fixed.**

**How it showed.** `--url '*.www4711.com'` hid all of `.com`.

**Cause.** A key drops a first label of `www` and digits, and the subdomains' prefix was made from what was left.

**Fix.** The subdomains' prefix keeps the label. If only a top-level domain is left, the site's own keys are shared with other sites, so the pattern is refused. So is any pattern whose prefix is not the start of a longer URL's key, which covers fragments, dots and reordered queries by one rule. `www4711.co.uk` still shares its own keys with `www1.co.uk`, as `www2.example.org` does with `example.org`; telling those apart would need the list of public suffixes.

**Test.** The case `www-takedown-hides-other-sites`, which shows the bug on 0.8.0.

**Cost.** Those patterns are refused. Takedowns that 0.8.0 stored keep their prefixes.
