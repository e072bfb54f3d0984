# A delete ignored CDXJ's other fields

Found by a tester, a model. **It is fixed.**

**How it showed.** Deleting a line without a file also removed a capture that differed only in `load_url`.

**Cause.** Only the fields of OutbackCDX's text answer were compared.

**Fix.** Two CDXJ lines must agree in all the fields of both.

**Test.** The case `delete-ignores-other-cdxj-fields`, which shows the bug on 0.8.0.

**Cost.** None.
