# A delete spared submitted captures

Found by a tester, a model. **It is fixed.**

**How it showed.** Captures with a timestamp of 12 digits, or a Java indexer's DNS key, were "Deleted", and still served.

**Cause.** It looked only under the key and time that a post would have stored.

**Fix.** It looks under the line's own key and time too, and counts what it removed.

**Test.** The case `delete-spares-submitted-captures`, which shows the bug on 0.8.0.

**Cost.** A second look-up for each line whose key is not the one that a post would get.
