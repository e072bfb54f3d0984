# A failed download with long headers committed as keys

**Found by** a tester (a model). The output of `curl -i` had 5 KiB of headers and a 404 page.

**Cause.** Only a file's first 4 KiB are judged, and the blank line after the headers had to lie in them. So had two of a few tags, for a page with no doctype.

**Fix.** If those 4 KiB are full, a status line and one field are enough. `<html` counts as a page together with any tag that may fill a head.

**Left.** A page that starts with 4 KiB of comments.

**Tests.** The case `long-http-headers-commit-as-keys`; `tests/test_input_formats.py`.

**Cost.** Keys whose file starts with `<`, and has both `<html` and such a tag in its first 4 KiB, are refused.
