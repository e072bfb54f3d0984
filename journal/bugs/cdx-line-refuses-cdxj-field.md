# One CDX line refused a field of CDXJ

Found by a tester, a model. **It is fixed.**

**How it showed.** Among CDXJ lines, one CDX line made `fl=url,languages` a 400.

**Cause.** The first fix of [misspelt filters](misspelt-negated-filter-keeps-all.md) refused every name that is not a column's.

**Fix.** Only a name that resembles a column's is refused there. Going by the other lines of the answer was rejected, since the result would depend on their order.

**Test.** The case `cdx-line-refuses-cdxj-field`, which failed after that first fix.

**Cost.** None.
