# pywb missed a form with a line end and a literal escape

Found by a tester, a model. **It is fixed.**

**How it showed.** The look-up got 200 and no capture.

**Cause.** pywb's request does not say which escapes were white space. One key kept all and the other dropped all.

**Fix.** It also tries the key without only `%0D%0A`, which is how browsers send line ends, and each with and without trailing spaces. A form with both a real tab and the text `%09` is still missed, since the ways to read it double with each escape.

**Test.** The case `pywb-misses-form`, which shows the bug on 0.8.0.

**Cost.** Up to three more look-ups for such a form, if it is absent.
