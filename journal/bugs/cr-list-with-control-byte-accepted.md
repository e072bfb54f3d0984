# A removal list with CR line ends passes if a key has a control byte

Found by a later tester, a model, as what [this fix](cr-removal-list-removes-nothing.md) leaves.

**How it showed.** One of 101 listed keys had an ESC. The job exited 0, and all 100 keys stayed.

**Cause.** The whole list is one line, and the check for inner CRs applies only to lines that are text.

**Fix.** A line counts as text if at most one byte in 16 is a control byte; random bytes have one in nine. A list that is a single line with several CRs raises the alarm whatever its bytes.

**Test.** The case `cr-list-with-control-byte-accepted`.

**Cost.** A list of one binary key with several CRs is refused once that key is absent.
