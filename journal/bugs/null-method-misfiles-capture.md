# A null method misfiled a capture

Found by a tester, a model. **It is fixed.**

**How it showed.** A CDXJ line with `"method": null` was stored under `?__wb_method=null&null`.

**Cause.** JSON's null became the text `null`.

**Fix.** `CdxLine::field` takes null for absent. Lines that 0.8.0 misfiled must be posted again.

**Test.** The case `null-method-misfiles-capture`, which shows the bug on 0.8.0.

**Cost.** None.
