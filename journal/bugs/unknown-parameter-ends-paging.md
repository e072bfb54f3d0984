# An unknown parameter ended paging silently

Found by a tester, a model. **It is fixed.**

**How it showed.** cdx_toolkit took its 400 for "past the last page".

**Cause.** The statuses of paged queries were chosen inside the route, after the parameters had been checked.

**Fix.** They are chosen where every error gets its status, so a repeated parameter and a bad escape get 422 too.

**Test.** The case `unknown-parameter-ends-paging`, which shows the bug on 0.8.0.

**Cost.** Those mistakes get 422, not 400.
