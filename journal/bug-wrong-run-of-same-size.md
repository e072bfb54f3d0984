# A wrong run of the right size is served

Found by a later tester, a model, as what [this fix](bug-file-is-trusted-by-its-name.md) leaves. **It is open.**

**How it showed.** Two tables' keys differed only in a date, and the wrong job's run was put back. `verify` exited 0. After one more machine was lost, 6 of 20 bounded reads were wrong with exit 0.

**Likely cause.** A source knows its runs only by the sum of their sizes.

**Test.** The case `wrong-run-of-same-size`, which is expected to fail, and can miss.
