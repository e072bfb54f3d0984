# Deleting an answered line removed nothing

Found by a tester, a model. **It is fixed.**

**How it showed.** A capture without an offset was "Deleted", and still served.

**Cause.** The answer words a missing field as `-`, and `/delete` compared that with the absent field.

**Fix.** Both sides are compared as the answer words them. Without a file or an offset, all answered fields must agree; before, such a line took every capture of its second. With `recanonicalize=0`, a byte order mark is now skipped, and a body that is no lines is refused. See [the rule](unclear-delete-takes-other-captures.md).

**Test.** The case `delete-of-answered-line-removes-nothing`, which shows the bug on 0.8.0.

**Cost.** None.
