# The repeat of an export fails if its notes were being cleared

Found by a tester, a model, under random kills. It is a gap of [an earlier fix](repeat-of-stopped-export-fails.md).

**How it showed.** The client was killed while a node removed the notes of a finished export to S3. The same command then exited 1, and advised removing the complete export.

**Cause.** The node looked for its client only before it began to clear, and a repeat needed every note. There are two or three for each part, so clearing takes long.

**Open. A fix was tried and undone.** A published export needed only its files and one sign: in S3 the note `files`, in a folder the empty `notes/`. That went last, and only while the client was connected. The case held, but the sign could outlast a success, and then [confirmed a stale export](left-note-confirms-stale-export.md), which is worse.

A client that dies between the node's last look and its own exit cannot be told from one that succeeded, so some window stays with any such sign.

**Test.** The case `repeat-fails-while-notes-are-cleared`, expected to fail.
