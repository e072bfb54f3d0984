# A removal list with CR line ends passes if a key has a control byte

Found by a later tester, a model, as what [this fix](bug-cr-removal-list-removes-nothing.md) leaves. **It is open.**

**How it showed.** One of 101 listed keys had an ESC. The job exited 0, and all 100 keys stayed.

**Likely cause.** The whole list is one line, and the check for inner CRs applies only to lines that are text.

**Test.** The case `cr-list-with-control-byte-accepted`, which is expected to fail.
