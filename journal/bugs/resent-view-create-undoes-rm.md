# A resent `view create` undid a `view rm`

Found by a tester, a model.

**How it showed.** The leader died before it answered `view create`. The view was removed, and the client's own resend brought it back.

**Cause.** A repeat was recognised only while the view existed.

**Fix.** Making a view takes a ticket and is remembered, as removals and rollbacks are.

**Test.** The case `reads/resent_view_create_undoes_rm`.

**Cost.** One more call for each `view create`.
