# Many posts at once took the leader past its memory

Found by a tester, a model.

**How it showed.** 300 writers of 1 MB each took a leader of 64 MiB to over 79.

**Cause.** The leader gathered a message on every connection at once, and looked for room only when one was whole.

**Fix.** A post of over 32 KiB first asks for room, which is kept for it for 5 s.

**Test.** The case `appends/many_posts_at_once_pass_memory`.

**Cost.** One more call for such a post.
