# A URL took an odd type

Found by a tester, a model. **It is fixed.**

**How it showed.** With a key that keeps `www`, `x-world/x-vrml, text/html` was split between the URL and the type.

**Cause.** The key did not seem to show where the URL ends, and then only a registered type can start a list.

**Fix.** A key that keeps `www` now shows it too. The first attempt let any `a/b,` start a list. That broke `url-loses-its-end-to-mime` and `url-with-slashed-word-is-cut`, whose URLs end in such a word, and was undone. So under a key that was not made from the URL, an unregistered first type is still taken for its end.

**Test.** The case `url-takes-odd-type`, which shows the bug on 0.8.0.

**Cost.** None.
